package roots

import (
	"slices"
	"sync/atomic"
	"unsafe"

	"meridian.example/cadastre/internal/base/spill"
)

// A page is a small subtree. Its nodes have no pointers, so the collector passes over
// them, and they can go to disk as they are.
type page struct {
	// nodes is nil while the page is on the shelf. Place 0 stands for none.
	nodes []node
	keys  keys
	// free is the first unused place. Each has the next as its value.
	root, free uint16
	// keysCopied is the length of keys when all of them were in use.
	keysCopied int
	// counted is the size that pages.held has for it.
	counted int64

	slot         spill.Slot
	shelvedNodes int
}

// A node is a fork, or a leaf if it has no parts. A leaf has the hash of its value in place of its
// own, since a longer key may come. A fork's value is such a leaf, with the same key.
type node struct {
	label label
	parts parts
	hash  Hash
}

// parts are the places of a node's value and children.
type parts struct {
	value uint16
	child [2]uint16
}

const (
	nodeSize = int(unsafe.Sizeof(node{}))
	// mostNodes is how many a page may have between windows.
	mostNodes = 512
)

func (n *node) isLeaf() bool { return n.parts.child == [2]uint16{} }

func newPage(nodes int) *page { return &page{nodes: slices.Grow([]node(nil), nodes+1)[:1]} }

func (p *page) size() int64 { return int64(cap(p.nodes)*nodeSize + cap(p.keys)) }

// alloc returns a place whose node holds anything.
func (p *page) alloc() uint16 {
	if at := p.free; at != 0 {
		p.free = p.nodes[at].parts.value
		return at
	}
	count := len(p.nodes)
	if count == cap(p.nodes) { // append would double it
		p.nodes = append(slices.Grow([]node(nil), count+count/8+8), p.nodes...)
	}
	p.nodes = p.nodes[:count+1]
	return uint16(count)
}

// release also takes 0.
func (p *page) release(at uint16) {
	if at != 0 {
		p.nodes[at].parts.value, p.free = p.free, at
	}
}

// count gives each place of a subtree the number of nodes at and below it.
func (p *page) count(at uint16, counts []uint16) uint16 {
	if at != 0 {
		parts := p.nodes[at].parts
		counts[at] = 1 + p.count(parts.value, counts) + p.count(parts.child[0], counts) + p.count(parts.child[1], counts)
	}
	return counts[at]
}

// copyFrom adds a subtree of another page.
func (p *page) copyFrom(other *page, from uint16) uint16 {
	if from == 0 {
		return 0
	}
	n, at := other.nodes[from], p.alloc()
	n.label = p.keys.copyOf(&n.label, other.keys)
	n.parts = parts{p.copyFrom(other, n.parts.value), [2]uint16{p.copyFrom(other, n.parts.child[0]), p.copyFrom(other, n.parts.child[1])}}
	p.nodes[at] = n
	return at
}

// hashAt is that of a subtree.
func (p *page) hashAt(at uint16) Hash {
	n := &p.nodes[at]
	if n.isLeaf() {
		return hashLeaf(n, p.keys)
	}
	return n.hash
}

func (p *page) nodeBytes() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(p.nodes))), len(p.nodes)*nodeSize)
}

// pages keeps those of a tree within its room. Each core uses it for different ones.
type pages struct {
	room  int64
	shelf *spill.Shelf
	// held is the size of those in memory.
	held   atomic.Int64
	failed atomic.Pointer[error]
}

// use readies a page for writes. If the disk fails, the page is empty.
func (all *pages) use(p *page, buffer *[]byte) {
	if p.nodes != nil {
		return
	}
	*buffer = slices.Grow((*buffer)[:0], p.slot.Size())[:p.slot.Size()]
	if err := all.shelf.Take(p.slot, *buffer); err != nil {
		all.failed.CompareAndSwap(nil, &err)
		*p = *newPage(0)
		return
	}
	p.nodes = slices.Grow(p.nodes, p.shelvedNodes+8)[:p.shelvedNodes]
	p.keys = slices.Clone((*buffer)[copy(p.nodeBytes(), *buffer):])
}

// putBack is given the branch of a page that was written, once its hashes are known.
func (all *pages) putBack(b *branch, buffer *[]byte) {
	const fewKeys = 4 << 10 // bytes
	switch p := b.page; {
	case p.root == 0:
		all.held.Add(-p.counted)
	case len(p.nodes) > mostNodes || len(p.keys) > 2*p.keysCopied+fewKeys:
		*b = *all.dividerOf(p, buffer).subtree(p.root)
	default:
		all.keep(p, buffer)
	}
}

// keep counts a page, or puts it on the shelf if there is no room.
func (all *pages) keep(p *page, buffer *[]byte) {
	grown := p.size() - p.counted
	if p.counted += grown; grown == 0 || all.held.Add(grown) <= all.room {
		return
	}
	*buffer = append(append((*buffer)[:0], p.nodeBytes()...), p.keys...)
	slot, err := all.shelf.Put(*buffer)
	if err != nil {
		all.failed.CompareAndSwap(nil, &err)
		return
	}
	all.held.Add(-p.counted)
	p.slot, p.shelvedNodes, p.nodes, p.keys, p.counted = slot, len(p.nodes), nil, nil, 0
}

// divide returns the subtree of a page's branch, with its top node outside any page.
func (all *pages) divide(b *branch, buffer *[]byte) *branch {
	if all.use(b.page, buffer); b.page.root == 0 {
		return nil
	}
	return all.dividerOf(b.page, buffer).lift(b.page.root)
}

// A divider makes new pages of one that it uses up.
type divider struct {
	*pages
	from   *page
	counts []uint16
	buffer *[]byte
}

func (all *pages) dividerOf(p *page, buffer *[]byte) divider {
	all.held.Add(-p.counted)
	d := divider{all, p, make([]uint16, len(p.nodes)), buffer}
	p.count(p.root, d.counts)
	return d
}

func (d divider) subtree(at uint16) *branch {
	switch {
	case at == 0:
		return nil
	case d.counts[at] >= mostNodes:
		return d.lift(at)
	}
	p := newPage(int(d.counts[at]))
	p.root = p.copyFrom(d.from, at)
	p.keys, p.keysCopied = slices.Clone(p.keys), len(p.keys)
	d.keep(p, d.buffer)
	return &branch{hash: d.from.hashAt(at), page: p}
}

func (d divider) lift(at uint16) *branch {
	n, b := &d.from.nodes[at], &branch{hash: d.from.hashAt(at)}
	b.label = b.keys.copyOf(&n.label, d.from.keys)
	if n.isLeaf() {
		b.setValue(&n.hash)
	} else if n.parts.value != 0 {
		b.setValue(&d.from.nodes[n.parts.value].hash)
	}
	b.child = [2]*branch{d.subtree(n.parts.child[0]), d.subtree(n.parts.child[1])}
	return b
}
