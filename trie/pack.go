package trie

import (
	"crypto/sha256"
	"math"
	"strings"
	"unsafe"
)

// Committed nodes are stored in packs. A pack is one allocation that holds a
// whole small subtree: its nodes in preorder, and then their data. A lookup
// thus ends in one stretch of memory, and the collector, which would otherwise
// trace three objects for each key, sees one for every few dozen.
//
// A pack has offsets in place of pointers, and any pointer to any part of it keeps
// all of it alive. Nothing is written to a pack once it is made: its nodes are shared.

// maxPack is the most bytes in a pack. Changing a key copies its pack.
const maxPack = 16 << 10

const nodeSize = int(unsafe.Sizeof(looseNode{}))

// A packedNode counts its offsets from itself. A pack has under 256 nodes, since each weighs nodeSize.
type packedNode struct {
	node
	// steps is how many nodes further on each child is, or 0 for none.
	steps            [2]uint8
	dataAt, dataSize uint16
}

const packedSize = int(unsafe.Sizeof(packedNode{}))

// A packed leaf whose key and value take at most bareSize bytes is bare: it lacks its value's
// hash. Few proofs need that, and it is quickly made again.
const bareSize = 1 << 10

func (n *node) isBare() bool {
	return n.flags&(inner|packTop) != 0 && n.asPacked().steps == [2]uint8{} && n.asPacked().dataSize <= bareSize
}

func (n *node) asPacked() *packedNode { return (*packedNode)(unsafe.Pointer(n)) }

func (n *packedNode) below(side int) *node {
	if n.steps[side] == 0 {
		return nil
	}
	return (*node)(unsafe.Add(unsafe.Pointer(n), int(n.steps[side])*packedSize))
}

func (n *packedNode) bytes() string {
	if n.dataSize == 0 { // dataAt may be the end of the pack, where no pointer may lead
		return ""
	}
	return unsafe.String((*byte)(unsafe.Add(unsafe.Pointer(n), n.dataAt)), n.dataSize)
}

// weigh sets n's weight from its children's.
func (n *looseNode) weigh() {
	weight := nodeSize + len(n.bytes)
	for _, c := range n.below {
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
		heavy := n.asLoose()
		if n.flags&borrowed != 0 {
			heavy.bytes = strings.Clone(heavy.bytes)
		}
		n.flags = n.flags&^borrowed | shared
		return shareHeavy(&heavy.below[1], shareHeavy(&heavy.below[0], small))
	}
	return small
}

// pack returns a copy of the subtree at n.
func pack(n *node) *node {
	count, dataSize := n.measure()
	all := make([]byte, count*packedSize+dataSize)
	p := packer{nodes: unsafe.Slice((*packedNode)(unsafe.Pointer(&all[0])), count), all: all, end: count * packedSize}
	p.copy(n)
	top := &p.nodes[0].node
	top.flags = top.flags&^inner | packTop
	return top
}

// warmPack is warm for the nodes of the pack that starts at n, if one does.
func (n *node) warmPack() (b byte) {
	if n.flags&packTop != 0 {
		const cacheLine = 64
		nodes := unsafe.Slice((*byte)(unsafe.Pointer(n)), n.asPacked().dataAt)
		for i := cacheLine; i < len(nodes); i += cacheLine {
			b ^= nodes[i]
		}
	}
	return b
}

// measure returns how many nodes a pack of n has, and how many bytes of data.
func (n *node) measure() (count, dataSize int) {
	first, second := n.dataToPack()
	count, dataSize = 1, len(first)+len(second)
	for side := range 2 {
		if c := n.child(side); c != nil {
			nodes, size := c.measure()
			count, dataSize = count+nodes, dataSize+size
		}
	}
	return count, dataSize
}

// dataToPack returns what a pack keeps of n's data, in two parts.
func (n *node) dataToPack() (first, second string) {
	if n.flags&(inner|packTop) != 0 {
		return n.asPacked().bytes(), ""
	}
	loose := n.asLoose()
	if loose.below != [2]*node{} || len(loose.bytes) > bareSize+sha256.Size {
		return loose.bytes, ""
	}
	key := spill(int(n.bits))
	return loose.bytes[:key], loose.bytes[key+sha256.Size:]
}

// A packer fills a pack, of which nodes is the start. So many nodes are in use, and the data up to end.
type packer struct {
	nodes     []packedNode
	all       []byte
	used, end int
}

func (p *packer) copy(n *node) {
	at, start := p.used, p.end
	first, second := n.dataToPack()
	if first != "" {
		p.end += copy(p.all[p.end:], first)
	}
	if second != "" {
		p.end += copy(p.all[p.end:], second)
	}
	p.used++
	c := &p.nodes[at]
	c.node, c.dataAt, c.dataSize = *n, uint16(start-at*packedSize), uint16(p.end-start)
	c.flags = n.flags&^packTop | shared | inner | borrowed
	for side := range 2 {
		if child := n.child(side); child != nil {
			c.steps[side] = uint8(p.used - at)
			p.copy(child)
		}
	}
}
