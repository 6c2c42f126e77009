package reconcile

import (
	"context"
	"errors"
	"fmt"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/sig"
)

// ErrInterrupted comes with the error of a change that was neither refused nor plainly saved, as when the run is stopped.
var ErrInterrupted = errors.New("run the command again, and it goes on from whatever was saved")

// A Submitter is the part of a client.Client that sends changes.
type Submitter interface {
	SubmitPatiently(context.Context, []*client.Change) []client.Result
}

// Sent is what became of a plan's steps.
type Sent struct {
	Saved int
	// Refused and Waiting are as in a Plan, for what it did not foresee.
	Refused, Waiting []string
}

// Send goes on past a group that is refused, as under a hold that has just begun, so that one holder does not stop all others.
func (p *Plan) Send(ctx context.Context, c Submitter, keys []*sig.PrivateKey) (Sent, error) {
	s := &sender{to: c, keys: keys}
	var err error
	for rest := p.groups; len(rest) > 0 && err == nil; {
		count := 0
		for room := new(request); count < len(rest) && room.take(rest[count]) == len(rest[count]); {
			count++
		}
		if count > 0 {
			err = s.submit(ctx, rest[:count])
		} else {
			count, err = 1, s.submitInParts(ctx, rest[0])
		}
		rest = rest[count:]
	}
	return s.Sent, err
}

type sender struct {
	Sent
	to   Submitter
	keys []*sig.PrivateKey
}

// submitInParts sends a group that overfills a request. It stops at a part that is refused, since the later ones rest on that.
func (s *sender) submitInParts(ctx context.Context, g group) error {
	for saved := s.Saved; len(g) > 0 && s.Saved == saved; {
		count := new(request).take(g)
		if err := s.submit(ctx, []group{g[:count]}); err != nil {
			return err
		}
		g, saved = g[count:], saved+count
	}
	s.Waiting = append(s.Waiting, g.describe()...)
	return nil
}

// submit sends groups that fit one request.
func (s *sender) submit(ctx context.Context, groups []group) (err error) {
	if err := ctx.Err(); err != nil {
		return fmt.Errorf("%w: %w", ErrInterrupted, err)
	}
	var changes []*client.Change
	isPage := map[*client.Change]bool{}
	for n, g := range groups {
		for _, step := range g {
			if err := sig.UseEach(s.keys[:step.Signers], step.Sign); err != nil {
				return err
			}
			change := *step.Change
			if len(g) > 1 { // the client would send a set's pages in a request of their own, and so part the group
				change.Group, change.Pages = uint32(n+1), nil
				for _, page := range step.Pages {
					changes = append(changes, &client.Change{Change: page, Group: change.Group})
					isPage[changes[len(changes)-1]] = true
				}
			}
			changes = append(changes, &change)
		}
	}
	for i, result := range s.to.SubmitPatiently(ctx, changes) {
		refusal, isRefused := errors.AsType[*client.RefusedError](result.Err)
		switch {
		case result.Err != nil && (client.OutcomeOf(result.Err) != api.Refused || ctx.Err() != nil):
			err = fmt.Errorf("%w: %w", ErrInterrupted, result.Err)
		case result.Err != nil && (!isRefused || refusal.Reason != api.ReasonGroup):
			s.Refused = append(s.Refused, describeRefusal(changes[i].Op, result.Err))
		case isPage[changes[i]]:
		case isRefused:
			s.Waiting = append(s.Waiting, describe(changes[i].Op))
		default:
			s.Saved++
		}
	}
	return err
}
