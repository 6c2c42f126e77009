// Package batch checks many signatures at once, with the verdicts of sig.Verify.
//
// A signature (R, s) by key A, with challenge h = SHA-512(R, A, digest), is good
// when its error 8(R + hA - sB) is the identity. A batch gives each signature a
// secret random weight z and checks the weighted sum of the errors:
//
//	8(Σ zR + Σ (Σ zh)A - (Σ zs)B)
//
// Each key appears once however often it signed, and one long sum costs far less
// for each term than many short ones. The factor 8 leaves every error in the
// group of prime order, so errors cancel only by guessing a weight: about one chance
// in 2^127. When the sum fails, locate.go finds the culprits.
//
// A signature is accepted only by such a sum or by sig.Verify, and is refused
// only by sig.Verify.
package batch

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
	"slices"

	"meridian.example/cadastre/internal/batch/curve"
	"meridian.example/cadastre/internal/multihash"
	"meridian.example/cadastre/sig"
)

const (
	weightBits = 127
	// With fewer signatures than this, a sum saves little or nothing.
	fewest = 8
)

// A Verifier collects signatures and checks them together. Keep one for each
// goroutine and reuse it. It holds about 550 bytes for each signature of its
// largest batch.
type Verifier struct {
	items    []*item
	keys     []key
	keyIndex []int32 // a hash table of positions in keys, plus one
	bad      []int
	hints    []byte

	random rand.Source
	verify func(sig.PublicKey, [32]byte, sig.Signature) bool // sig.Verify; a test counts the calls
	curve  curve.Workspace
	hashes *multihash.Queue // owes some of the items their digests

	// Working memory, kept between batches.
	pending   []int32
	weights   []weight
	terms     []curve.Term
	keySums   []accumulator
	keysInSum []int32
}

type item struct {
	signature sig.Signature
	digest    [32]byte
	key       int32        // index in Verifier.keys
	challenge [64]byte     // h, not reduced
	nonce     curve.Affine // R
}

// New returns an empty Verifier.
func New() *Verifier {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // documented never to fail
	return &Verifier{random: rand.NewChaCha8(seed), verify: sig.Verify, hashes: new(multihash.Queue)}
}

// Add queues one signature. It keeps none of the pointers.
func (v *Verifier) Add(public *sig.PublicKey, digest *[32]byte, s *sig.Signature) {
	v.add(public, s).digest = *digest
}

// AddMessage is Add for the digest that is the SHA-256 of prefix followed by data.
// Hashing many messages together costs much less than hashing each.
func (v *Verifier) AddMessage(public *sig.PublicKey, prefix string, data []byte, s *sig.Signature) {
	v.hashes.Add(&v.add(public, s).digest, prefix, data)
}

// NoWord stands for the word of a key that is in no dictionary.
const NoWord = ^uint32(0)

// Next queues one signature, and returns the place for its digest. Fill that in
// before the next call of Flush, Verify or Defer. It keeps none of the pointers.
//
// word is the key's number in a dictionary, or NoWord. It only makes the key quicker
// to find, so dictionaries may change at any time.
func (v *Verifier) Next(word uint32, public *sig.PublicKey, s *sig.Signature) (digest *[32]byte) {
	return &v.add(public, s).digest
}

// Len returns how many signatures are queued.
func (v *Verifier) Len() int { return len(v.items) }

// UseHints offers hints, as a Hinter makes them, for the batch that is about to be
// queued. They are not trusted, and must stay unchanged until the batch ends.
func (v *Verifier) UseHints(hints []byte) { v.hints = hints }

// Flush says that every digest so far is filled in, so that work on them can start
// while they are in the cache. It is optional.
func (v *Verifier) Flush() { v.hashes.Flush() }

// Discard ends the batch without checking it.
func (v *Verifier) Discard() {
	v.hashes.Flush()
	v.items, v.keys, v.keyIndex, v.hints = v.items[:0], v.keys[:0], v.keyIndex[:0], nil
}

// Defer ends the batch as Verify does, but may leave part of the check to Settle,
// which does it once for many batches. The signatures that it returns are bad. The
// others are good only if Settle does not return id.
func (v *Verifier) Defer(id int) (bad []int) { return v.Verify() }

