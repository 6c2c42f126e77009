// Package verdictindex commits to a recovery's verdicts by holder and by range, so that a
// member can be shown its own, with proof that none is left out. docs/spec/certificate.md
// has the format.
//
// Each change that was set aside has a row for every holder that it names, and one for its
// numbers. A row is an interval of keys and the entry's index. The rows are sorted, and hashed
// into a tree in which every node also commits to the lowest key, the highest key and the newest
// entry below it. A proof opens only the nodes that could hold a match. A change to very many
// numbers is one row like any other, and a proof for k matches opens O((k+1) log n) nodes.
package verdictindex

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"sort"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
)

const (
	keySize = 17
	rowSize = 2*keySize + 8
	// leafRows is how many rows are hashed as one leaf, which spares most of the hashing.
	leafRows = 16
	leafSize = leafRows * rowSize

	rootDomain = "cadastre/verdict-index/v1\n"
)

// A key is a number's family and its 128 bits, or else a zero byte and the first half of a holder's
// id. Two holders that shared that half would only be shown each other's rows.
type key [keySize]byte

// A HolderKey is all that the index knows of a holder. A forgery can name an id with the key of any holder.
type HolderKey [keySize - 1]byte

// KeyOf returns the first half of an id.
func KeyOf(id entry.HolderID) HolderKey { return HolderKey(id[:]) }

func holderKey(id entry.HolderID) (k key) {
	half := KeyOf(id)
	copy(k[1:], half[:])
	return k
}

func numberKey(family number.Family, n number.Number) (k key) {
	k[0] = byte(family)
	binary.BigEndian.PutUint64(k[1:], n.Hi)
	binary.BigEndian.PutUint64(k[9:], n.Lo)
	return k
}

// A row is a first key, a last key and an entry's index. The bounds of many rows have the same form.
type row [rowSize]byte

func newRow(first, last key, index uint64) (r row) {
	copy(r[:], first[:])
	copy(r[keySize:], last[:])
	binary.BigEndian.PutUint64(r[2*keySize:], index)
	return r
}

func rangeRow(r number.Range, index uint64) row {
	return newRow(numberKey(r.Family, r.First), numberKey(r.Family, r.Last), index)
}

func (r *row) first() []byte { return r[:keySize] }
func (r *row) last() []byte  { return r[keySize : 2*keySize] }
func (r *row) index() uint64 { return binary.BigEndian.Uint64(r[2*keySize:]) }

// widen makes r the bounds of itself and of a row that sorts after it.
func (r *row) widen(later *row) {
	if bytes.Compare(later.last(), r.last()) > 0 {
		copy(r.last(), later.last())
	}
	binary.BigEndian.PutUint64(r[2*keySize:], max(r.index(), later.index()))
}

// A node is what a parent commits to.
type node struct {
	bounds row
	digest [sha256.Size]byte
}

const nodeSize = rowSize + sha256.Size

func (n *node) append(b []byte) []byte { return append(append(b, n.bounds[:]...), n.digest[:]...) }

func leaf(rows []byte) node {
	var b [1 + leafSize]byte
	n := node{bounds: row(rows), digest: sha256.Sum256(append(b[:1], rows...))}
	for rows = rows[rowSize:]; len(rows) > 0; rows = rows[rowSize:] {
		n.bounds.widen((*row)(rows))
	}
	return n
}

func parent(left, right node) node {
	b := [1 + 2*nodeSize]byte{1}
	left.digest = sha256.Sum256(right.append(left.append(b[:1])))
	left.bounds.widen(&right.bounds)
	return left
}

// split is how many of n leaves go to the left, as in RFC 6962.
func split(n uint64) uint64 { return 1 << (bits.Len64(n-1) - 1) }

func leavesOf(rows uint64) uint64 { return rows/leafRows + min(rows%leafRows, 1) }

func rootOf(rows uint64, top node) entry.Hash {
	return entry.Sum(rootDomain, top.append(binary.BigEndian.AppendUint64(nil, rows)))
}

// A Query asks for the changes that name a holder, or for those that touch some numbers.
type Query struct {
	// From is the first entry of interest, and Limit the most that are wanted.
	From  uint64
	Limit int
	// intervals are sorted and disjoint.
	intervals []row
}

// ByHolder matches the changes that name a holder, or another id with its HolderKey, in order of index.
func ByHolder(id entry.HolderID, from uint64, limit int) Query {
	return Query{from, limit, []row{newRow(holderKey(id), holderKey(id), 0)}}
}

// ByNumbers matches the changes that touch any of the numbers, in order of their first number.
func ByNumbers(ranges []number.Range, from uint64, limit int) Query {
	q := Query{From: from, Limit: limit}
	for _, r := range number.Union(append([]number.Range(nil), ranges...)...) {
		q.intervals = append(q.intervals, rangeRow(r, 0))
	}
	return q
}

// matches reports whether a row is wanted or, given bounds, whether a row within them could be.
func (q *Query) matches(r *row) bool {
	i := sort.Search(len(q.intervals), func(i int) bool { return bytes.Compare(q.intervals[i].last(), r.first()) >= 0 })
	return r.index() >= q.From && i < len(q.intervals) && bytes.Compare(q.intervals[i].first(), r.last()) <= 0
}

// A search collects the matches of a walk from left to right. It goes one past the limit, which shows that there are more.
type search struct {
	Query
	found []uint64
}

// mustOpen is the one rule by which a proof is both made and checked.
func (s *search) mustOpen(n *node) bool { return len(s.found) <= s.Limit && s.matches(&n.bounds) }

func (s *search) take(rows []byte) {
	for ; len(rows) > 0 && len(s.found) <= s.Limit; rows = rows[rowSize:] {
		if r := (*row)(rows); s.matches(r) {
			s.found = append(s.found, r.index())
		}
	}
}
