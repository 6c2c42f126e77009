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
// group of prime order, where any fixed errors cancel at most once in 2^127 sums:
// see curve.RandomSum, which draws the weights. Several batches can share one sum
// (settle.go). When a sum fails, locate.go finds the culprits.
//
// A signature is accepted only by such a sum or by sig.Verify, and is refused
// only by sig.Verify.
package batch

import (
	"math/rand/v2"
	"slices"

	"meridian.example/cadastre/internal/crypto/batch/curve"
	"meridian.example/cadastre/internal/crypto/multihash"
	"meridian.example/cadastre/sig"
)

const (
	// With fewer signatures than this, a sum saves little or nothing.
	fewest = 8
	// After this many searches, whatever is left is checked one by one.
	maxSearches = 3
)

// A Verifier collects a batch of signatures and checks them together. Keep one for
// each goroutine and reuse it. It holds about 130 bytes for each signature of its
// largest batch that was not deferred, or 270 if that had bad ones. Keys and deferred checks take
// up to 50 MiB in a replay, and stay within the limits in settle.go.
type Verifier struct {
	// The batch in hand.
	pages  []*page
	queued int
	summed int // how many of them are in the sum
	hints  []byte
	bad    []int
	// willDefer allows forgetting signatures once they are summed. pages begin after those.
	willDefer bool
	forgotten int

	// One sum runs through the deferred batches and the one in hand.
	nonces   *curve.RandomSum
	ledger   ledger
	deferred []tally
	failed   []int // ids for Settle to return

	// What earlier batches taught.
	keys      keyTable
	lastSize  int
	lastLines int
	defers    bool // Defer has been called
	wary      int  // how many more batches to search before they are summed
	quiet     int  // how many batches have ended since a search last found errors

	group   *Group
	curve   curve.Workspace
	decoder curve.HintedDecoder
	hasher  *multihash.Hasher512
	scratch *scratch
	points  []curve.Affine
	touched byte // keeps the compiler from dropping reads

	// Tests replace these.
	probes rand.Source
	verify func(sig.PublicKey, [32]byte, sig.Signature) bool
}

// New returns an empty Verifier.
func New() *Verifier {
	v := &Verifier{group: new(Group), probes: rand.NewPCG(rand.Uint64(), rand.Uint64()), verify: sig.Verify}
	v.keys.reset()
	return v
}

// Add queues one signature. It keeps none of the pointers.
func (v *Verifier) Add(public *sig.PublicKey, digest *[32]byte, s *sig.Signature) {
	*v.Next(public, s) = *digest
}

// Next queues one signature, and returns the place for its digest. Fill that in
// before the next call of Flush, Verify or Defer. It keeps none of the pointers.
func (v *Verifier) Next(public *sig.PublicKey, s *sig.Signature) (digest *[32]byte) {
	return v.NextNamed(0, public, s)
}

// NextNamed is Next for a key that the caller knows by a small number, which spares looking for it.
// Until ForgetNames, a name other than 0 must always come with the same key: nothing checks that.
func (v *Verifier) NextNamed(name uint32, public *sig.PublicKey, s *sig.Signature) (digest *[32]byte) {
	if v.queued-v.forgotten == len(v.pages)*pageSize {
		v.pages = append(v.pages, new(page))
	}
	p, i := v.at(v.queued)
	v.queued++
	p.names[i] = name
	return p.set(i, public, s)
}

// ForgetNames lets later batches give the names to other keys. Call it only between batches.
func (v *Verifier) ForgetNames() { v.keys.forgetNames() }

// Len returns how many signatures are queued.
func (v *Verifier) Len() int { return v.queued }

// UseHints offers hints, as a Hinter makes them, for the batch that is about to be
// queued. They are not trusted, and must stay unchanged until the batch ends.
func (v *Verifier) UseHints(hints []byte) { v.hints = hints }

// WillDefer promises that the batch about to be queued ends with Defer or Discard. A
// failure can then be left to Settle, so Flush need not keep the signatures for a search.
func (v *Verifier) WillDefer() { v.willDefer = true }

