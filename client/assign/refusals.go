package assign

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// Two kinds of row are left to a person. One that crosses a record to be pruned can be created only after
// that deletion, and an outage in between would leave a customer with no record. For one whose
// record has lost a part, only the holder knows whether the file or the registry is out of date.

var errReplacementFailed = &client.RefusedError{Reason: "it was not sent, since a row that replaces it is not saved"}

// refuseLostPart returns the refused creation of a row whose record has a gap.
func (p *Plan) refuseLostPart(row Row, want map[string]string, gaps []number.Range, options Options) Step {
	step := p.step(row.Line, entry.CodeCreateRecord, row.name(), row.Range, p.head.Keeping(want).Map())
	step.Refusal = &client.RefusedError{Reason: fmt.Sprintf("the record has lost %s: list only what is left of it, or make it whole by hand, naming any other field that it has too", gaps[0])}
	step.Commands = [][]string{creationCommand(row.Range, want, options)}
	return step
}

// refuseCrossing refuses each new row that partly overlaps a record which the plan prunes, and spares
// that record. It also spares whatever else a refused row was to replace.
func (p *Plan) refuseCrossing(rows []Row, runs []state.Record, options Options) {
	deletions := map[entry.Name][]int{}
	for i, step := range p.Steps[:p.pruning] {
		deletions[step.Op.Name] = append(deletions[step.Op.Name], i)
	}
	wanted := map[number.Range]Row{}
	for _, row := range rows {
		wanted[row.Range] = row
	}
	creations := p.creations()
	crossed := p.crossedRecords(creations, slices.DeleteFunc(runs, func(run state.Record) bool { return deletions[run.Name] == nil }))
	for i, names := range crossed {
		row := &p.Steps[i]
		if row.Refusal != nil {
			continue
		}
		var inTheWay []int
		for _, name := range names {
			inTheWay = append(inTheWay, deletions[name]...)
		}
		slices.Sort(inTheWay)
		for _, deletion := range slices.Compact(inTheWay) {
			p.Steps[deletion].Refusal = errReplacementFailed
			row.Commands = append(row.Commands, deletionCommand(p.Steps[deletion].Op))
		}
		row.Refusal = &client.RefusedError{Reason: fmt.Sprintf("it partly overlaps %s, which would have to be deleted first: replace that by hand", names[0])}
		row.Commands = append(row.Commands, creationCommand(row.Op.Addresses, options.selectFields(wanted[row.Op.Addresses]), options))
	}
	overlapsRefused := p.overlapsAny(slices.DeleteFunc(creations, func(i int) bool { return p.Steps[i].Refusal == nil }))
	for i := range p.pruning {
		if overlapsRefused(i) {
			p.Steps[i].Refusal = errReplacementFailed
		}
	}
}

// crossedRecords returns, for each of the creations, the records whose runs it partly overlaps.
func (p *Plan) crossedRecords(creations []int, runs []state.Record) map[int][]entry.Name {
	const isRun = -1
	type extent struct {
		number.Range
		name entry.Name
		step int
	}
	var all, around []extent
	for _, run := range runs {
		all = append(all, extent{run.Range, run.Name, isRun})
	}
	for _, i := range creations {
		all = append(all, extent{Range: p.Steps[i].Op.Addresses, step: i})
	}
	slices.SortStableFunc(all, func(a, b extent) int { return a.Compare(b.Range) })
	crossed := map[int][]entry.Name{}
	for _, next := range all {
		around = slices.DeleteFunc(around, func(outer extent) bool { return !outer.Overlaps(next.Range) })
		for _, outer := range around {
			switch {
			case outer.Contains(next.Range):
			case outer.step == isRun && next.step != isRun:
				crossed[next.step] = append(crossed[next.step], outer.name)
			case outer.step != isRun && next.step == isRun:
				crossed[outer.step] = append(crossed[outer.step], next.name)
			}
		}
		around = append(around, next)
	}
	return crossed
}

func creationCommand(r number.Range, fields map[string]string, options Options) []string {
	words := []string{"record", "create", r.String()}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		words = append(words, name+"="+fields[name])
	}
	if len(options.Publish) > 0 {
		words = append(words, "--publish", strings.Join(options.Publish, ","))
	}
	return words
}

func deletionCommand(op *entry.RecordOp) []string {
	words := []string{"record", "delete", op.Name.Range.String()}
	if op.Addresses != op.Name.Range {
		words = append(words, "--at", op.Addresses.String())
	}
	return words
}
