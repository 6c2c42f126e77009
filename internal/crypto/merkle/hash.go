// Package merkle is the arithmetic of an RFC 6962 tree, with no I/O.
//
// A node is named by its level (0 for leaves) and its number n within that
// level, and covers the entries [n<<level, (n+1)<<level). It adds two things
// to golang.org/x/mod/sumdb/tlog: proofs for subtrees, which mirrors need, and
// holes, which are subtrees whose entries are lost but whose hash is known.
package merkle

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"math/bits"
	"slices"
	"sort"

	"golang.org/x/mod/sumdb/tlog"
)

// A Hash is a node of the tree.
type Hash = tlog.Hash

// ErrHole reports a node or entry inside a hole. No copy can supply it.
var ErrHole = errors.New("lies in a range that a recovery gave up")

// LeafPrefix precedes an entry in its hash, and NodePrefix two children in their parent's.
const LeafPrefix, NodePrefix = "\x00", "\x01"

// Leaf returns the hash of an entry.
func Leaf(entry []byte) Hash {
	// One pass over a prefixed copy is cheaper than a streaming hash.
	var buf [384]byte
	if len(entry) < len(buf) {
		return sha256.Sum256(buf[:1+copy(buf[1:], entry)])
	}
	return tlog.RecordHash(entry)
}

// Node returns the parent of two nodes.
func Node(left, right Hash) Hash { return tlog.NodeHash(left, right) }

// A Subtree is a complete subtree and its hash.
type Subtree struct {
	Level int
	N     uint64
	Hash  Hash
}

// First returns the index of the subtree's first entry.
func (s Subtree) First() uint64 { return s.N << s.Level }

// End returns the index after the subtree's last entry.
func (s Subtree) End() uint64 { return (s.N + 1) << s.Level }

// SubtreeOf returns the subtree of the entries [first, end), and whether they
// are exactly one complete subtree.
func SubtreeOf(first, end uint64, hash Hash) (Subtree, bool) {
	level := max(0, bits.Len64(end-first)-1)
	s := Subtree{Level: level, N: first >> level, Hash: hash}
	return s, s.First() == first && s.End() == end
}

// Holes lists disjoint subtrees, in order, whose entries are lost.
type Holes []Subtree

// Outermost sorts subtrees and drops those that lie within another.
func Outermost(lists ...Holes) Holes {
	all := slices.Concat(lists...)
	slices.SortFunc(all, func(a, b Subtree) int {
		return cmp.Or(cmp.Compare(a.First(), b.First()), cmp.Compare(b.Level, a.Level))
	})
	var kept Holes
	for _, h := range all {
		if len(kept) == 0 || h.First() >= kept[len(kept)-1].End() {
			kept = append(kept, h)
		}
	}
	return kept
}

// Valid reports whether h is ordered, disjoint and within a tree of that size.
func (h Holes) Valid(size uint64) bool {
	var end uint64
	for _, s := range h {
		if s.Level < 0 || s.Level > 62 || s.N >= size>>s.Level || s.First() < end {
			return false
		}
		end = s.End()
	}
	return true
}

// Within returns the holes that overlap the entries [first, end).
func (h Holes) Within(first, end uint64) Holes {
	lo := sort.Search(len(h), func(i int) bool { return h[i].End() > first })
	hi := sort.Search(len(h), func(i int) bool { return h[i].First() >= end })
	return h[lo:max(lo, hi)]
}

// Covering returns the hole that holds the entry at index.
func (h Holes) Covering(index uint64) (Subtree, bool) {
	if in := h.Within(index, index+1); len(in) > 0 {
		return in[0], true
	}
	return Subtree{}, false
}

// Clear sets to nil the entries that lie in holes, where no proof checks what a
// copy offers. The entries start at index first.
func (h Holes) Clear(entries [][]byte, first uint64) {
	end := first + uint64(len(entries))
	for _, s := range h.Within(first, end) {
		clear(entries[max(s.First(), first)-first : min(s.End(), end)-first])
	}
}

// Hides reports whether a node lies strictly inside a hole.
func (h Holes) Hides(level int, n uint64) bool {
	s, ok := h.Covering(n << level)
	return ok && s.Level > level
}

