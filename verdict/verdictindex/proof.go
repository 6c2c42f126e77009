package verdictindex

import (
	"encoding/binary"
	"errors"

	"meridian.example/cadastre/entry"
)

// A proof is the number of rows, and then the nodes of a walk from the top, left first.
// Each starts with one of these bytes.
const (
	// closed is followed by the node's bounds and digest.
	closed = 0
	// opened is followed by a leaf's rows, or by the two children.
	opened = 1
)

// Prove returns what Verify needs.
func (x *Index) Prove(q Query) []byte {
	proof := binary.BigEndian.AppendUint64(nil, x.rows)
	s := search{Query: q}
	var walk func(first, n uint64)
	walk = func(first, n uint64) {
		if top := x.node(first, n); !s.mustOpen(&top) {
			proof = top.append(append(proof, closed))
			return
		}
		proof = append(proof, opened)
		if n > 1 {
			walk(first, split(n))
			walk(first+split(n), n-split(n))
			return
		}
		rows := x.leaves.At(int(first)).Record
		proof = append(proof, rows...)
		s.take(rows)
	}
	if x.rows > 0 {
		walk(0, leavesOf(x.rows))
	}
	return proof
}

// ErrUnproven means that a proof is malformed, is of another index, or hides a match.
var ErrUnproven = errors.New("the list of verdicts is not proven complete against the recovery's record")

// Verify returns the indexes of the first q.Limit matches in the index with this root, and whether there are more.
func Verify(root entry.Hash, q Query, proof []byte) (entries []uint64, more bool, err error) {
	v := verifier{search: search{Query: q}, rest: proof}
	v.rows = binary.BigEndian.Uint64(v.next(8))
	var top node
	if v.rows > 0 {
		top = v.walk(0, leavesOf(v.rows))
	}
	if v.failed || len(v.rest) > 0 || rootOf(v.rows, top) != root {
		return nil, false, ErrUnproven
	}
	return v.found[:min(len(v.found), q.Limit)], len(v.found) > q.Limit, nil
}

type verifier struct {
	search
	rows   uint64
	rest   []byte
	failed bool
}

// next returns zeros after the proof's end. Those read as closed nodes, so the walk ends.
func (v *verifier) next(n int) []byte {
	if len(v.rest) < n {
		v.failed, v.rest = true, nil
		return make([]byte, n)
	}
	b := v.rest[:n]
	v.rest = v.rest[n:]
	return b
}

func (v *verifier) walk(first, n uint64) node {
	switch kind := v.next(1)[0]; {
	case kind != opened:
		// The bounds can be believed if the root holds, since the parent's digest covers them.
		top := node{bounds: row(v.next(rowSize))}
		copy(top.digest[:], v.next(len(top.digest)))
		v.failed = v.failed || kind != closed || v.mustOpen(&top)
		return top
	case n == 1:
		rows := v.next(int(min(leafRows, v.rows-first*leafRows)) * rowSize)
		v.take(rows)
		return leaf(rows)
	default:
		left := v.walk(first, split(n))
		return parent(left, v.walk(first+split(n), n-split(n)))
	}
}
