package trie

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"
	"weak"
)

// A tree that is built for its root and its snapshot is hardly read. Where it would have a pack,
// it can have a stored node instead, with only the key and the hash of the pack's top. The pairs
// lie in a Storage, encoded as in a snapshot, and the pack is made of them when a walk gets there.

// A Storage keeps bytes for as long as a tree refers to it. Any number of goroutines may use it.
//
// A Reader and a Txn return no errors, so if it loses or changes a byte they call what
// [OnStorageFailure] was given, and then panic with ErrStorage.
type Storage interface {
	Append(b []byte) (offset int64, err error)
	io.ReaderAt
}

// ErrStorage is wrapped by the errors that report a Storage which did not give back what it took.
var ErrStorage = errors.New("a stored part of the state cannot be read")

var storageFailed atomic.Pointer[func(error)]

// OnStorageFailure lets a program end in its own way when a Reader or a Txn cannot read its Storage.
// That can happen on any goroutine, so no caller could recover the panic.
func OnStorageFailure(end func(error)) { storageFailed.Store(&end) }

// MustHaveRead treats a Skimmer's error, unless it is nil, as a Reader does its own.
func MustHaveRead(err error) {
	if err == nil {
		return
	}
	if end := storageFailed.Load(); end != nil {
		(*end)(err)
	}
	panic(err)
}

// A storedNode is what a node with the flag stored is the start of. Its weight is the
// highest, so that no pack takes it in.
type storedNode struct {
	looseNode
	place
	// opened is its pack, until the collector finds that unused.
	opened atomic.Pointer[weak.Pointer[node]]
}

// A place is where the pairs of a subtree lie.
type place struct {
	kept extent
	// like, unless nil, is the part of a Reference from which the bytes are a delta.
	like *extent
	// size is that of the pairs.
	size uint32
}

