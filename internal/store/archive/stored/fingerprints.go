package stored

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// Fingerprints recognise the stored bytes of chunks that this process has proven, in a tenth of the
// time that decoding and hashing them takes. A nil *Fingerprints knows none.
//
// A fingerprint is a GMAC under a random key. Neither the key nor any fingerprint leaves the process's
// memory, so nobody can search for other bytes that match, and one nonce can serve for all.
type Fingerprints struct {
	mac cipher.AEAD
	// proven maps a chunk's hash to its fingerprint.
	proven sync.Map
}

type fingerprint struct {
	words, blocks [16]byte
	wordBytes     int
}

// NewFingerprints returns an empty set, with a key of its own.
func NewFingerprints() *Fingerprints {
	key := make([]byte, 16)
	rand.Read(key)
	block, _ := aes.NewCipher(key) // the key has a valid length
	mac, err := cipher.NewGCM(block)
	if err != nil { // as when only FIPS 140 modes are allowed
		return nil
	}
	return &Fingerprints{mac: mac}
}

func (f *Fingerprints) of(p *segment.Packed) (sums fingerprint) {
	nonce := make([]byte, f.mac.NonceSize())
	f.mac.Seal(sums.words[:0], nonce, nil, p.Words)
	f.mac.Seal(sums.blocks[:0], nonce, nil, p.Blocks)
	sums.wordBytes = len(p.Words)
	return sums
}

// Add notes that p was proven to have this hash.
func (f *Fingerprints) Add(root merkle.Hash, p *segment.Packed) {
	if f != nil && !f.Has(root) {
		f.proven.Store(root, f.of(p))
	}
}

// Prove reports whether p has this hash. It has the walker hash only bytes that it does not recognise.
func (f *Fingerprints) Prove(walker *segment.Walker, p *segment.Packed, want entry.Hash) bool {
	if f.match(merkle.Hash(want), p) {
		return true
	}
	got, err := walker.Walk(p, func(*segment.Run) error { return nil })
	return err == nil && entry.Hash(got) == want
}

// match reports whether p is the very bytes that were proven to have this hash. Other bytes may have it too.
func (f *Fingerprints) match(root merkle.Hash, p *segment.Packed) bool {
	if f == nil {
		return false
	}
	want, known := f.proven.Load(root)
	if !known {
		return false
	}
	// A proven chunk uses no word past its dictionary, so a longer one decodes it alike.
	words := p.Words[:min(len(p.Words), want.(fingerprint).wordBytes)]
	return want == f.of(&segment.Packed{Words: words, Blocks: p.Blocks})
}

// Has reports whether any bytes were proven to have this hash.
func (f *Fingerprints) Has(root merkle.Hash) bool {
	if f == nil {
		return false
	}
	_, known := f.proven.Load(root)
	return known
}
