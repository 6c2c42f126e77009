package trie

import (
	"math"
	"strings"
	"unsafe"
)

// Committed nodes are stored in packs. A pack is one allocation that holds a
// whole small subtree: its nodes in preorder, and then their data. A lookup
// thus ends in one stretch of memory, and the collector, which would otherwise
// trace three objects for each key, sees one for every few dozen.
//
// The collector takes a pack for plain bytes. That is sound because every
// pointer in a pack leads into the same pack, which any pointer to any part of
// it keeps alive. So nothing may be written to a pack once it is made, and
// nothing is: its nodes are shared.

// maxPack is the most bytes in a pack. Changing a key copies its pack.
const maxPack = 16 << 10

const nodeSize = int(unsafe.Sizeof(node{}))

// weigh sets n's weight from its children's.
func (n *node) weigh() {
	weight := nodeSize + len(n.data)
	for _, c := range n.child {
		if c != nil {
			weight += int(c.weight)
		}
	}
	n.weight = uint16(min(weight, math.MaxUint16))
}

// share makes the hashed subtree in *slot immutable, and packs what changed.
func share(slot **node) {
	small := shareHeavy(slot, nil)
	repack := func(i int) { *small[i] = pack(*small[i]) }
	if len(small) >= parallelWrites {
		parallelOn(coresFor(len(small)), len(small), repack)
		return
	}
	for i := range small {
		repack(i)
	}
}

// shareHeavy shares the nodes that are too heavy for a pack, and appends the
// subtrees below them that need one. Those include what is left of an older
// pack, since a pointer to a part would keep all of it alive.
func shareHeavy(slot **node, small []**node) []**node {
	switch n := *slot; {
	case n == nil || n.flags&shared != 0 && n.flags&inner == 0:
	case n.weight <= maxPack:
		return append(small, slot)
	default:
		if n.flags&borrowed != 0 {
			n.data = strings.Clone(n.data)
		}
		n.flags = n.flags&^borrowed | shared
		return shareHeavy(&n.child[1], shareHeavy(&n.child[0], small))
	}
	return small
}

// pack returns a copy of the subtree at n.
func pack(n *node) *node {
	count := n.count()
	words := make([]uint64, (int(n.weight)+7)/8) // words, for their alignment
	start := unsafe.Pointer(unsafe.SliceData(words))
	p := packer{
		nodes: unsafe.Slice((*node)(start), count),
		data:  unsafe.Slice((*byte)(start), n.weight)[count*nodeSize:],
	}
	top := p.copy(n)
	top.flags = top.flags&^inner | packTop
	return top
}

// warmPack is warm for the pack that starts at n, if one does. It reads the
// first third, where most of the nodes are.
func (n *node) warmPack() (b byte) {
	if n.flags&packTop != 0 {
		const cacheLine = 64
		start := unsafe.Slice((*byte)(unsafe.Pointer(n)), n.weight/3)
		for i := cacheLine; i < len(start); i += cacheLine {
			b ^= start[i]
		}
	}
	return b
}

func (n *node) count() int {
	if n == nil {
		return 0
	}
	return 1 + n.child[0].count() + n.child[1].count()
}

// A packer holds the unused parts of a pack.
type packer struct {
	nodes []node
	data  []byte
}

func (p *packer) copy(n *node) *node {
	c := &p.nodes[0]
	p.nodes = p.nodes[1:]
	c.bits, c.weight, c.flags, c.short, c.hash = n.bits, n.weight, n.flags&^packTop|shared|inner|borrowed, n.short, n.hash
	if size := len(n.data); size > 0 {
		copy(p.data, n.data)
		c.data, p.data = freeze(p.data[:size]), p.data[size:]
	}
	for i, child := range n.child {
		if child != nil {
			c.child[i] = p.copy(child)
		}
	}
	return c
}
