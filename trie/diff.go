package trie

import (
	"bytes"
	"cmp"
	"math"
)

// Diff visits, in order, each key that has another value in b than in a, or is in only one of them.
// It enters no subtree that has one hash in both, so it costs what changed.
func Diff(a, b Tree, visit func(Key)) { diff(a.root, b.root, visit) }

func diff(a, b *node, visit func(Key)) {
	if a == b || a != nil && b != nil && a.hash == b.hash {
		return
	}
	top := cmp.Or(a, b).key()
	top.Bits = common(top, cmp.Or(b, a).key(), 0)
	was, wasBelow := a.at(top.Bits)
	is, isBelow := b.at(top.Bits)
	if (was == nil) != (is == nil) || was != nil && !bytes.Equal(was.value(), is.value()) {
		visit(cmp.Or(was, is).key())
	}
	diff(wasBelow[0], isBelow[0], visit)
	diff(wasBelow[1], isBelow[1], visit)
}

// at returns what the subtree n has at the first bits of its key: a node with a value, and the subtree on each side.
func (n *node) at(bits int) (withValue *node, sides [2]*node) {
	switch {
	case n == nil:
	case int(n.bits) > bits:
		sides[n.key().bit(bits)] = n
	default:
		if n = n.open(); n.flags&valued != 0 {
			withValue = n
		}
		sides = n.children()
	}
	return withValue, sides
}

// Weight returns the bytes that t's nodes and values take in memory, at most.
// It visits about one node for each 16 KiB of them, and only estimates a stored subtree.
func (t Tree) Weight() int64 {
	n := t.root
	if n == nil {
		return 0
	}
	if n.light() {
		return int64(n.weight)
	}
	if n.flags&stored != 0 {
		return 2 * int64(n.asStored().size)
	}
	return int64(nodeSize+len(n.data())) + Tree{n.child(0)}.Weight() + Tree{n.child(1)}.Weight()
}

// light reports whether n's subtree is small enough for its weight to be exact.
func (n *node) light() bool { return n.weight < math.MaxUint16 }
