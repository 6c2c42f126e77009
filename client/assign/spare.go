package assign

import (
	"context"
	"fmt"
	"slices"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// A customer must not be left with no record because the old one was pruned and the new one refused.
// Only the leader knows all its grounds, so a row goes to it before the deletions that it overlaps.
// Those follow if the row is saved, or if all that the leader has against it is that it does not nest yet.
// In that case its stand-ins go before them too.

// replacements returns the places of the steps that prune, and of the creations of rows and stand-ins that overlap one.
func (p *Plan) replacements() (deletions, creations []int) {
	for i := range p.pruning {
		deletions = append(deletions, i)
	}
	overlapsPruned := p.overlapsAny(deletions)
	for i, step := range p.Steps {
		if step.Op.Action == entry.CodeCreateRecord && step.Line > 0 && overlapsPruned(i) {
			creations = append(creations, i)
		}
	}
	return deletions, creations
}

// overlapsAny returns a test of whether a step shares a number with one of these.
func (p *Plan) overlapsAny(steps []int) func(step int) bool {
	var ranges []number.Range
	for _, i := range steps {
		ranges = append(ranges, p.Steps[i].Op.Addresses)
	}
	ranges = number.Union(ranges...)
	return func(step int) bool {
		_, found := slices.BinarySearchFunc(ranges, p.Steps[step].Op.Addresses, func(a, b number.Range) int {
			if a.Overlaps(b) {
				return 0
			}
			return a.Compare(b)
		})
		return found
	}
}

// spareReplaced refuses the steps that belong with one which is known to fail, so that a dry run shows it.
func (p *Plan) spareReplaced(ctx context.Context, c *client.Client) {
	deletions, creations := p.replacements()
	if len(creations) == 0 {
		return
	}
	// A hold on the holder or on a key refuses all steps alike.
	holds := c.Status(ctx).Holds
	settled := map[int]client.Result{}
	for _, i := range slices.Concat(deletions, creations) {
		step := &p.Steps[i]
		for _, hold := range holds {
			if hold.Range != nil && hold.Range.Overlaps(step.Op.Addresses) {
				step.Refusal = &client.RefusedError{Reason: fmt.Sprint("it was not sent, since ", hold)}
			}
		}
		if step.Refusal != nil {
			settled[i] = client.Result{Err: step.Refusal}
		}
	}
	p.spare(settled)
	for i, result := range settled {
		p.Steps[i].Refusal = result.Err
	}
}

// tryReplacements sends the rows that overlap a deletion. It returns the results of the steps that this settles, by their places.
func (p *Plan) tryReplacements(ctx context.Context, c *client.Client, changes []*client.Change) map[int]client.Result {
	settled, outcomes := map[int]client.Result{}, map[*entry.RecordOp]error{}
	send := func(steps []int) {
		var due []int
		var part []*client.Change
		for _, i := range steps {
			if _, done := settled[i]; done {
				continue
			}
			if _, err := p.due(ctx, c, p.Steps[i], changes[i], outcomes); err != nil {
				settled[i] = client.Result{Err: err}
				continue
			}
			due, part = append(due, i), append(part, changes[i])
		}
		if len(part) == 0 {
			return
		}
		for n, result := range c.SubmitPatiently(ctx, part) {
			op := p.Steps[due[n]].Op
			if _, crosses := p.crossing[op]; !crosses || !isTurnedDown(result.Err) || !rules.SaysOverlaps(result.Err.Error(), op.Name) {
				settled[due[n]], outcomes[op] = result, result.Err
			}
		}
	}
	_, creations := p.replacements()
	rows := slices.DeleteFunc(slices.Clone(creations), func(i int) bool { return p.Steps[i].StandIn })
	send(p.neededBy(rows))
	send(rows)
	p.spare(settled)
	send(creations[len(rows):])
	p.spare(settled)
	return settled
}

// neededBy returns the places of the steps that must be saved before these.
func (p *Plan) neededBy(steps []int) (needed []int) {
	needs := map[*entry.RecordOp]bool{}
	for _, i := range steps {
		for _, op := range p.special[p.Steps[i].Op].needs {
			needs[op] = true
		}
	}
	for i, step := range p.Steps {
		if needs[step.Op] {
			needed = append(needed, i)
		}
	}
	return needed
}

// spare settles as refused each deletion that makes way for a row which has failed, each row that a record which stays would cross, and so on.
// The stand-ins of those rows are not needed.
func (p *Plan) spare(settled map[int]client.Result) {
	deletions, creations := p.replacements()
	failedOf := func(steps []int) []int {
		return slices.DeleteFunc(slices.Clone(steps), func(i int) bool { return settled[i].Err == nil })
	}
	refuse := func(steps []int, belongs func(int) bool, why string) (refused []int) {
		for _, i := range steps {
			if _, done := settled[i]; !done && belongs(i) {
				settled[i], refused = client.Result{Err: &client.RefusedError{Reason: "it was not sent, since it belongs with " + why}}, append(refused, i)
			}
		}
		return refused
	}
	for staying, failed := failedOf(deletions), failedOf(creations); len(staying)+len(failed) > 0; staying = nil {
		staying = append(staying, refuse(deletions, p.overlapsAny(failed), "a row that replaces it, and that is not saved")...)
		failed = refuse(creations, func(row int) bool {
			return slices.ContainsFunc(staying, func(i int) bool { return blocks(p.Steps[i].Op, p.Steps[row].Op.Addresses) })
		}, "a deletion that cannot be made")
	}
	failed := map[*entry.RecordOp]bool{}
	for i, step := range p.Steps { // a row comes before its stand-ins
		if failed[p.standsFor[step.Op]] {
			refuse([]int{i}, func(int) bool { return true }, "a row that is not saved")
		}
		if settled[i].Err != nil {
			failed[step.Op] = true
		}
	}
}

// blocks reports whether a row may fail to nest for want of a deletion.
func blocks(deletion *entry.RecordOp, row number.Range) bool {
	stays := deletion.Addresses
	nests := stays == deletion.Name.Range && (stays.Contains(row) || row.Contains(stays))
	return stays.Overlaps(row) && !nests
}
