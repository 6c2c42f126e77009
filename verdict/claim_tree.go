package verdict

import (
	"math/rand/v2"

	"meridian.example/cadastre/number"
)

// An intruder can leave a million claims on one holder's numbers, and then sign as many
// changes across them all. So a large subtree remembers what a verdict needs of it.

// A claimTree is a treap of claims on ranges that do not overlap. Nil is the empty one.
type claimTree struct {
	numbers     number.Range
	index       uint64
	left, right *claimTree
	priority    uint32
	count       uint32
	// summary is nil until a search passes over the whole subtree, and after any change in it.
	summary *cover
}

// leastSummarized is the fewest claims for which a summary is worth its memory.
const leastSummarized = 4 * MaxLinks

// A cover describes some claims, which are added in order of their numbers.
type cover struct {
	// extent runs from their first number to their last. It is zero while there are none.
	extent  number.Range
	hasGaps bool
	// links has at least the lowest MaxLinks of their indexes.
	links []uint64
}

func (c *cover) add(extent number.Range, hasGaps bool, links ...uint64) {
	if len(c.links) > 0 {
		hasGaps = hasGaps || c.hasGaps || !c.extent.Abuts(extent)
		extent.First = c.extent.First
	}
	c.extent, c.hasGaps, c.links = extent, hasGaps, append(c.links, links...)
}

// isBelow reports whether all of a comes before all of b.
func isBelow(a, b number.Range) bool {
	return a.Family < b.Family || a.Family == b.Family && a.Last.Less(b.First)
}

// gather adds to c the claims that overlap r. The flags say that no claim of t lies wholly below r, or wholly above it.
func (t *claimTree) gather(c *cover, r number.Range, noneBelow, noneAbove bool) {
	switch {
	case t == nil:
	case noneBelow && noneAbove && t.count >= leastSummarized:
		if t.summary == nil {
			var all cover
			t.gatherParts(&all, r, true, true)
			all.links = lowest(all.links)
			t.summary = &all
		}
		c.add(t.summary.extent, t.summary.hasGaps, t.summary.links...)
	case isBelow(t.numbers, r):
		t.right.gather(c, r, false, noneAbove)
	case isBelow(r, t.numbers):
		t.left.gather(c, r, noneBelow, false)
	default:
		t.gatherParts(c, r, noneBelow, noneAbove)
	}
}

// gatherParts is gather for a tree whose root overlaps r.
func (t *claimTree) gatherParts(c *cover, r number.Range, noneBelow, noneAbove bool) {
	t.left.gather(c, r, noneBelow, true)
	c.add(t.numbers, false, t.index)
	t.right.gather(c, r, true, noneAbove)
}

func newClaimTree(numbers number.Range, index uint64) *claimTree {
	// The priority decides only the shape, which no verdict depends on and an intruder must not choose.
	return &claimTree{numbers: numbers, index: index, priority: rand.Uint32(), count: 1}
}

// with returns t with one claim on all of r, in place of any others there.
func (t *claimTree) with(r number.Range, index uint64) *claimTree {
	below, rest := t.split(func(n number.Range) bool { return isBelow(n, r) })
	replaced, above := rest.split(func(n number.Range) bool { return !isBelow(r, n) })
	if replaced != nil {
		first, last := replaced, replaced
		for first.left != nil {
			first = first.left
		}
		for last.right != nil {
			last = last.right
		}
		if kept, ok := first.numbers.Below(r); ok {
			below = join(below, newClaimTree(kept, first.index))
		}
		if kept, ok := last.numbers.Above(r); ok {
			above = join(newClaimTree(kept, last.index), above)
		}
	}
	return join(join(below, newClaimTree(r, index)), above)
}

// split parts t into the first claims, of which goesLeft holds, and the others.
func (t *claimTree) split(goesLeft func(number.Range) bool) (left, right *claimTree) {
	if t == nil {
		return nil, nil
	}
	if goesLeft(t.numbers) {
		t.right, right = t.right.split(goesLeft)
		return t.changed(), right
	}
	left, t.left = t.left.split(goesLeft)
	return left, t.changed()
}

// join joins two trees, of which all of left is below all of right.
func join(left, right *claimTree) *claimTree {
	switch {
	case left == nil:
		return right
	case right == nil:
		return left
	case left.priority > right.priority:
		left.right = join(left.right, right)
		return left.changed()
	}
	right.left = join(left, right.left)
	return right.changed()
}

func (t *claimTree) changed() *claimTree {
	t.count, t.summary = 1+t.left.size()+t.right.size(), nil
	return t
}

func (t *claimTree) size() uint32 {
	if t == nil {
		return 0
	}
	return t.count
}
