package stitch

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
)

// One root says only whether a whole mixture is right, so n disputed entries can
// take 2^n tries, and no search is complete. Earlier roots of the same log cut it
// into stretches whose disputes are settled apart, and so only add up.

// A Landmark is an earlier size and root of the log. It is only a hint: a false
// one can make a search fail, but proves nothing.
type Landmark struct {
	Size uint64
	Root Hash
}

// maxMissed is how many landmarks in a row may fail before the rest go untried.
// Each is harder than the one before.
const maxMissed = 3

// A guide is a Pool's last resort, for a search that had too many mixtures.
type guide struct {
	landmarks func() []Landmark
	engaged   atomic.Bool

	mu sync.Mutex
	// pool has the same sources, and a pin on each hash behind a landmark.
	pool *Pool
	// ahead is the landmarks not yet tried, and met the sizes of those proven.
	ahead  []Landmark
	met    []uint64
	missed int
}

// Guide gives the pool a way to get landmarks, in order of size. It is called at
// most once, and only if a search fails for having too many mixtures.
func (p *Pool) Guide(landmarks func() []Landmark) { p.guide.landmarks = sync.OnceValue(landmarks) }

// searchGuided is search, with the landmarks before the end of s pinned. If it
// fails, it returns the stretch in which it had too many mixtures, if any.
func (p *Pool) searchGuided(s Span, want Hash) (children [2]Hash, crowded Span, ok bool) {
	g := &p.guide
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.pool == nil {
		g.pool = p.over(p.sources...)
		g.pool.parent = p
		g.pool.pins, g.pool.undecided = new(sync.Map), new(sync.Map)
		for i := range p.sources {
			g.pool.members = append(g.pool.members, i)
		}
		if g.landmarks != nil {
			g.ahead = g.landmarks()
		}
	}
	for ; len(g.ahead) > 0 && g.ahead[0].Size < s.End && g.missed < maxMissed; g.ahead = g.ahead[1:] {
		g.missed++
		if g.pool.pin(g.ahead[0]) {
			g.met = append(g.met, g.ahead[0].Size)
			g.missed = 0
		}
	}
	crowded = s
	if i, _ := slices.BinarySearch(g.met, s.End); i > 0 && g.met[i-1] > s.First {
		crowded.First = g.met[i-1]
	} else {
		return children, crowded, false // nothing is pinned in it, so nothing is gained
	}
	g.engaged.Store(true)
	children, ok = g.pool.search(s, want, Exhaustive)
	if !ok && !g.pool.pruned.overlap(crowded, s) {
		crowded = Span{}
	}
	return children, crowded, ok
}

// pin fixes the hashes of a landmark's complete subtrees, if it can prove them.
func (p *Pool) pin(l Landmark) bool {
	t := p.Prove(l.Size, l.Root, Exhaustive)
	for first := uint64(0); t != nil && first < l.Size; {
		s := Span{first, first + 1<<(bits.Len64(l.Size-first)-1)}
		h, _ := t.Node(s)
		p.pins.Store(s, h)
		first = s.End
	}
	return t != nil
}

// pinned returns the one guess for a node that a landmark has settled.
func (p *Pool) pinned(s Span) []guess {
	if p.pins != nil {
		if h, ok := p.pins.Load(s); ok {
			return []guess{{hash: h.(Hash), sources: everySource}}
		}
	}
	return nil
}

// prunedNodes is the nodes for which a search kept only some of the mixtures.
type prunedNodes struct{ m sync.Map }

func (c *prunedNodes) add(s Span) { c.m.Store(s, nil) }

// overlap reports whether any of them lies within node and has entries in part.
func (c *prunedNodes) overlap(part, node Span) (found bool) {
	for key := range c.m.Range {
		s := key.(Span)
		found = s != node && node.Contains(s) && s.First < part.End && part.First < s.End
		if found {
			break
		}
	}
	return found
}

// Undecided reports whether the search for what lies under a root, or under the
// hash of a hole, gave up before it had tried every mixture of the sources, and
// where they differ too much. If not, no mixture of them has that hash.
func (p *Pool) Undecided(h Hash) (Span, bool) {
	s, ok := p.undecided.Load(h)
	if !ok {
		return Span{}, false
	}
	return s.(Span), true
}