// RootOf returns the tree hash of the entries that start at index first, which
// must be a multiple of their count rounded up to a power of two. Entries in
// holes are ignored. The result is zero if a larger hole hides it.
func RootOf(entries [][]byte, first uint64, holes Holes) Hash {
	var e Edge
	return e.rootWith(entries, first, holes)
}

// RootAfter is RootOf for the entries that t has in [first, from), and then these. It reads only hashes of t.
func RootAfter(t Tree, first, from uint64, entries [][]byte, holes Holes) (Hash, error) {
	if hole, lost := holes.Covering(from); lost { // A part of a hole has no hash.
		start := max(first, hole.First())
		entries, from = append(make([][]byte, from-start), entries...), start
	}
	e, err := EdgeOf(t, first, from)
	if err != nil {
		return Hash{}, err
	}
	return e.rootWith(entries, first, holes), nil
}

// rootWith appends entries to e, which begins at index first, and returns its root.
func (e *Edge) rootWith(entries [][]byte, first uint64, holes Holes) Hash {
	had := e.size
	size := had + uint64(len(entries))
	holes = holes.Within(first+had, first+size)
	for e.size < size {
		if len(holes) > 0 && holes[0].First() <= first+e.size {
			if holes[0].First() < first || holes[0].End() > first+size {
				return Hash{}
			}
			e.AppendSubtree(holes[0].Level, holes[0].Hash)
			holes = holes[1:]
			continue
		}
		if rest := entries[e.size-had:]; e.size%runSize == 0 && len(rest) >= runSize &&
			(len(holes) == 0 || holes[0].First() >= first+e.size+runSize) {
			e.AppendSubtree(runLevel, rootOfRun((*[runSize][]byte)(rest)))
			continue
		}
		e.Append(Leaf(entries[e.size-had]))
	}
	return e.Root()
}

// An Edge is the right edge of a tree: enough to extend it and to compute its
// root. The zero Edge is the empty tree, and a copy is independent.
type Edge struct {
	size  uint64
	nodes [64]Hash // nodes[level] is in use when that bit of size is set
}

// Size returns the number of entries.
func (e *Edge) Size() uint64 { return e.size }

// Append adds one leaf hash.
func (e *Edge) Append(leaf Hash) { e.AppendSubtree(0, leaf) }

// AppendSubtree adds 1<<level entries. The size must be a multiple of that.
func (e *Edge) AppendSubtree(level int, h Hash) {
	top := level
	for ; e.size>>top&1 == 1; top++ {
		h = Node(e.nodes[top], h)
	}
	e.nodes[top] = h
	e.size += 1 << level
}

// Root returns the tree hash.
func (e *Edge) Root() Hash {
	if e.size == 0 {
		return sha256.Sum256(nil)
	}
	h := e.nodes[bits.TrailingZeros64(e.size)]
	for rest := e.size & (e.size - 1); rest != 0; rest &= rest - 1 {
		h = Node(e.nodes[bits.TrailingZeros64(rest)], h)
	}
	return h
}

// EdgeHashes returns the hashes of the complete subtrees that make up the first size entries of t, largest first.
func EdgeHashes(t Tree, size uint64) (hashes []Hash, _ error) {
	for _, s := range completeSubtrees(size) {
		h, err := t.Hash(s.Level, s.N)
		if err != nil {
			return nil, err
		}
		hashes = append(hashes, h)
	}
	return hashes, nil
}

// CheckEdge reports whether hashes are the EdgeHashes of the tree with this size and root, and if so returns its edge.
func CheckEdge(hashes []Hash, size uint64, root Hash) (edge Edge, ok bool) {
	subtrees := completeSubtrees(size)
	if len(hashes) != len(subtrees) {
		return Edge{}, false
	}
	for i, s := range subtrees {
		edge.AppendSubtree(s.Level, hashes[i])
	}
	return edge, edge.Root() == root
}

// completeSubtrees returns those of a tree, largest first and without their hashes.
func completeSubtrees(size uint64) (subtrees []Subtree) {
	for first := uint64(0); first < size; {
		level := bits.Len64(size-first) - 1
		subtrees = append(subtrees, Subtree{Level: level, N: first >> level})
		first += 1 << level
	}
	return subtrees
}