// Settle finishes the deferred checks. It returns the ids of the batches that hold
// more bad signatures than Defer found. Queue each of them again, and Verify it.
func (v *Verifier) Settle() (failed []int) { return nil }

func (v *Verifier) add(public *sig.PublicKey, s *sig.Signature) *item {
	if len(v.items) == cap(v.items) {
		v.items = append(v.items, nil)[:len(v.items)]
	}
	v.items = v.items[:len(v.items)+1]
	if v.items[len(v.items)-1] == nil {
		v.items[len(v.items)-1] = new(item)
	}
	it := v.items[len(v.items)-1]
	it.signature, it.key = *s, v.indexOf(public)
	return it
}

// Verify returns the positions, in ascending order, of the queued signatures
// that sig.Verify refuses, and empties the queue.
func (v *Verifier) Verify() (bad []int) {
	v.hashes.Flush()
	if len(v.items) < fewest {
		for id := range v.items {
			v.checkAlone(int32(id))
		}
	} else {
		v.decodeKeys()
		v.decodeItems()
		v.checkTogether()
	}
	bad = v.bad
	slices.Sort(bad)
	v.bad = nil
	v.Discard()
	return bad
}

// checkAlone gives one signature its final verdict, and reports whether it is good.
func (v *Verifier) checkAlone(id int32) bool {
	it := v.items[id]
	good := v.verify(v.keys[it.key].public, it.digest, it.signature)
	if !good {
		v.bad = append(v.bad, int(id))
	}
	return good
}

// decodeItems finds every R and h. It lists in v.pending the signatures that are
// well formed, and judges the others.
func (v *Verifier) decodeItems() {
	v.pending = v.pending[:0]
	var (
		encodings  [curve.Group][32]byte
		nonces     [curve.Group]curve.Affine
		messages   [curve.Group]multihash.Message
		challenges [curve.Group][64]byte
	)
	for first := 0; first < len(v.items); first += curve.Group {
		group := v.items[first:min(first+curve.Group, len(v.items))]
		for i := range group {
			it, message := group[i], &messages[i]
			encodings[i] = [32]byte(it.signature[:32])
			*(*[32]byte)(message[:]) = encodings[i]
			*(*[32]byte)(message[32:]) = v.keys[it.key].public
			*(*[32]byte)(message[64:]) = it.digest
		}
		v.curve.Decode(nonces[:], encodings[:len(group)])
		multihash.Sum512(challenges[:], messages[:len(group)])
		for i := range group {
			it, id := group[i], int32(first+i)
			it.nonce, it.challenge = nonces[i], challenges[i]
			if it.nonce.Valid() && v.keys[it.key].point.Valid() && isCanonical(it.response()) {
				v.pending = append(v.pending, id)
			} else {
				v.checkAlone(id)
			}
		}
	}
}

func (it *item) response() *[32]byte { return (*[32]byte)(it.signature[32:]) }

// checkTogether judges the signatures in v.pending.
func (v *Verifier) checkTogether() {
	v.weights = resize(v.weights, len(v.items))
	for id := range v.weights {
		v.weights[id] = weight{v.random.Uint64(), v.random.Uint64() >> (128 - weightBits)}
	}
	secret := func(_ int, id int32) weight { return v.weights[id] }
	remainder := v.sumErrors(v.pending, secret, weightBits)

	// The search draws its own short weights, so it can overlook an error but
	// learns nothing of the secret ones. Those have the last word.
	for searches := 0; !remainder.IsIdentity(); searches++ {
		if searches == maxSearches {
			for _, id := range v.pending {
				v.checkAlone(id)
			}
			return
		}
		found := v.locate(v.pending)
		explained := v.sumErrors(found, secret, weightBits)
		remainder.Subtract(&explained)
		slices.Sort(found)
		v.pending = slices.DeleteFunc(v.pending, func(id int32) bool {
			_, judged := slices.BinarySearch(found, id)
			return judged
		})
	}
}

// resize returns s with length n. New elements hold whatever was there before.
func resize[T any](s []T, n int) []T { return slices.Grow(s, max(0, n-len(s)))[:n] }
