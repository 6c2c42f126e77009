package trie

import (
	"crypto/sha256"
	"sync"
)

// A sketch builds a small trie from ascending keys in memory that it reuses,
// so that only the packed result is allocated. Loading a snapshot is otherwise
// mostly page faults.
type sketch struct {
	nodes []node
	data  []byte
	// spine is the path from the root to the last key.
	spine []*node
}

var sketches = sync.Pool{New: func() any { return new(sketch) }}

func (s *sketch) reset() { s.nodes, s.data, s.spine = s.nodes[:0], s.data[:0], s.spine[:0] }

// node returns an empty node and room for its data. Arrays that fill up are
// replaced and not copied, since nodes point into them.
func (s *sketch) node(size int) (*node, []byte) {
	if len(s.nodes) == cap(s.nodes) {
		s.nodes = make([]node, 0, 2*cap(s.nodes)+64)
	}
	if cap(s.data)-len(s.data) < size {
		s.data = make([]byte, 0, 2*cap(s.data)+size)
	}
	at := len(s.data)
	s.nodes, s.data = append(s.nodes, node{}), s.data[:at+size]
	return &s.nodes[len(s.nodes)-1], s.data[at:at]
}

// add adds a key that comes after all the others.
func (s *sketch) add(k Key, value []byte) {
	if len(s.spine) > 0 {
		c := common(s.spine[len(s.spine)-1].key(), k, 0)
		var earlier *node
		for len(s.spine) > 0 && int(s.spine[len(s.spine)-1].bits) > c {
			earlier, s.spine = s.spine[len(s.spine)-1], s.spine[:len(s.spine)-1]
		}
		if len(s.spine) == 0 || int(s.spine[len(s.spine)-1].bits) < c {
			fork, room := s.node(spill(c))
			fork.child[0], fork.data = earlier, freeze(fork.setKey(Key{k.Bytes, c}, room))
			s.extend(fork, k)
		}
	}
	leaf, room := s.node(spill(k.Bits) + sha256.Size + len(value))
	leaf.setValueIn(room, k, [][]byte{value})
	s.extend(leaf, k)
}

// extend hangs n, which is on the way to k, from the end of the spine.
func (s *sketch) extend(n *node, k Key) {
	if len(s.spine) > 0 {
		parent := s.spine[len(s.spine)-1]
		parent.child[k.bit(int(parent.bits))] = n
	}
	s.spine = append(s.spine, n)
}

// finish returns the trie, hashed and shared, with no pointer into s.
func (s *sketch) finish() *node {
	root := s.spine[0]
	root.rehash()
	copyUnpacked(&root)
	share(&root)
	return root
}

// copyUnpacked copies the nodes that are too heavy for share to put in a pack.
func copyUnpacked(slot **node) {
	if *slot == nil || (*slot).weight <= maxPack {
		return
	}
	n := **slot
	n.flags |= borrowed
	*slot = &n
	copyUnpacked(&n.child[0])
	copyUnpacked(&n.child[1])
}
