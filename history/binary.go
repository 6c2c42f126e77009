package history

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/codec"
)

// MaxBinaryBytes is above the most that a page's entries and proofs take in the binary form.
const MaxBinaryBytes = 4 << 20

// Binary returns the page without its checkpoint and verdicts, for a reader that has both. docs/spec/answers.md has the format.
func (p *Page) Binary() []byte {
	b := binary.AppendUvarint(binary.AppendUvarint(nil, p.Next), uint64(len(p.Entries)))
	for _, l := range p.Entries {
		b = append(codec.AppendBytes(binary.AppendUvarint(b, l.Index), l.Entry), byte(len(l.Proof)))
		for _, h := range l.Proof {
			b = append(b, h[:]...)
		}
	}
	return b
}

// ParseBinary reads what Binary writes. The entries alias b, and nothing is proven.
func ParseBinary(b []byte) (*Page, error) {
	r := codec.NewReader(b)
	page := &Page{Next: r.Uint()}
	count := r.Count(3)
	if count > MaxLimit { // An empty entry takes 3 bytes here, and a hundred times that to parse.
		return nil, fmt.Errorf("a page of a history has %d entries, over the limit of %d", count, MaxLimit)
	}
	for range count {
		l := Logged{Index: r.Uint(), Entry: r.Bytes()}
		for hash := range slices.Chunk(r.Take(uint64(r.Byte())*sha256.Size), sha256.Size) {
			l.Proof = append(l.Proof, checkpoint.Hash(hash))
		}
		page.Entries = append(page.Entries, l)
	}
	return page, r.Finish()
}
