package merkle

import (
	"errors"
	"fmt"
	"math/bits"
)

// ErrBeyond reports a node or entry past the end of the tree.
var ErrBeyond = errors.New("lies beyond the end of the log")

// A Tree supplies the hashes of complete subtrees.
type Tree interface {
	Hash(level int, n uint64) (Hash, error)
}

// Root returns the tree hash of the first size entries.
func Root(t Tree, size uint64) (Hash, error) {
	e, err := EdgeOf(t, 0, size)
	return e.Root(), err
}

// EdgeOf returns the right edge of the tree over the entries [first, end).
// First must be a multiple of their count rounded up to a power of two.
func EdgeOf(t Tree, first, end uint64) (Edge, error) {
	var e Edge
	for at := first; at < end; at = first + e.size {
		level := bits.Len64(end-at) - 1
		h, err := t.Hash(level, at>>level)
		if err != nil {
			return Edge{}, err
		}
		e.AppendSubtree(level, h)
	}
	return e, nil
}

// Skip extends the edge to a size by the fewest of t's nodes. They are only t's word, until a root bears them out.
func (e *Edge) Skip(t Tree, size uint64) error {
	for e.size < size {
		level := min(bits.TrailingZeros64(e.size), bits.Len64(size-e.size)-1)
		h, err := t.Hash(level, e.size>>level)
		if err != nil {
			return err
		}
		e.AppendSubtree(level, h)
	}
	return nil
}

// ProveInclusion returns the RFC 6962 audit path of an entry in a tree of that size.
func ProveInclusion(t Tree, index, size uint64) ([]Hash, error) {
	return ProveSubtree(t, index, index+1, size)
}

// ProveConsistency returns the RFC 6962 consistency proof between two sizes.
// It is empty if old is zero.
func ProveConsistency(t Tree, old, size uint64) ([]Hash, error) {
	if old == 0 {
		return nil, nil
	}
	return ProveSubtree(t, 0, old, size)
}

type span struct{ first, end uint64 }

// path descends from the root to the largest node that ends where the subtree
// [first, end) ends and lies within it. It returns that node, and the siblings
// passed on the way, from the top down.
func path(first, end, size uint64, siblings []span) (span, []span, error) {
	if first >= end || end > size || size > 1<<62 || first&(1<<bits.Len64(end-first-1)-1) != 0 {
		return span{}, nil, fmt.Errorf("[%d, %d) is not a subtree of a tree of size %d", first, end, size)
	}
	at := span{0, size}
	for at.first < first || at.end != end {
		mid := at.first + 1<<(bits.Len64(at.end-at.first-1)-1)
		if end <= mid {
			siblings = append(siblings, span{mid, at.end})
			at.end = mid
		} else {
			siblings = append(siblings, span{at.first, mid})
			at.first = mid
		}
	}
	return at, siblings, nil
}

// ProveSubtree returns the subtree consistency proof of c2sp.org/tlog-mirror
// for the entries [first, end). Inclusion and consistency are special cases.
func ProveSubtree(t Tree, first, end, size uint64) ([]Hash, error) {
	bottom, spans, err := path(first, end, size, make([]span, 0, 64))
	if err != nil {
		return nil, err
	}
	if bottom.first != first { // else the verifier has this node already
		spans = append(spans, bottom)
	}
	proof := make([]Hash, len(spans))
	for i, s := range spans {
		e, err := EdgeOf(t, s.first, s.end)
		if err != nil {
			return nil, err
		}
		proof[len(spans)-1-i] = e.Root()
	}
	return proof, nil
}

// CheckSubtree verifies that the entries [first, end) of the tree with that
// size and root have the hash sub.
func CheckSubtree(proof []Hash, first, end uint64, sub Hash, size uint64, root Hash) error {
	bottom, siblings, err := path(first, end, size, make([]span, 0, 64))
	if err != nil {
		return err
	}
	inner := sub
	if bottom.first != first && len(proof) > 0 {
		inner, proof = proof[0], proof[1:]
	}
	if len(proof) == len(siblings) {
		outer := inner
		for i, h := range proof {
			s := siblings[len(siblings)-1-i]
			if s.first >= end {
				outer = Node(outer, h)
				continue
			}
			outer = Node(h, outer)
			if s.first >= first {
				inner = Node(h, inner)
			}
		}
		if inner == sub && outer == root {
			return nil
		}
	}
	return fmt.Errorf("the proof does not place entries [%d, %d) in the tree of size %d", first, end, size)
}

// CommonPrefix returns how many of their first limit entries two trees are
// known to share. It reads one node of each level.
func CommonPrefix(a, b Tree, limit uint64) (uint64, error) {
	var size uint64
	for level := bits.Len64(limit) - 1; level >= 0; level-- {
		if size+1<<level > limit {
			continue
		}
		ours, errA := a.Hash(level, size>>level)
		theirs, errB := b.Hash(level, size>>level)
		if err := errors.Join(errA, errB); errors.Is(err, ErrHole) {
			break
		} else if err != nil {
			return 0, err
		}
		if ours == theirs {
			size += 1 << level
		}
	}
	return size, nil
}
