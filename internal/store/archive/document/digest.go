package document

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"slices"

	"meridian.example/cadastre/entry"
)

// A Digest combines a set of documents, in any order, under a nonce. The nonce is hashed
// first, so nobody can work out the sum without having every byte once the nonce is known.
type Digest struct {
	Nonce entry.Hash `json:"nonce"`
	Sum   entry.Hash `json:"sum"`
}

// Add takes in one document. Adding it twice takes it out again.
func (d *Digest) Add(k Key, data []byte) {
	var buf [sha256.Size + keyLen]byte
	h := sha256.New()
	h.Write(appendKey(append(buf[:0], d.Nonce[:]...), k))
	h.Write(data)
	subtle.XORBytes(d.Sum[:], d.Sum[:], h.Sum(buf[:0]))
}

// Confirm reports whether a node shows that its documents of the entries [first, end) have this digest.
// The first node that answers decides, since only a Find can say what that one lacks.
// failed has the errors of the nodes before it, by position. They are asked for no more sums.
func (f *Finder) Confirm(ctx context.Context, first, end uint64, want Digest) (held bool, failed map[int]error) {
	f.mu.Lock()
	order := slices.Clone(f.order)
	f.mu.Unlock()
	failed = map[int]error{}
	for _, source := range order {
		if f.sources[source].Sum == nil || f.givesNoSums[source].Load() {
			continue
		}
		sum, err := f.sources[source].Sum(ctx, first, end, want.Nonce)
		if err == nil {
			return sum == want.Sum, failed
		}
		if ctx.Err() != nil {
			break
		}
		f.givesNoSums[source].Store(true)
		if !errors.Is(err, errors.ErrUnsupported) {
			failed[source] = err
		}
	}
	return false, failed
}
