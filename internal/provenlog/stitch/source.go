// Package stitch rebuilds a Merkle log from copies that cannot be trusted.
//
// The only thing taken on faith is a tree's size and root. Everything a copy
// holds, entries and stored hashes alike, is a guess at part of that tree. A
// guess is accepted when it hashes, with its sibling, into a parent that is
// already proven, so a single true copy outweighs any number of false ones, and
// copies that are each wrong somewhere else still add up to the truth.
//
// A [Pool] holds the copies. [Pool.Prove] finds the hashes behind a root and
// returns a [Tree], which gives proofs, compares a copy with the truth
// ([Tree.Departure]) and reads verified entries a chunk at a time ([Reader]).
package stitch

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"

	"meridian.example/cadastre/internal/crypto/merkle"
)

// The log is read in chunks, each a complete subtree except for the last.
const (
	ChunkLevel = 16
	ChunkSize  = 1 << ChunkLevel
)

// Hash is an RFC 6962 hash. The zero value stands for "unknown".
type Hash = merkle.Hash

// A Source is one untrusted copy of the log, or of any part of it.
// Its methods may be called concurrently.
type Source interface {
	Name() string
	// Size is the number of entries that the source claims to cover.
	Size() uint64
	// Hash returns the hash that the source stores for a complete subtree, if it
	// stores one. It does not read entries.
	Hash(level int, index uint64) (Hash, bool)
	// NewReader returns a function for use by one goroutine.
	NewReader() ReadFunc
}

// A farHasher is a Source on a clean machine, which can hash the first count entries of a chunk there.
type farHasher interface {
	HashThere(chunk uint64, count int) (Hash, bool)
}

// A checksummed Source can tell damage to entries for which it stores no hash.
type checksummed interface {
	KnowsDamaged(index uint64) bool
}

// A ReadFunc returns up to n entries from first on, all within one chunk, with
// nil for each that is missing or unreadable. The bytes are a private copy,
// valid until the next call, so that what was hashed is what gets used.
// If unread is set, the source may well hold those that are nil.
type ReadFunc func(first uint64, n int) (entries [][]byte, unread bool)

// An Outcome is what one read shows of a source.
type Outcome int

// The outcomes. Unread says nothing of what the source holds.
const (
	Unread Outcome = iota
	Different
	True
)

// A Span is the entries from First up to, but not including, End.
type Span struct {
	First uint64 `json:"first"`
	End   uint64 `json:"end"`
}

// Len is the number of entries in the span.
func (s Span) Len() uint64 { return s.End - s.First }

// Contains reports whether all of o lies in s.
func (s Span) Contains(o Span) bool { return s.First <= o.First && o.End <= s.End }

// Overlaps reports whether s and o share an entry.
func (s Span) Overlaps(o Span) bool { return s.First < o.End && o.First < s.End }

func (s Span) String() string {
	if s.Len() == 1 {
		return fmt.Sprintf("entry %d", s.First)
	}
	return fmt.Sprintf("entries %d to %d", s.First, s.End-1)
}

// children splits a tree node of two or more entries as RFC 6962 does.
func (s Span) children() (left, right Span) {
	middle := s.First + 1<<(bits.Len64(s.Len()-1)-1)
	return Span{s.First, middle}, Span{middle, s.End}
}

// complete reports whether a tree node is a complete subtree, and which.
func (s Span) complete() (level int, index uint64, ok bool) {
	level = bits.TrailingZeros64(s.Len())
	return level, s.First >> level, s.Len() == 1<<level
}

// Join sorts spans and merges those that touch or overlap.
func Join(spans []Span) []Span {
	var out []Span
	for _, s := range slices.SortedFunc(slices.Values(spans), func(a, b Span) int { return cmp.Compare(a.First, b.First) }) {
		if n := len(out); n > 0 && s.First <= out[n-1].End {
			out[n-1].End = max(out[n-1].End, s.End)
		} else {
			out = append(out, s)
		}
	}
	return out
}

// stored asks a source for its stored hash of a tree node.
func stored(src Source, s Span) Hash {
	if level, index, ok := s.complete(); ok {
		if h, ok := src.Hash(level, index); ok {
			return h
		}
	}
	return Hash{}
}

// parent is the hash of a node, unknown if either child is.
func parent(left, right Hash) Hash {
	if left == (Hash{}) || right == (Hash{}) {
		return Hash{}
	}
	return merkle.Node(left, right)
}

var emptyRoot = new(merkle.Edge).Root()

// SpanOf returns the entries of a complete subtree.
func SpanOf(s merkle.Subtree) Span { return Span{s.First(), s.End()} }
