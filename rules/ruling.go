package rules

import (
	"fmt"
	"math"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
)

// Reach is the lowest index that r can affect.
func (r Ruling) Reach() uint64 {
	reach := uint64(math.MaxUint64)
	for _, theft := range r.Stolen {
		reach = min(reach, theft.From)
	}
	for _, void := range r.Void {
		reach = min(reach, void.Index)
	}
	if r.VoidIrregular != nil {
		reach = min(reach, r.VoidIrregular.First)
	}
	return reach
}

// Contains reports whether the entry at index is in s. A nil Stretch is empty.
func (s *Stretch) Contains(index uint64) bool {
	if s == nil || index < s.First || index >= s.End {
		return false
	}
	_, excepted := slices.BinarySearch(s.Except, index)
	return !excepted
}

// Check refuses a stretch that does not lie within a log of size entries, or has
// another spelling.
func (s *Stretch) Check(size uint64) error {
	if s.First >= s.End || s.End > size {
		return fmt.Errorf("the entries from %d up to %d are none, or are not among the head's %d", s.First, s.End, size)
	}
	next := s.First
	for _, index := range s.Except {
		if index < next || index >= s.End {
			return fmt.Errorf("the exception %d is repeated, out of order, or not among the entries from %d up to %d", index, s.First, s.End)
		}
		next = index + 1
	}
	return nil
}

// Rulings is every ruling so far, indexed for replay.
type Rulings struct {
	reach  uint64
	stolen map[sig.PublicKey][]Theft
	void   map[entry.ID]uint64
}

// NewRulings accumulates the rulings of epochs.
func NewRulings(epochs []Epoch) *Rulings {
	all := &Rulings{math.MaxUint64, map[sig.PublicKey][]Theft{}, map[entry.ID]uint64{}}
	for _, e := range epochs {
		all.reach = min(all.reach, e.Ruling.Reach())
		for _, theft := range e.Ruling.Stolen {
			theft.Except = slices.Sorted(slices.Values(theft.Except))
			all.stolen[theft.Key] = append(all.stolen[theft.Key], theft)
		}
		for _, void := range e.Ruling.Void {
			if from, ok := all.void[void.ID]; !ok || void.Index < from {
				all.void[void.ID] = void.Index
			}
		}
	}
	return all
}

// Reaches reports whether Discount can alter the change at index.
func (all *Rulings) Reaches(index uint64) bool { return index >= all.reach }

// MayVoid reports whether Discount reads the ID of the change at index.
func (all *Rulings) MayVoid(index uint64) bool { return all.Reaches(index) && len(all.void) > 0 }

// Voids reports whether a ruling names the change with this ID, at any index.
func (all *Rulings) Voids(id entry.ID) bool {
	_, named := all.void[id]
	return named
}

// Discounts reports whether a ruling names key as stolen, from any index.
func (all *Rulings) Discounts(key sig.PublicKey) bool { return len(all.stolen[key]) > 0 }

// Discount marks a as voided, or gives it new Signers without the stolen keys.
func (all *Rulings) Discount(a *Act) {
	if !all.Reaches(a.Index) {
		return
	}
	if from, ok := all.void[a.ID]; ok && a.Index >= from {
		a.Voided = true
	}
	stolen := func(key sig.PublicKey) bool {
		return slices.ContainsFunc(all.stolen[key], func(theft Theft) bool {
			_, excepted := slices.BinarySearch(theft.Except, a.Index)
			return a.Index >= theft.From && !excepted
		})
	}
	for _, key := range a.Signers {
		if stolen(key) {
			a.Discounted = append(a.Discounted, key)
		}
	}
	if len(a.Discounted) > 0 {
		a.Signers = slices.DeleteFunc(slices.Clone(a.Signers), stolen)
	}
}
