package segment

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
)

// A bare chunk has zeros in place of its changes' signatures, and so takes a third of the bytes. Its hash is
// not the log's: only a base can vouch for it, and for the signatures that it lacks. See docs/spec/bases.md.

// A Blanker makes entries bare. The zero Blanker is ready to use, by one goroutine.
type Blanker struct {
	decoder entry.Decoder
	change  entry.Change
}

// Blank overwrites the signatures of a well-formed change, and leaves any other entry as it is.
func (k *Blanker) Blank(b []byte) {
	if k.decoder.Reuse = true; entry.TypeOf(b) != entry.TypeChange {
		return
	}
	if _, err := k.decoder.Decode(b, &k.change); err == nil {
		blankLast(b, len(k.change.Signatures))
	}
}

// blankLast overwrites the last so many signatures. Each follows its algorithm and its key.
func blankLast(b []byte, signatures int) {
	const each = SignedLength - 1
	for end := len(b); end > len(b)-signatures*each; end -= each {
		clear(b[end-64 : end])
	}
}

func (k *Blanker) blankRun(run *Run) {
	for i := range run.Entries {
		if r := &run.Records[i]; r.Action != 0 {
			blankLast(run.Entry(i), 1)
		} else if !r.IsSeal {
			k.Blank(run.Entry(i))
		}
	}
}

// BareHash returns the hash that a chunk would have if it were bare. It fails as Walk does.
func (w *Walker) BareHash(p *Packed) (merkle.Hash, error) {
	return w.walk(p, new(Blanker).blankRun, func(*Run) error { return nil })
}

// NewBareWriter is NewWriter for chunks that have been made bare.
func NewBareWriter(dir string, n uint64) (*Writer, error) {
	w, err := NewWriter(dir, n)
	if err == nil {
		w.enc.isBare = true
	}
	return w, err
}
