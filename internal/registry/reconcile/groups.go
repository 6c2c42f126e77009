package reconcile

import (
	"context"
	"errors"
	"slices"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
)

// Some successors cannot be written first: a buyer's records, and a row that crosses the one that it replaces.
// So the steps that work on the same numbers go to the leader as a group, which no hold can part.

// sendGroups sends the groups ahead of the other steps. It takes only a hold's refusal for the last
// word, since a step may need one that is in no group. Whatever else is not saved keeps its turn in the plan.
func (s *sender) sendGroups(ctx context.Context) error {
	for groups := groupsOf(s.steps, s.plan.preparations); len(groups) > 0; {
		tied := tiedTo(s.refused, s.steps)
		var batch []Step
		var indexes, places []int
		for room := new(request); len(groups) > 0 && room.take(s.steps, groups[0]) == len(groups[0]); groups = groups[1:] {
			for _, i := range groups[0] {
				if s.isDue(i, tied) {
					batch = append(batch, s.steps[i].inGroup(uint32(len(groups)))...)
					indexes, places = append(indexes, i), append(places, len(batch)-1)
				}
			}
		}
		results, err := s.submit(ctx, batch)
		for i := 0; results != nil && i < len(places); i++ {
			result := results[places[i]]
			if refusal, ok := errors.AsType[*client.RefusedError](result.Err); !ok || api.SaysHeld(refusal.Reason) {
				s.note(indexes[i], result)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// inGroup returns the step's pages, and then the step. The client would send those in a request of their own, and so
// part the group. Here a page that is refused takes its list with it.
func (s Step) inGroup(group uint32) (parts []Step) {
	for _, page := range s.Pages {
		parts = append(parts, Step{Change: &client.Change{Change: page, Group: group}, Signers: s.Signers})
	}
	grouped := *s.Change
	grouped.Group, grouped.Pages = group, nil
	return append(parts, Step{Change: &grouped, Signers: s.Signers})
}

// requestBytes leaves room for signatures in a leader's round, which takes less than the client's request does.
const requestBytes = 11 << 20

// A request counts what is to be sent at once.
type request struct{ changes, bytes int }

// take adds the steps of a group, and returns how many of them fit.
func (r *request) take(steps []Step, group []int) int {
	for taken, i := range group {
		for _, c := range append(slices.Clip(steps[i].Pages), steps[i].Change.Change) {
			r.changes, r.bytes = r.changes+1, r.bytes+len(c.Bytes())
		}
		if r.changes > batchSteps || r.bytes > requestBytes {
			return taken
		}
	}
	return len(group)
}

// groupsOf returns the indexes of the steps, from first on, that work on overlapping numbers. A group keeps the
// plan's order, and ends where one request is full.
func groupsOf(steps []Step, first int) (groups [][]int) {
	var reaches []number.Range
	for _, step := range steps[first:] {
		reaches = append(reaches, step.reach()...)
	}
	// Each step joins the runs of overlapping numbers that it reaches.
	slices.SortFunc(reaches, number.Range.Compare)
	var runs []number.Range
	for _, r := range reaches {
		if last := len(runs) - 1; last < 0 || !runs[last].Overlaps(r) {
			runs = append(runs, r)
		} else if runs[last].Last.Less(r.Last) {
			runs[last].Last = r.Last
		}
	}
	joined := make([]int, len(runs))
	for i := range joined {
		joined[i] = i
	}
	rootOf := func(r number.Range) int {
		run, _ := slices.BinarySearchFunc(runs, r, func(run, r number.Range) int {
			if run.Overlaps(r) {
				return 0
			}
			return run.Compare(r)
		})
		for ; joined[run] != run; run = joined[run] {
			joined[run] = joined[joined[run]]
		}
		return run
	}
	for _, step := range steps[first:] {
		reach := step.reach()
		for _, r := range reach {
			joined[rootOf(r)] = rootOf(reach[0])
		}
	}
	groups = make([][]int, len(runs))
	for i := first; i < len(steps); i++ {
		if reach := steps[i].reach(); len(reach) > 0 {
			groups[rootOf(reach[0])] = append(groups[rootOf(reach[0])], i)
		}
	}
	for g, group := range groups {
		groups[g] = group[:new(request).take(steps, group)]
	}
	return slices.DeleteFunc(groups, func(group []int) bool { return len(group) < 2 })
}

// reach returns the numbers on which a step works, or to which it is tied.
func (s Step) reach() (reach []number.Range) {
	if op, ok := s.Op.(*entry.RecordOp); ok {
		reach = append(reach, op.Name.Range)
	} else if numbers, ok := entry.Addresses(s.Op); ok {
		reach = append(reach, numbers)
	}
	for _, t := range s.ties {
		reach = append(reach, t.Range)
	}
	return reach
}
