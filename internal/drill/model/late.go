package model

import "slices"

// noteRecordOrder remembers a record order that took effect, and whether it is a late order.
func (s *State) noteRecordOrder(a Act) {
	written, further, _ := a.subjects(5)
	isRival := func(h Hash) bool { return slices.Contains(written, h) || slices.Contains(further, h) }
	undoes := func(other Act) bool {
		if other.Holder == a.Holder || other.Name != a.Name || a.Stamp.exceeds(other.Stamp) {
			return false
		}
		wrote, _, noted := other.subjects(5)
		return len(s.Atoms.In(a.Numbers).In(other.Numbers)) > 0 && Count(slices.Concat(wrote, noted), isRival) > 0
	}
	// The lists are clipped since a trial shares them.
	if slices.ContainsFunc(s.recordOrders, undoes) {
		s.LateOrders = append(slices.Clip(s.LateOrders), a.At)
	}
	s.recordOrders = append(slices.Clip(s.recordOrders), a)
}
