package monitor

import (
	"context"
	"errors"
	"sync"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/incident/findings"
)

// learnEvery is how often a monitor looks for a later epoch.
const learnEvery = 5 * time.Second

var errLaterEpoch = errors.New("a later epoch has opened")

// withinEpoch runs follow, and returns nil once a later epoch has opened. The witnesses that
// a follower asks cannot be relied on to say so: the new epoch may have replaced them all.
func (m *monitor) withinEpoch(ctx context.Context, follow func(context.Context) error) error {
	ctx, stop := context.WithCancelCause(ctx)
	var beside sync.WaitGroup
	defer beside.Wait()
	defer stop(nil)
	followed, learner := m.auditor.Chain.Current().Number, m.auditor
	learner.Log = nil // the follower says what is wrong with the witnesses
	beside.Go(func() {
		for sleep.For(ctx, learnEvery) {
			learner.Learn(ctx)
			if learner.Chain.Current().Number > followed {
				stop(errLaterEpoch)
			}
		}
	})
	err := follow(ctx)
	if _, isAlarm := errors.AsType[*findings.Alarm](err); !isAlarm && errors.Is(context.Cause(ctx), errLaterEpoch) {
		return nil
	}
	return err
}
