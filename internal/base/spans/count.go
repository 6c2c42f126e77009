package spans

import "meridian.example/cadastre/number"

// Exceeds reports whether more than most spans overlap r. It visits no more than that.
func (m *Map[V]) Exceeds(r number.Range, most int) bool {
	for range m.Overlapping(r) {
		most--
		if most < 0 {
			return true
		}
	}
	return false
}
