package reconcile

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
)

// ErrInterrupted comes with the error of a change that was neither refused nor plainly saved.
var ErrInterrupted = errors.New("run the command again, and it goes on from whatever was saved")

// A Submitter is the part of a client.Client that sends changes.
type Submitter interface {
	SubmitPatiently(context.Context, []*client.Change) []client.Result
}

// Sent is what became of a plan's steps.
type Sent struct {
	Saved   int
	Refused []string
	// Restored counts the records that were deleted or lost a route, and were written again because what was to replace them was refused.
	Restored int
}

// Send goes on past a refusal that the plan did not foresee, as under a hold that has just begun, so that one holder does not stop all others.
func (p *Plan) Send(ctx context.Context, c Submitter, keys []*sig.PrivateKey) (Sent, error) {
	s := &sender{to: c, keys: keys, plan: p, steps: p.Steps, outcomes: make([]api.Outcome, len(p.Steps))}
	err := s.send(ctx, 0, p.preparations)
	if err == nil && p.Groups {
		err = s.sendGroups(ctx)
	}
	if err == nil {
		err = s.send(ctx, p.preparations, p.Moves)
	}
	if err == nil {
		err = s.send(ctx, p.Moves, len(p.Steps))
	}
	if err == nil {
		err = s.restore(ctx)
	}
	return s.Sent, err
}

type sender struct {
	Sent
	to    Submitter
	keys  []*sig.PrivateKey
	plan  *Plan
	steps []Step
	// outcomes has "" for a step that is still to be sent.
	outcomes []api.Outcome
	refused  []tie
}

const batchSteps = 1000

// isDue leaves out the steps that are tied to a refused one. Creations still go, since what they replace may be gone already.
func (s *sender) isDue(i int, tied []bool) bool {
	return s.outcomes[i] == "" && (!tied[i] || s.steps[i].creates())
}

func (s *sender) note(i int, result client.Result) {
	if result.Err == nil {
		s.outcomes[i] = api.Saved
		s.Saved++
	} else if client.OutcomeOf(result.Err) == api.Refused {
		s.outcomes[i], s.refused = api.Refused, append(s.refused, s.steps[i].ties...)
		s.Refused = append(s.Refused, describeRefusal(s.steps[i].Op, result.Err))
	}
}

func (s *sender) send(ctx context.Context, first, end int) error {
	for ; first < end; first += batchSteps {
		tied := tiedTo(s.refused, s.steps)
		var batch []Step
		var indexes []int
		for i := first; i < min(end, first+batchSteps); i++ {
			if s.isDue(i, tied) {
				batch, indexes = append(batch, s.steps[i]), append(indexes, i)
			}
		}
		results, err := s.submit(ctx, batch)
		for i, result := range results {
			s.note(indexes[i], result)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// restore writes again what was ended to make way for a change which was then refused, and withdraws the routes that
// need not wait with the steps that were left out. The registrar signs only what the custodian alone is refused.
// A refusal of every attempt is no news: a successor is there, or the same hold.
func (s *sender) restore(ctx context.Context) error {
	tied := tiedTo(s.refused, s.steps)
	isStuck := stuckWith(s.refused, s.steps, tied)
	var undo [][3]entry.Op
	var withdrawals []Step
	for i, step := range slices.Backward(s.steps) {
		if !tied[i] {
			continue
		}
		if s.outcomes[i] == api.Saved {
			whole, onlyRoutes := step.undo(isStuck)
			undo = append(undo, [3]entry.Op{whole, whole, onlyRoutes})
		} else if part, ok := s.plan.withdrawal(step, isStuck); ok {
			withdrawals = append(withdrawals, part)
		}
	}
	for attempt, signers := range [3]int{1, len(s.keys), 1} {
		undo = slices.DeleteFunc(undo, func(ops [3]entry.Op) bool { return ops[attempt] == nil })
		var steps []Step
		for _, ops := range undo {
			steps = append(steps, Step{Change: s.plan.drafter.Draft(ops[attempt])[0], Signers: signers})
		}
		results, err := s.submit(ctx, steps)
		for i, result := range results {
			if result.Err == nil {
				s.Restored++
				undo[i] = [3]entry.Op{}
			}
		}
		if err != nil {
			return err
		}
	}
	results, err := s.submit(ctx, withdrawals)
	for _, result := range results {
		if result.Err == nil {
			s.Saved++
		}
	}
	return err
}

func (s *sender) submit(ctx context.Context, steps []Step) (results []client.Result, err error) {
	if len(steps) == 0 {
		return nil, nil
	}
	changes := make([]*client.Change, len(steps))
	for i, step := range steps {
		changes[i] = step.Change
		if err := sig.UseEach(s.keys[:step.Signers], step.Sign); err != nil {
			return nil, err
		}
	}
	results = s.to.SubmitPatiently(ctx, changes)
	for _, result := range results {
		if result.Err != nil && client.OutcomeOf(result.Err) != api.Refused {
			err = fmt.Errorf("%w: %w", ErrInterrupted, result.Err)
		}
	}
	return results, err
}

func describeRefusal(op entry.Op, err error) string { return fmt.Sprintf("%.200s: %v", op, err) }
