package trie

import (
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"sync"

	"meridian.example/cadastre/internal/crypto/multihash"
)

// A pair is a clean key and its value.
type pair struct {
	key   Key
	value []byte
}

// A run is the trie of some pairs that are neighbours in key order.
type run struct {
	root        *node
	first, last Key
}

// A sketch builds a small trie from ascending keys in memory that it reuses,
// so that only the packed result is allocated: making a large tree is otherwise
// mostly page faults. It hashes many values, or nodes of one height, at a time.
type sketch struct {
	pairs []pair // filled by the sketch's user
	// storage, if its user sets it, takes the place of packs.
	storage Storage

	nodes []looseNode
	data  []byte
	// spine is the path from the root to the last key.
	spine []branch
	// byHeight lists the nodes that have left the spine. Leaves have height 0.
	byHeight [][]*looseNode

	hasher   *multihash.Hasher
	messages []byte
	extents  []multihash.Extent
	sums     []Hash

	warmth byte // see node.warm
}

// A branch is a node on the spine, and its height so far.
type branch struct {
	*looseNode
	height int
}

var sketches = sync.Pool{New: func() any { return &sketch{hasher: new(multihash.Hasher)} }}

// free must not leave a pooled sketch holding on to its user's memory.
func (s *sketch) free() {
	s.forget()
	s.storage = nil
	sketches.Put(s)
}

func (s *sketch) forget() {
	clear(s.pairs)
	s.pairs = s.pairs[:0]
}

// finish returns the trie of s.pairs, of which there is at least one, and forgets
// them. The trie is hashed and shared, and has no pointer into s or the pairs.
func (s *sketch) finish() (run, error) {
	defer s.forget()
	if err := s.link(); err != nil {
		return run{}, err
	}
	r := run{root: &s.spine[0].node, first: s.pairs[0].key, last: s.pairs[len(s.pairs)-1].key}
	r.first.Bytes, r.last.Bytes = slices.Clone(r.first.Bytes), slices.Clone(r.last.Bytes)
	s.leave(-1)
	s.hashValues()
	for height, nodes := range s.byHeight {
		s.hashNodes(nodes)
		s.byHeight[height] = nodes[:0]
	}
	copyUnpacked(&r.root)
	if s.storage != nil {
		// The first and the last may yet be joined with those of the neighbouring runs.
		if light := lightSubtrees(nil, &r.root); len(light) > 2 {
			if err := store(light[1:len(light)-1], s.storage); err != nil {
				return run{}, err
			}
		}
	}
	share(&r.root)
	return r, nil
}

// link makes the nodes. Their arrays get their full size first, since nodes point into them.
func (s *sketch) link() error {
	size := 2 * multihash.Margin
	for _, p := range s.pairs {
		// Each key adds at most one fork, whose key is shorter.
		size += 2*spill(p.key.Bits) + sha256.Size + len(p.value)
	}
	if uint64(size) > math.MaxUint32 {
		return fmt.Errorf("%d neighbouring values take %d bytes, which is too many", len(s.pairs), size)
	}
	s.nodes = slices.Grow(s.nodes[:0], 2*len(s.pairs))
	s.data = slices.Grow(s.data[:0], size)[:multihash.Margin]
	s.extents = s.extents[:0]
	for _, p := range s.pairs {
		s.add(p)
	}
	return nil
}

// add adds a key that comes after all the others.
func (s *sketch) add(p pair) {
	if len(s.spine) > 0 {
		c := common(s.spine[len(s.spine)-1].key(), p.key, 0)
		earlier := s.leave(c)
		if len(s.spine) == 0 || int(s.spine[len(s.spine)-1].bits) < c {
			fork := s.extend(Key{p.key.Bytes, c}, earlier.height+1)
			fork.below[0] = &earlier.node
		}
	}
	start := len(s.data)
	leaf := s.extend(p.key, 0)
	valueStart := len(s.data) + sha256.Size
	s.data = append(s.data[:valueStart], p.value...)
	s.extents = append(s.extents, multihash.Extent{Start: uint32(valueStart), End: uint32(len(s.data))})
	leaf.bytes = freeze(s.data[start:])
	leaf.flags = valued
}

// extend hangs a new node from the end of the spine.
func (s *sketch) extend(k Key, height int) *looseNode {
	s.nodes = append(s.nodes, looseNode{})
	n, start := &s.nodes[len(s.nodes)-1], len(s.data)
	s.data = n.setKey(k, s.data)
	n.bytes = freeze(s.data[start:])
	if len(s.spine) > 0 {
		parent := s.spine[len(s.spine)-1]
		parent.below[k.bit(int(parent.bits))] = &n.node
	}
	s.spine = append(s.spine, branch{n, height})
	return n
}

// leave takes the nodes whose keys are longer than bits off the spine, and returns the highest.
func (s *sketch) leave(bits int) (left branch) {
	for len(s.spine) > 0 && int(s.spine[len(s.spine)-1].bits) > bits {
		left, s.spine = s.spine[len(s.spine)-1], s.spine[:len(s.spine)-1]
		if len(s.spine) > 0 {
			parent := &s.spine[len(s.spine)-1]
			parent.height = max(parent.height, left.height+1)
		}
		for len(s.byHeight) <= left.height {
			s.byHeight = append(s.byHeight, nil)
		}
		s.byHeight[left.height] = append(s.byHeight[left.height], left.looseNode)
	}
	return left
}

// sum returns the hashes of s.extents in data, which has room for a margin after it.
func (s *sketch) sum(data []byte) []Hash {
	s.sums = slices.Grow(s.sums[:0], len(s.extents))[:len(s.extents)]
	s.hasher.Sum(s.sums, "", data[:len(data)+multihash.Margin], s.extents)
	return s.sums
}

// hashValues puts each value's hash in front of it.
func (s *sketch) hashValues() {
	for i, sum := range s.sum(s.data) {
		*(*Hash)(s.data[s.extents[i].Start-sha256.Size:]) = sum
	}
}

// hashNodes hashes nodes whose children are hashed.
func (s *sketch) hashNodes(nodes []*looseNode) {
	s.messages = slices.Grow(s.messages[:0], len(nodes)*maxMessage+2*multihash.Margin)
	s.extents = s.extents[:0]
	end := multihash.Margin
	for _, n := range nodes {
		start := end
		end += n.writeMessage((*message)(s.messages[start : start+maxMessage]))
		s.extents = append(s.extents, multihash.Extent{Start: uint32(start), End: uint32(end)})
	}
	for i, sum := range s.sum(s.messages[:end]) {
		nodes[i].setHash(sum)
	}
}

// copyUnpacked copies the nodes that are too heavy for share to put in a pack.
func copyUnpacked(slot **node) {
	if *slot == nil || (*slot).weight <= maxPack {
		return
	}
	n := *(*slot).asLoose()
	n.flags |= borrowed
	*slot = &n.node
	copyUnpacked(&n.below[0])
	copyUnpacked(&n.below[1])
}

// joinRuns returns the tree of runs that are in key order.
func joinRuns(runs []run) (Tree, error) {
	var x Txn
	for i, r := range runs {
		if i > 0 && runs[i-1].last.Compare(r.first) >= 0 {
			return Tree{}, errOrder
		}
		x.root = join(x.root, r.root)
		x.writes += runWrites
	}
	return x.Commit(), nil
}

// runWrites is how many writes leave as much to hash as joining one run does.
const runWrites = 4
