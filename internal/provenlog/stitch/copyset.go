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

// Two copies that are wrong by turns defeat every ranking by agreement. But an entry that
// was altered seldom still has signatures that hold, so one more mixture is worth a try:
// that of the versions which are sound. Like any guess, it counts only if it hashes.

// maxUntold is how many disputes in a row may have no sound version, or several, before
// the checks of a chunk stop. A rewritten history disputes every entry, and signs each.
const maxUntold = 16

// soundCopy returns the hashes of the chunk with the sound version of each disputed entry. It returns
// none if that tells no dispute.
func (set *copySet) soundCopy(chunk uint64) *chunkCopy {
	var leaves []Hash
	var versions []*chunkCopy
	load, told, untold := loader{}, false, 0
	for place := 0; set.pool.Sound != nil && untold < maxUntold && set.pool.ctx.Err() == nil; place++ {
		versions = versions[:0]
		within := false
		for _, c := range set.copies {
			within = within || place < c.len()
			h := c.leaf(place)
			if h != (Hash{}) && !slices.ContainsFunc(versions, func(v *chunkCopy) bool { return v.leaf(place) == h }) {
				versions = append(versions, c)
			}
		}
		if !within {
			break
		}
		var chosen Hash
		if len(versions) > 0 {
			chosen = versions[0].leaf(place)
		}
		if len(versions) > 1 {
			sound := slices.DeleteFunc(versions, func(v *chunkCopy) bool {
				e := load.entry(v, place)
				return e == nil || !set.pool.Sound(e)
			})
			untold++
			if len(sound) == 1 {
				chosen, told, untold = sound[0].leaf(place), true, 0
			}
		}
		leaves = append(leaves, chosen)
	}
	if !told {
		leaves = nil
	}
	return hashedCopy(chunk, leaves, set.pool.GivenUp)
}
