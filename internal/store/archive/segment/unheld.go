package segment

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"

	"meridian.example/cadastre/internal/crypto/merkle"
)

// MaxHeld is about the most bytes of one chunk's entries that are kept in memory together.
// It is twice the largest chunk of an import, and ten of changes. An intruder can make a chunk 4 GiB.
const MaxHeld = 128 << 20

// Unheld stands for entries of one chunk that are too large to keep in memory. It goes with
// a list of the chunk's entries in which those are nil. It has their hashes, and reads
// them again a block at a time. A nil Unheld stands for none, so the list is then complete.
type Unheld struct {
	// Leaves has the leaf hash of each entry from index First on, or zero for one that it does not stand for.
	First  uint64
	Leaves []merkle.Hash
	// Copies yields what one copy after another has for count entries. That may be false, or too few.
	Copies func(first uint64, count int) iter.Seq[[][]byte]
}

// A ReadFunc reads entries as a log's source does.
type ReadFunc func(first uint64, count int, buf *Buffer) ([][]byte, error)

// Hold reads count entries of one chunk. If they take over limit bytes, it keeps none,
// and returns an Unheld for them. The error is the first that read gave.
func Hold(read ReadFunc, first uint64, count, limit int) (entries [][]byte, _ *Unheld, fault error) {
	buf := &Buffer{Limit: limit}
	entries, err := read(first, count, buf)
	if !buf.Full() && !errors.Is(err, ErrLimit) {
		return entries, nil, err
	}
	buf.Limit = 0
	u := &Unheld{First: first, Leaves: make([]merkle.Hash, count)}
	for at := 0; at < count; at += BlockSize {
		block, err := read(first+uint64(at), min(BlockSize, count-at), buf)
		if fault == nil {
			fault = err
		}
		for i, e := range block {
			if e != nil {
				u.Leaves[at+i] = merkle.Leaf(e)
			}
		}
	}
	u.Copies = func(first uint64, count int) iter.Seq[[][]byte] {
		return func(yield func([][]byte) bool) {
			block, _ := read(first, count, new(Buffer)) // The hashes decide.
			yield(block)
		}
	}
	return make([][]byte, count), u, fault
}

// Leaf returns the hash of the entry at an index, and whether u stands for it.
func (u *Unheld) Leaf(index uint64) (merkle.Hash, bool) {
	if u == nil || index < u.First || index-u.First >= uint64(len(u.Leaves)) {
		return merkle.Hash{}, false
	}
	h := u.Leaves[index-u.First]
	return h, h != merkle.Hash{}
}

// LeavesOf returns the leaf hashes of entries, which start at index first.
func (u *Unheld) LeavesOf(entries [][]byte, first uint64) []merkle.Hash {
	leaves := make([]merkle.Hash, len(entries))
	for i, e := range entries {
		h, unheld := u.Leaf(first + uint64(i))
		if !unheld {
			h = merkle.Leaf(e)
		}
		leaves[i] = h
	}
	return leaves
}

// RootOf is [merkle.RootOf] for entries that go with u.
func (u *Unheld) RootOf(entries [][]byte, first uint64, holes merkle.Holes) merkle.Hash {
	if u == nil {
		return merkle.RootOf(entries, first, holes)
	}
	nodes := merkle.NewPyramid(0, first, u.LeavesOf(entries, first), holes)
	edge, _ := merkle.EdgeOf(nodes, first, first+uint64(len(entries))) // The pyramid has every node.
	return edge.Root()
}

// Fill returns entries, which start at index first, with those that u stands for read in.
// They are the very bytes that were hashed, so a copy may change at any moment.
func (u *Unheld) Fill(entries [][]byte, first uint64) ([][]byte, error) {
	var lacking []int
	for i := 0; u != nil && i < len(entries); i++ {
		if _, unheld := u.Leaf(first + uint64(i)); unheld {
			lacking = append(lacking, i)
		}
	}
	if len(lacking) == 0 {
		return entries, nil
	}
	filled, count, pieced := slices.Clone(entries), lacking[len(lacking)-1]+1, false
	for theirs := range u.Copies(first, count) {
		before := len(lacking)
		lacking = slices.DeleteFunc(lacking, func(i int) bool {
			want, _ := u.Leaf(first + uint64(i))
			if i >= len(theirs) || theirs[i] == nil || merkle.Leaf(theirs[i]) != want {
				return false
			}
			filled[i] = theirs[i]
			if pieced { // or each copy's whole block would stay in memory
				filled[i] = bytes.Clone(theirs[i])
			}
			return true
		})
		if len(lacking) == 0 {
			return filled, nil
		}
		pieced = pieced || len(lacking) < before
	}
	return nil, fmt.Errorf("entry %d was read a moment ago, and no copy gives it now: restore the copies and try again", first+uint64(lacking[0]))
}

// Each shows visit all of entries, which start at index first, a multiple of BlockSize.
// It shows them at once if u is nil, and otherwise block by block.
func (u *Unheld) Each(entries [][]byte, first uint64, visit func(first uint64, entries [][]byte) error) error {
	if u == nil {
		return visit(first, entries)
	}
	for block := range slices.Chunk(entries, BlockSize) {
		filled, err := u.Fill(block, first)
		if err != nil {
			return err
		}
		if err := visit(first, filled); err != nil {
			return err
		}
		first += BlockSize
	}
	return nil
}
