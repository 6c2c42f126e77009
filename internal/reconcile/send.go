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

// Sent is what became of a plan's steps.
type Sent struct {
	Saved   int
	Refused []string
}

// Send goes on past a refusal, as of numbers that an operator holds, so that one holder does not stop all others.
func (p *Plan) Send(ctx context.Context, c *client.Client, keys []*sig.PrivateKey) (sent Sent, _ error) {
	refused, err := sent.submit(ctx, c, p.Steps[:p.Moves], keys)
	if err == nil {
		_, err = sent.submit(ctx, c, p.AfterMoves(refused), keys)
	}
	return sent, err
}

func (s *Sent) submit(ctx context.Context, c *client.Client, steps []Step, keys []*sig.PrivateKey) (refused []entry.Op, err error) {
	for batch := range slices.Chunk(steps, 1000) {
		changes := make([]*client.Change, len(batch))
		for i, step := range batch {
			changes[i] = step.Change
			if err := sig.UseEach(keys[:step.Signers], step.Sign); err != nil {
				return nil, err
			}
		}
		for i, result := range c.SubmitPatiently(ctx, changes) {
			switch {
			case result.Err == nil:
				s.Saved++
			case client.OutcomeOf(result.Err) == api.Refused:
				refused = append(refused, changes[i].Op)
				s.Refused = append(s.Refused, fmt.Sprintf("%.200s: %v", changes[i].Op, result.Err))
			default:
				err = fmt.Errorf("%w: %w", ErrInterrupted, result.Err)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return refused, nil
}