// An extent is some bytes of a Storage.
type extent struct {
	storage        io.ReaderAt
	offset         int64
	size, checksum uint32
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// pairBuffers are for the pairs of one stored node.
var pairBuffers = sync.Pool{New: func() any { return new([]byte) }}

func extentOf(b []byte, storage io.ReaderAt, offset int64) extent {
	return extent{storage, offset, uint32(len(b)), crc32.Checksum(b, castagnoli)}
}

func newStored(k Key, hash Hash, p place) *storedNode {
	s := &storedNode{place: p}
	s.bytes = freeze(s.setKey(k, nil))
	s.hash, s.weight, s.flags = hash, math.MaxUint16, stored|hashed|shared
	return s
}

func (n *node) asStored() *storedNode { return (*storedNode)(unsafe.Pointer(n)) }

// appendPairs appends the encoded pairs, once it has checked them.
func (p *place) appendPairs(b []byte) ([]byte, error) {
	if p.like != nil {
		return p.appendDecoded(b)
	}
	return p.kept.appendBytes(b)
}

func (e *extent) appendBytes(b []byte) ([]byte, error) {
	start := len(b)
	b = slices.Grow(b, int(e.size))[:start+int(e.size)]
	if n, err := e.storage.ReadAt(b[start:], e.offset); n < int(e.size) {
		return b[:start], fmt.Errorf("%w: %w", ErrStorage, err)
	}
	if crc32.Checksum(b[start:], castagnoli) != e.checksum {
		return b[:start], fmt.Errorf("%w: the %d bytes at offset %d are damaged", ErrStorage, e.size, e.offset)
	}
	return b, nil
}

// open returns n with its value and children, which a stored node lacks. n may be nil.
func (n *node) open() *node {
	if n == nil || n.flags&stored == 0 {
		return n
	}
	return n.asStored().pack()
}

func (s *storedNode) pack() *node {
	if opened := s.opened.Load(); opened != nil {
		if top := opened.Value(); top != nil {
			return top
		}
	}
	top, err := s.read()
	MustHaveRead(err)
	s.opened.Store(new(weak.Make(top)))
	return top
}

func (s *storedNode) read() (_ *node, err error) {
	b := pairBuffers.Get().(*[]byte)
	defer pairBuffers.Put(b)
	if *b, err = s.appendPairs((*b)[:0]); err != nil {
		return nil, err
	}
	if len(*b) > 0 {
		if r, err := decode(*b); err == nil && r.root.hash == s.hash {
			return r.root, nil
		}
	}
	return nil, fmt.Errorf("%w: the %d bytes at offset %d are not those that were hashed", ErrStorage, s.kept.size, s.kept.offset)
}

// lightSubtrees appends the slots of the largest subtrees that a pack has room for, in key order.
// It gives the nodes above them the highest weight, which they will have once those are stored.
func lightSubtrees(slots []**node, slot **node) []**node {
	switch n := *slot; {
	case n == nil:
		return slots
	case n.weight <= maxPack:
		return append(slots, slot)
	default:
		if n.weight < math.MaxUint16 { // one that has it may be shared already
			n.weight = math.MaxUint16
		}
		below := &n.asLoose().below
		return lightSubtrees(lightSubtrees(slots, &below[0]), &below[1])
	}
}

// store puts stored nodes in the place of hashed subtrees, with one write.
func store(slots []**node, storage Storage) error {
	if len(slots) == 0 {
		return nil
	}
	b := blocks.Get().(*[]byte)
	defer blocks.Put(b)
	pairs := pairBuffers.Get().(*[]byte)
	defer pairBuffers.Put(pairs)
	*b = (*b)[:0]
	for _, slot := range slots {
		n := *slot
		var p place
		*pairs = n.appendSubtree((*pairs)[:0])
		*b, p = referenceOf(storage).encode(*b, n.key(), *pairs)
		*slot = &newStored(n.key(), n.hash, p).node
	}
	if d, ok := storage.(differences); ok {
		storage = d.Storage // or each tree would keep the one before it alive
	}
	offset, err := storage.Append(*b)
	for _, slot := range slots {
		if at := &(*slot).asStored().kept; at.storage == nil {
			at.storage, at.offset = storage, at.offset+offset
		}
	}
	return err
}

// Stored returns t with its packs moved to storage, as a [Builder] with that Storage would have made it.
func (t Tree) Stored(storage Storage) (Tree, error) { return storeRest(t, storage) }

// storeRest stores the packs that are left in t, on all cores. The root is never a stored node.
func storeRest(t Tree, storage Storage) (Tree, error) {
	if t.root == nil || t.root.weight <= maxPack {
		return t, nil
	}
	root, _ := copyAbovePacks(t.root)
	groups := slices.Collect(slices.Chunk(lightSubtrees(nil, &root), runWeight/maxPack))
	return Tree{root}, parallelErr(len(groups), func(i int) error { return store(groups[i], storage) })
}

// copyAbovePacks copies the nodes that have a pack below them, since a Preview may be reading them.
func copyAbovePacks(n *node) (_ *node, hasPack bool) {
	if n == nil || n.weight <= maxPack {
		return n, n != nil
	}
	low, packBelow := copyAbovePacks(n.child(0))
	high, packAbove := copyAbovePacks(n.child(1))
	if !packBelow && !packAbove {
		return n, false
	}
	c := *n.asLoose()
	c.below = [2]*node{low, high}
	return &c.node, true
}

// Moved returns t with the bytes that it has in one Storage copied to another. It needs
// nothing more of the first, which keeps every earlier version of them too.
func (t Tree) Moved(from, to Storage) (Tree, error) {
	m := mover{from: from, to: to}
	root := m.move(t.root)
	return Tree{root}, m.err
}

type mover struct {
	from, to Storage
	bytes    []byte
	err      error
}

func (m *mover) move(n *node) *node {
	if n == nil || n.weight < math.MaxUint16 || m.err != nil {
		return n
	}
	if n.flags&stored == 0 {
		c := *n.asLoose()
		c.below = [2]*node{m.move(n.child(0)), m.move(n.child(1))}
		return &c.node
	}
	p := n.asStored().place
	if p.kept.storage != m.from {
		return n
	}
	if m.bytes, m.err = p.kept.appendBytes(m.bytes[:0]); m.err == nil {
		p.kept.storage = m.to
		p.kept.offset, m.err = m.to.Append(m.bytes)
	}
	return &newStored(n.key(), n.hash, p).node
}
