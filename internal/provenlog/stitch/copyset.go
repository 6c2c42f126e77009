package stitch

import (
	"math/bits"
	"slices"
	"sync"
)

// A copySet is every source's version of one chunk, side by side.
type copySet struct {
	pool   *Pool
	copies []*chunkCopy
	memo   memo
	// foreign has a bit for each source that differs from most others all over.
	foreign func() uint64
	sound   func() *chunkCopy
}

// heldCopies bounds the copies in the copySets that readers hold, at about 25 MB each.
const heldCopies = 32

// holdCopySet returns a copySet that stays in memory until release. The cache has room
// for only a few, so without this, readers on many cores would keep evicting each other's.
func (p *Pool) holdCopySet(chunk uint64) (set *copySet, release func()) {
	p.holding <- struct{}{}
	set = p.copySet(chunk)
	p.held.Store(chunk, set)
	return set, func() {
		p.held.CompareAndDelete(chunk, set)
		<-p.holding
	}
}

func (p *Pool) copySet(chunk uint64) *copySet {
	if set, ok := p.held.Load(chunk); ok {
		return set.(*copySet)
	}
	return p.copySets.get(chunk, func() *copySet {
		set := &copySet{pool: p, copies: make([]*chunkCopy, len(p.sources))}
		var wg sync.WaitGroup
		for i := range p.sources {
			wg.Go(func() { set.copies[i] = p.copyOf(i, chunk) })
		}
		wg.Wait()
		set.foreign = sync.OnceValue(func() uint64 { return set.findForeign(chunk) })
		set.sound = sync.OnceValue(func() *chunkCopy { return set.soundCopy(chunk) })
		return set
	})
}

// findForeign picks out the copies that are of some other history, rather than
// damaged here and there. One of them may well be the true one.
func (set *copySet) findForeign(chunk uint64) (foreign uint64) {
	// A copy that departs from the majority in more entries than this is foreign.
	const scattered = 64
	differences := make([]int, sourceBits)
	var found []guess
	for i := chunk * ChunkSize; i < min((chunk+1)*ChunkSize, set.pool.size); i++ {
		found = found[:0]
		for source, c := range set.copies {
			found = addGuess(found, c.hash(Span{i, i + 1}), source)
		}
		if len(found) < 2 {
			continue
		}
		var all uint64
		for _, g := range found {
			all |= g.sources
		}
		most := slices.MaxFunc(found, func(a, b guess) int { return bits.OnesCount64(a.sources) - bits.OnesCount64(b.sources) })
		for rest := all &^ most.sources; rest != 0; rest &= rest - 1 {
			source := bits.TrailingZeros64(rest)
			differences[source]++
			if differences[source] > scattered {
				foreign |= 1 << source
			}
		}
	}
	return foreign
}

// guesses is Pool.guesses for a node within this chunk.
func (set *copySet) guesses(s Span, effort Effort) []guess {
	if pinned := set.pool.pinned(s); pinned != nil {
		return pinned
	}
	effort = min(effort, mixAll) // the entries have been read already
	return set.memo.get(s, effort, func() []guess {
		var found []guess
		for i, c := range set.copies {
			found = addGuess(found, c.hash(s), i)
		}
		deeper := s.Len() > 1 && (len(found) == 0 || effort > Quick && set.worthMixing(s, effort))
		for i, src := range set.pool.sources {
			found = addGuess(found, stored(src, s), i)
		}
		if deeper {
			found = append(found, set.pool.fromChildren(s, effort, set.guesses)...)
		}
		found = settle(found)
		if len(found) < keptGuesses || effort == Quick {
			return found // no mixture was dropped
		}
		if h := set.sound().hash(s); h != (Hash{}) {
			others := slices.DeleteFunc(found, func(g guess) bool { return g.hash == h })
			found = slices.Insert(others, 0, guess{hash: h, sources: everySource})
		}
		return found
	})
}

// worthMixing reports whether a node's parts may add up to a hash that no one
// copy has for it.
func (set *copySet) worthMixing(s Span, effort Effort) bool {
	if _, _, complete := s.complete(); !complete {
		return true // its parts may have stored hashes, though it has none
	}
	var agreed Hash
	for i, c := range set.copies {
		if sparse, ok := set.pool.sources[i].(*Sparse); ok && sparse.above[s] {
			return true
		}
		if !c.holdsAny(s) || effort < mixAll && set.foreign()&sourceBit(i) != 0 {
			continue
		}
		h := c.hash(s)
		if h == (Hash{}) || agreed != (Hash{}) && h != agreed {
			return true
		}
		agreed = h
	}
	return false
}
