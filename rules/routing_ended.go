package rules

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
)

// RoutingEnded returns the prefixes that reach beyond op's own numbers, and whose routes or reverse
// domain op would end. Those count only while their record has them at every number of its name.
func RoutingEnded(r Reader, op entry.Op) (ended []number.Range) {
	switch op := op.(type) {
	case *entry.Transfer:
		for name, rec := range recordsAtEnds(r, op.Range) {
			if !op.Range.Contains(name.Range) && isRoutedWhole(name, rec) && !slices.Contains(ended, name.Range) {
				ended = append(ended, name.Range)
			}
		}
	case *entry.RecordOp:
		if op.Addresses == op.Name.Range || IsSetChange(r.Meta(), op) {
			return nil
		}
		if was := r.Record(op.Name); changesRouting(op, was) && isRoutedWhole(op.Name, was) {
			return []number.Range{op.Name.Range}
		}
	}
	return ended
}

func isRoutedWhole(name entry.Name, rec Record) bool {
	if name.Kind != entry.KindHolding {
		return false
	}
	var routed []number.Range
	for p := range rec.Pieces(name) {
		if p.Cell.Live() && p.Cell.Open().Fields.HasRouting() {
			routed = number.Extend(routed, p.Range)
		}
	}
	return len(routed) == 1 && routed[0] == name.Range
}
