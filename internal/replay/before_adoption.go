package replay

import (
	"context"
	"errors"

	"meridian.example/cadastre/state"
)

// BeforeAdoption returns the state that the adoption of rules.SetsVersion converted, in the replay that gave job.From.
func BeforeAdoption(ctx context.Context, job Job) (*state.State, error) {
	index, adopts := job.nextAdoption(nothingYet())
	if !adopts {
		return nil, errors.New("no epoch converts the registry's AS sets")
	}
	part := job.upTo(job.Size)
	part.Pending, part.Rules, part.Waypoints, part.From = job.Pending, job.Rules, job.Waypoints, job.From.signaturesUpTo(index)
	r, err := newRun(part)
	if err != nil {
		return nil, err
	}
	base := r.base()
	if base == nil || base.Size == index { // such a waypoint is converted already
		base = nothingYet()
		if err := r.recallQuarantine(ctx); err != nil {
			return nil, err
		}
	}
	if !r.From.knowsBad() {
		r.startOver()
	}
	result, err := r.stoppingAt(index).inOneLoad(ctx, base)
	if err != nil {
		return nil, err
	}
	return result.State, nil
}
