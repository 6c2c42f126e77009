package feed

import (
	"iter"
	"slices"

	"meridian.example/cadastre/client/watch/internal/filter"
	"meridian.example/cadastre/internal/crypto/batch"
	"meridian.example/cadastre/sig"
)

// Signatures are checked in batches of leastBatch to mostBatch entries, which takes a fraction of the time. They are most of what a long list costs.
const leastBatch, mostBatch = 256, 4096

// An Entry is one of the log's, proven.
type Entry struct {
	Index uint64
	Bytes []byte
	// carried says that it is a change from a base's carry, which has its signers in place of the signatures.
	carried bool
	signers []sig.PublicKey
}

// Read parses the entry.
func (e Entry) Read() *filter.Entry {
	read := filter.Read(e.Index, e.Bytes)
	if e.carried {
		read.Signers = func() []sig.PublicKey { return e.signers }
	}
	return read
}

// ReadAll is Read for entries whose signers will nearly all be wanted.
func ReadAll(entries []Entry) iter.Seq[*filter.Entry] {
	return func(yield func(*filter.Entry) bool) {
		var verifier *batch.Verifier
		if len(entries) >= leastBatch {
			verifier = batch.New()
		}
		for some := range slices.Chunk(entries, mostBatch) {
			read := make([]*filter.Entry, len(some))
			var usual []*filter.Entry // with one signature
			for i, e := range some {
				if read[i] = e.Read(); verifier != nil && !e.carried && read[i].Change != nil && len(read[i].Change.Signatures) == 1 {
					id, s := [32]byte(read[i].Change.ID()), &read[i].Change.Signatures[0]
					verifier.Add(&s.Key, &id, &s.Value)
					usual = append(usual, read[i])
				}
			}
			if len(usual) > 0 {
				for _, bad := range verifier.Verify() {
					usual[bad] = nil
				}
			}
			for _, e := range usual {
				if e != nil {
					e.Signers = func() []sig.PublicKey { return []sig.PublicKey{e.Change.Signatures[0].Key} }
				}
			}
			for _, e := range read {
				if !yield(e) {
					return
				}
			}
		}
	}
}
