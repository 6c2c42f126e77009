package filter

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
)

// A Sieve picks out of the log every entry that one of some filters could take, and few
// others. It checks no signature, so it is cheap, and may be shown entries that are not yet proven.
// It is good up to the next recovery, which can give a filter more numbers.
type Sieve struct {
	holders map[entry.HolderID]bool
	numbers Numbers
}

// NewSieve returns the sieve of the filters as they are now.
func NewSieve(filters ...*Filter) Sieve {
	s := Sieve{holders: map[entry.HolderID]bool{}}
	for _, f := range filters {
		s.holders[f.Holder] = true
		s.numbers = append(s.numbers, f.Watched()...)
	}
	s.numbers = number.Union(s.numbers...)
	return s
}

// Clone returns a sieve with a future of its own.
func (s Sieve) Clone() Sieve { return Sieve{s.holders, slices.Clone(s.numbers)} }

// Numbers returns those at which it now keeps any change.
func (s Sieve) Numbers() Numbers { return s.numbers }

// About is what an entry is about.
type About struct {
	// numbers has no family if the entry has none.
	numbers number.Range
	named   bool
	// widens are the numbers that it gives a filter.
	widens []number.Range
}

// A Describer does the costly half of a sieve's work, which needs no order. It is for one goroutine.
type Describer struct {
	holders map[entry.HolderID]bool
	decoder entry.Decoder
	change  entry.Change
}

// Describer returns a new one.
func (s *Sieve) Describer() *Describer { return &Describer{holders: s.holders} }

// Describe says what an entry is about.
func (d *Describer) Describe(logged []byte) (a About) {
	wanted := func(id entry.HolderID) bool { return d.holders[id] }
	switch entry.TypeOf(logged) {
	case entry.TypeImport:
		held, given, demand := imported(logged, wanted)
		a.widens, a.named = held, len(held)+len(given) > 0 || demand > 1
	case entry.TypeChange:
		if _, err := d.decoder.Decode(logged, &d.change); err != nil {
			return a
		}
		var moves bool
		a.numbers, moves = moved(d.change.Op)
		if a.named = slices.ContainsFunc(d.change.Parties(), wanted); a.named && moves {
			a.widens = []number.Range{a.numbers}
		}
	}
	return a
}

// Keeps reports whether the next entry is wanted.
func (s *Sieve) Keeps(a *About) bool {
	for _, r := range a.widens {
		s.numbers.Add(r)
	}
	return a.named || a.numbers.Family != 0 && s.numbers.Meets(a.numbers)
}