// Flush says that every digest so far is filled in, so that work on them can start
// while they are in the cache. It is optional.
func (v *Verifier) Flush() {
	if v.wary == 0 && v.queued-v.summed >= pageSize {
		const usual = 1 << 15 // at least, for a caller that has reason to flush
		v.sumUpTo(v.queued/pageSize*pageSize, v.expected(max(usual, v.lastSize), v.defers), false)
		if v.willDefer && v.defers {
			v.forgetSummed()
		}
	}
}

// Verify ends the batch. It returns the positions, in ascending order, of the queued
// signatures that sig.Verify refuses.
func (v *Verifier) Verify() (bad []int) { return v.check(0, false) }

// Defer ends the batch as Verify does, but may leave part of the check to Settle,
// which does it once for many batches. The signatures that it returns are bad. The
// others are good only if Settle does not return id.
func (v *Verifier) Defer(id int) (bad []int) {
	// The first is not deferred, so that a log with errors everywhere is noticed at once.
	bad = v.check(id, v.defers)
	v.defers = true
	return bad
}

// Discard ends the batch without checking it.
func (v *Verifier) Discard() {
	if v.summed > 0 {
		v.checkDeferred(false) // the sum cannot go on, with this batch in it
	}
	v.end()
}

func (v *Verifier) end() (bad []int) {
	bad = v.bad
	slices.Sort(bad)
	v.lastSize = max(v.queued, v.lastSize/2)
	v.queued, v.summed, v.hints, v.bad = 0, 0, nil, nil
	v.willDefer, v.forgotten = false, 0
	v.quiet++
	v.makeRoom()
	return bad
}

func (v *Verifier) check(id int, mayDefer bool) (bad []int) {
	switch {
	case v.queued < fewest:
		for position := range v.queued {
			v.checkAlone(position)
		}
	case v.wary > 0 || !v.sumAll(id, mayDefer, false):
		v.searchAndSum(id, mayDefer)
	}
	return v.end()
}

// sumAll sums the batch, and reports whether the sum holds or is left to Settle.
func (v *Verifier) sumAll(id int, mayDefer, kept bool) bool {
	v.sumUpTo(v.queued, v.expected(v.queued, mayDefer), kept)
	v.endTally(id)
	return mayDefer || v.checkDeferred(true)
}

// searchAndSum checks a batch that is known or likely to hold errors. A search can
// overlook some, so a sum of the rest with new secret weights has the last word.
func (v *Verifier) searchAndSum(id int, mayDefer bool) {
	v.bad = nil // decoding finds these again
	v.decodeAndKeep()
	for searches := range maxSearches {
		found := v.locate(v.pending())
		if searches == 0 {
			v.learn(found > 0)
		}
		if v.sumAll(id, mayDefer, true) {
			return
		}
	}
	for _, position := range v.pending() {
		v.checkAlone(int(position))
	}
}

// learn notes whether a batch held errors. Searching a clean batch wastes about a
// third of what it costs to learn only from Settle that a batch failed. So searching
// first pays when more than about one batch in three fails.
func (v *Verifier) learn(failed bool) {
	const gain, most, soon = 2, 16, 3
	if failed && v.quiet <= soon {
		v.wary = min(most, v.wary+gain)
	} else {
		v.wary = max(0, v.wary-1)
	}
	if failed {
		v.quiet = 0
	}
}

// checkAlone gives one signature its final verdict, and reports whether it is good.
func (v *Verifier) checkAlone(id int) bool {
	p, i := v.at(id)
	good := v.verify(p.get(i))
	if !good {
		v.bad = append(v.bad, id)
	}
	return good
}

// resize returns s with length n. New elements hold whatever was there before.
func resize[T any](s []T, n int) []T { return room(s, n-len(s))[:n] }

// room makes room for n more elements. Doubling leaves far less garbage than append's small steps.
func room[T any](s []T, n int) []T {
	if len(s)+n <= cap(s) {
		return s
	}
	return slices.Grow(s, max(n, 2*cap(s)-len(s)))
}
