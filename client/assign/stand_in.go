package assign

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// A row that partly overlaps a record cannot be created until that is deleted, and a hold or an outage may
// begin in between. So the numbers that the row takes over first get stand-ins: records with the row's fields,
// which are deleted once the row is saved. No record or row has an edge within a stand-in, so it nests with them all.

// A standIn covers some of a row's numbers while the row waits for deletions.
type standIn struct {
	name entry.Name
	row  Step
}

// crossingRows returns those of the steps that create a row which partly overlaps another record as it is now.
func crossingRows(steps []Step, runs []state.Record) map[*entry.RecordOp]Step {
	type extent struct {
		state.Record
		row Step // zero for a run
	}
	var all, around []extent
	for _, run := range runs {
		all = append(all, extent{Record: run})
	}
	for _, step := range steps {
		if step.createsRow() {
			all = append(all, extent{state.Record{Name: step.Op.Name, Range: step.Op.Addresses}, step})
		}
	}
	slices.SortFunc(all, func(a, b extent) int { return a.Range.Compare(b.Range) })
	crossing := map[*entry.RecordOp]Step{}
	for _, next := range all {
		around = slices.DeleteFunc(around, func(outer extent) bool { return !outer.Range.Overlaps(next.Range) })
		for _, outer := range around {
			if !outer.Range.Contains(next.Range) {
				crossing[outer.row.Op], crossing[next.row.Op] = outer.row, next.row
			}
		}
		around = append(around, next)
	}
	delete(crossing, nil)
	return crossing
}

// findStandIns returns those for the numbers that are pruned, and whose most specific row is one of p.crossing.
func (p *Plan) findStandIns(rows []Row, runs []state.Record, sent unsettled) (standIns []standIn) {
	if len(p.crossing) == 0 {
		return nil
	}
	waiting := map[entry.Name]Step{}
	for op, step := range p.crossing {
		waiting[op.Name] = step
	}
	var pruned spans.Map[bool]
	var edged []number.Range
	for _, step := range p.Steps[:p.pruning] {
		pruned.Set(step.Op.Addresses, true)
		edged = append(edged, step.Op.Addresses)
	}
	for name := range sent { // it may yet be created
		edged = append(edged, name.Range)
	}
	var covers []standIn // with no row where the record is there, or comes before the deletions
	for _, row := range rows {
		covers, edged = append(covers, standIn{row.name(), waiting[row.name()]}), append(edged, row.Range)
	}
	for _, run := range runs {
		if _, isRestored := waiting[run.Name]; isRestored {
			covers = append(covers, standIn{name: assignment(run.Range)})
		}
		edged = append(edged, run.Range)
	}
	slices.SortStableFunc(covers, func(a, b standIn) int { return a.name.Range.Compare(b.name.Range) })
	var innermost spans.Map[Step]
	for _, cover := range covers {
		innermost.Set(cover.name.Range, cover.row)
	}
	for _, part := range betweenEdges(edged) {
		for row := range innermost.Overlapping(part) {
			for range pruned.Overlapping(part) {
				if row.Value.Op != nil {
					standIns = append(standIns, standIn{assignment(part), row.Value})
				}
			}
		}
	}
	return standIns
}

// betweenEdges cuts the numbers of some ranges at every edge that one of them has.
func betweenEdges(ranges []number.Range) (parts []number.Range) {
	var starts []number.Range
	for _, r := range ranges {
		starts = append(starts, number.Single(r.Family, r.First), number.Single(r.Family, r.Last.Add(number.From64(1))))
	}
	slices.SortFunc(starts, number.Range.Compare)
	starts = slices.Compact(starts)
	for _, rest := range number.Union(ranges...) {
		at, _ := slices.BinarySearchFunc(starts, number.Single(rest.Family, rest.First), number.Range.Compare)
		for at++; at < len(starts) && rest.Contains(starts[at]); at++ {
			next := starts[at].First
			parts = append(parts, number.Range{Family: rest.Family, First: rest.First, Last: next.Sub(number.From64(1))})
			rest.First = next
		}
		parts = append(parts, rest)
	}
	return parts
}

// addStandIns plans their creation, and their deletion after their rows. A pruned record with the very numbers serves as one.
func (p *Plan) addStandIns(standIns []standIn) {
	pruned := map[entry.Name]Step{}
	for _, step := range p.Steps[:p.pruning] {
		if step.Op.Addresses == step.Op.Name.Range {
			pruned[step.Op.Name] = step
		}
	}
	var removals []Step
	for _, s := range standIns {
		needs := []*entry.RecordOp{s.row.Op}
		removal, exists := pruned[s.name]
		if !exists {
			creation := p.step(s.row.Line, entry.CodeCreateRecord, s.name, s.name.Range, s.row.Op.Fields.Map())
			removal = p.step(s.row.Line, entry.CodeDeleteRecord, s.name, s.name.Range, nil)
			creation.StandIn, removal.StandIn = true, true
			p.Steps, needs, p.standsFor[creation.Op] = append(p.Steps, creation), append(needs, creation.Op), s.row.Op
		}
		removals, p.special[removal.Op], p.standsFor[removal.Op] = append(removals, removal), special{needs: needs}, s.row.Op
	}
	first := slices.DeleteFunc(slices.Clone(p.Steps[:p.pruning]), func(step Step) bool { return p.standsFor[step.Op] != nil })
	p.Steps, p.pruning = slices.Concat(first, p.Steps[p.pruning:], removals), len(first)
}
