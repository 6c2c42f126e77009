package model

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"slices"
)

// A Number is big-endian.
type Number [16]byte

func (n Number) big() *big.Int        { return new(big.Int).SetBytes(n[:]) }
func (n Number) compare(m Number) int { return bytes.Compare(n[:], m[:]) }

func (n Number) Plus(d int64) (m Number) {
	sum := n.big()
	sum.Add(sum, big.NewInt(d)).FillBytes(m[:])
	return m
}

// A Range is the numbers from First to Last in one family.
type Range struct {
	Family      byte
	First, Last Number
}

var Widths = map[byte]int{1: 4, 4: 4, 6: 16}

func Everything(family byte) Range {
	r := Range{Family: family}
	copy(r.Last[16-Widths[family]:], bytes.Repeat([]byte{0xff}, 16))
	return r
}

func (r Range) String() string {
	return fmt.Sprintf("%d:%x-%x", r.Family, r.First.big(), r.Last.big())
}

func (r Range) append(b []byte) []byte {
	pad := 16 - Widths[r.Family]
	return slices.Concat(b, []byte{r.Family}, r.First[pad:], r.Last[pad:])
}

func (r Range) Contains(s Range) bool {
	return r.Family == s.Family && r.First.compare(s.First) <= 0 && s.Last.compare(r.Last) <= 0
}

func (r Range) precedes(s Range) bool {
	return r.Family == s.Family && r.Last.compare(s.First) < 0 && r.Last.Plus(1) == s.First
}

// smaller orders ranges of one family by size, and then the lowest first.
func smaller(a, b Range) int {
	size := func(r Range) *big.Int { return new(big.Int).Sub(r.Last.big(), r.First.big()) }
	return cmp.Or(size(a).Cmp(size(b)), a.First.compare(b.First))
}

// Atoms are the number spaces, in order, cut at both ends of every range in a
// log. No entry tells two numbers of one atom apart, so judging each atom is
// judging each number, and a range may still be all of IPv6.
type Atoms []Range

func Cut(ranges []Range) (atoms Atoms) {
	for _, family := range []byte{1, 4, 6} {
		all := Everything(family)
		starts := map[Number]bool{all.First: true}
		for _, r := range ranges {
			if r.Family == family {
				starts[r.First] = true
				if r.Last != all.Last {
					starts[r.Last.Plus(1)] = true
				}
			}
		}
		for i, first := range slices.SortedFunc(maps.Keys(starts), Number.compare) {
			if i > 0 {
				atoms[len(atoms)-1].Last = first.Plus(-1)
			}
			atoms = append(atoms, Range{family, first, all.Last})
		}
	}
	return atoms
}

func (atoms Atoms) In(ranges ...Range) (found Atoms) {
	for _, a := range atoms {
		if slices.ContainsFunc(ranges, func(r Range) bool { return r.Contains(a) }) {
			found = append(found, a)
		}
	}
	return found
}

// Runs joins neighbours.
func (atoms Atoms) Runs() (runs []Range) {
	for _, a := range atoms {
		if last := len(runs) - 1; last >= 0 && runs[last].precedes(a) {
			runs[last].Last = a.Last
		} else {
			runs = append(runs, a)
		}
	}
	return runs
}

// Covering lists the records that are live at an atom, the most specific first.
func (s *State) Covering(atom Range) []Name {
	run := map[Name]Range{}
	for p, c := range s.Cells {
		if p.Atom != atom || !c.Live {
			continue
		}
		live := slices.DeleteFunc(s.Atoms.In(p.Name.Range), func(a Range) bool { return !s.Cells[Place{p.Name, a}].Live })
		for _, r := range live.Runs() {
			if r.Contains(atom) {
				run[p.Name] = r
			}
		}
	}
	rank := map[bool]int{true: 0, false: 1}
	return slices.SortedFunc(maps.Keys(run), func(a, b Name) int {
		return cmp.Or(smaller(run[a], run[b]), rank[a.Assignment]-rank[b.Assignment], smaller(a.Range, b.Range))
	})
}
