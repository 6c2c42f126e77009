package document

import (
	"crypto/sha256"
	"crypto/subtle"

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
