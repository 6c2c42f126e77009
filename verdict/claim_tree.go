package verdict

import (
	"math/rand/v2"

	"meridian.example/cadastre/internal/base/spill"
	"meridian.example/cadastre/number"
)

// An intruder can leave a million claims on one holder's numbers, and then sign as many
// changes across them all. So a large subtree remembers what a verdict needs of it.

// A claimTree is a treap of claims on ranges that do not overlap. It is the place of its
// root in a claimTrees, or 0 if it is empty.
type claimTree uint64

// claimTrees holds any number of trees, on disk once they are large.
type claimTrees struct {
	nodes     *spill.Array[claimNode]
	summaries *spill.Array[summary]
	// The places up to these have been given out.
	lastNode    claimTree
	lastSummary uint64
	// free is a node to use again, whose left is the next.
	free claimTree
}

func newClaimTrees(dir string) *claimTrees {
	return &claimTrees{nodes: spill.NewArray[claimNode](dir), summaries: spill.NewArray[summary](dir)}
}

type claimNode struct {
	numbers     number.Range
	index       uint64
	left, right claimTree
	count       uint64
	// summary is the place of the node's own, or 0 if it never had one. That is of use if isSummarized,
	// which is set when a search passes over the whole subtree, and lasts until any change in it.
	summary      uint64
	isSummarized bool
	priority     uint32
}

// leastSummarized is the fewest claims for which a summary is worth its room.
const leastSummarized = 4 * MaxLinks

// A summary is a cover as it is stored.
type summary struct {
	extent  number.Range
	hasGaps bool
	count   int
	links   [MaxLinks]uint64
}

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

// root is the zero node for the empty tree.
func (f *claimTrees) root(t claimTree) claimNode {
	if t == 0 {
		return claimNode{}
	}
	return f.nodes.Get(uint64(t))
}

// gather adds to c the claims that overlap r. The flags say that no claim of t lies wholly below r, or wholly above it.
func (f *claimTrees) gather(t claimTree, c *cover, r number.Range, noneBelow, noneAbove bool) {
	switch n := f.root(t); {
	case t == 0:
	case noneBelow && noneAbove && n.count >= leastSummarized:
		s := f.summarize(t, n, r)
		c.add(s.extent, s.hasGaps, s.links[:s.count]...)
	case isBelow(n.numbers, r):
		f.gather(n.right, c, r, false, noneAbove)
	case isBelow(r, n.numbers):
		f.gather(n.left, c, r, noneBelow, false)
	default:
		f.gatherParts(n, c, r, noneBelow, noneAbove)
	}
}

// gatherParts is gather for a tree whose root n overlaps r.
func (f *claimTrees) gatherParts(n claimNode, c *cover, r number.Range, noneBelow, noneAbove bool) {
	f.gather(n.left, c, r, noneBelow, true)
	c.add(n.numbers, false, n.index)
	f.gather(n.right, c, r, true, noneAbove)
}

// summarize returns the summary of t, whose root is n, and whose claims all overlap r.
func (f *claimTrees) summarize(t claimTree, n claimNode, r number.Range) summary {
	if n.isSummarized {
		return f.summaries.Get(n.summary)
	}
	var all cover
	f.gatherParts(n, &all, r, true, true)
	s := summary{extent: all.extent, hasGaps: all.hasGaps}
	s.count = copy(s.links[:], lowest(all.links))
	if n.summary == 0 {
		f.lastSummary++
		n.summary = f.lastSummary
	}
	n.isSummarized = true
	f.summaries.Set(n.summary, s)
	f.nodes.Set(uint64(t), n)
	return s
}

// single returns a new tree of one claim.
func (f *claimTrees) single(numbers number.Range, index uint64) claimTree {
	t, was := f.free, f.root(f.free)
	f.free = was.left
	if t == 0 {
		f.lastNode++
		t = f.lastNode
	}
	// The priority decides only the shape, which no verdict depends on and an intruder must not choose.
	f.nodes.Set(uint64(t), claimNode{numbers: numbers, index: index, priority: rand.Uint32(), count: 1, summary: was.summary})
	return t
}

// release gives up all of a tree's nodes.
func (f *claimTrees) release(t claimTree) {
	if t == 0 {
		return
	}
	n := f.root(t)
	f.release(n.left)
	f.release(n.right)
	f.nodes.Set(uint64(t), claimNode{left: f.free, summary: n.summary})
	f.free = t
}

// with returns t with one claim on all of r, in place of any others there.
func (f *claimTrees) with(t claimTree, r number.Range, index uint64) claimTree {
	below, rest := f.split(t, func(n number.Range) bool { return isBelow(n, r) })
	replaced, above := f.split(rest, func(n number.Range) bool { return !isBelow(r, n) })
	if replaced != 0 {
		first, last := f.root(replaced), f.root(replaced)
		for first.left != 0 {
			first = f.root(first.left)
		}
		for last.right != 0 {
			last = f.root(last.right)
		}
		f.release(replaced)
		if kept, ok := first.numbers.Below(r); ok {
			below = f.join(below, f.single(kept, first.index))
		}
		if kept, ok := last.numbers.Above(r); ok {
			above = f.join(f.single(kept, last.index), above)
		}
	}
	return f.join(f.join(below, f.single(r, index)), above)
}

// split parts t into the first claims, of which goesLeft holds, and the others.
func (f *claimTrees) split(t claimTree, goesLeft func(number.Range) bool) (left, right claimTree) {
	if t == 0 {
		return 0, 0
	}
	n := f.root(t)
	if goesLeft(n.numbers) {
		n.right, right = f.split(n.right, goesLeft)
		return f.change(t, n), right
	}
	left, n.left = f.split(n.left, goesLeft)
	return left, f.change(t, n)
}

// join joins two trees, of which all of left is below all of right.
func (f *claimTrees) join(left, right claimTree) claimTree {
	switch l, r := f.root(left), f.root(right); {
	case left == 0:
		return right
	case right == 0:
		return left
	case l.priority > r.priority:
		l.right = f.join(l.right, right)
		return f.change(left, l)
	default:
		r.left = f.join(left, r.left)
		return f.change(right, r)
	}
}

// change stores n, which has other subtrees than before, as the root of t.
func (f *claimTrees) change(t claimTree, n claimNode) claimTree {
	n.count, n.isSummarized = 1+f.root(n.left).count+f.root(n.right).count, false
	f.nodes.Set(uint64(t), n)
	return t
}
