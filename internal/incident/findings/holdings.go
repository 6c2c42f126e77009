package findings

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// addHeld notes what the parties to fallen transfers hold of those numbers in the end. The verdicts
// alone do not tell: another transfer may have moved them all the same, or the seller never had them.
func (f *Findings) addHeld(s *state.State) {
	parties := map[entry.HolderID]bool{}
	var numbers []number.Range
	for i := range f.Quarantine {
		if c := &f.Quarantine[i]; c.Op == entry.CodeTransfer.String() {
			numbers = append(numbers, *c.Range)
			for _, id := range c.Parties {
				parties[id] = true
			}
		}
	}
	if len(numbers) == 0 {
		return
	}
	f.Held = map[entry.HolderID][]number.Range{}
	for _, r := range number.Union(numbers...) {
		for h := range s.EachHolding(r) {
			if part, ok := h.Range.Intersect(r); ok && parties[h.Holder] {
				f.Held[h.Holder] = number.Extend(f.Held[h.Holder], part)
			}
		}
	}
}
