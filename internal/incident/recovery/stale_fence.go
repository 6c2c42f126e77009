package recovery

import (
	"context"
	"time"

	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/certificates"
	"meridian.example/cadastre/trust"
)

// A blind run hears from too few cosigners to know that its trust file is old, and may sign the fence of a
// closed epoch. If a recovery has closed that epoch, only the order of events says what the operator means.
// One that ended before the blind run was of an earlier incident, and with a network that run would have
// fenced the newest epoch. One that ended after it may have dealt with this incident.

// blindFile has the time of the blind run that drafted the fence. A file's own time is lost in a copy.
const blindFile = FenceFile + ".blind"

// noteBlind records whether the fence is being drafted blind.
func (d directory) noteBlind(blind bool) error {
	if !blind {
		return durable.Remove(d.path(blindFile))
	}
	return d.write(blindFile, []byte(time.Now().UTC().Format(time.RFC3339Nano)))
}

// openedBeforeBlindRun reports whether a recovery's certificate shows that it opened an epoch
// before the fence here was drafted blind. In any doubt it reports false, which stops nothing.
func (r *recovery) openedBeforeBlindRun(ctx context.Context, epoch uint64) bool {
	drafted, err := durable.Load(r.dir.path(blindFile), func(text []byte) (time.Time, error) {
		return time.Parse(time.RFC3339Nano, string(text))
	})
	// A time in the future is from a clock that ran fast while it had no network.
	if err != nil || drafted.IsZero() || drafted.After(time.Now()) {
		return false
	}
	c, _, err := certificates.Fetch(ctx, r.Chain, epoch, archive.Nodes(r.Chain))
	if err != nil {
		r.Log.Printf("it is not known whether the recovery that opened epoch %d came before the first run here: %v", epoch, err)
		return false
	}
	// Liars cannot move this earlier than an honest witness's time, which is rounded down to a second.
	e := r.Chain.Epoch(epoch)
	opened := e.ClaimedTimeOf(c.Checkpoint, e.Config.Witnesses.Credible())
	return !opened.IsZero() && !opened.Add(time.Second).After(drafted)
}

// dropIdleFence forgets a fence that decided nothing, so that the newest epoch gets one.
// A run that hears from no cosigner cannot know that its trust file is old, and signs such a fence.
// The caller has seen that no record was drafted.
func (r *recovery) dropIdleFence(ctx context.Context, fenced *trust.Epoch) (dropped bool, _ error) {
	if r.Chain.Current().Number <= fenced.Number || r.dir.has(finalFile) {
		return false, nil
	}
	// A recovery since the first run may have dealt with this very incident, and must not be fenced. That
	// no answers are saved does not rule it out: a run can be killed once it has sent the fence.
	last := history.LatestRecovery(r.Chain, r.Chain.Current().Number)
	if last != nil && last.Epoch > fenced.Number && !r.openedBeforeBlindRun(ctx, last.Epoch) {
		return false, nil
	}
	held, err := durable.Load(r.dir.path(answersFile), parseAnswers)
	if err != nil {
		return false, err
	}
	// A few answers may be from cosigners that lag.
	if len(held) >= fenced.Config.Witnesses.Quorum {
		return false, nil
	}
	r.Log.Printf("epoch %d is closed, and its fence here decided nothing: drafting one for epoch %d", fenced.Number, r.Chain.Current().Number)
	r.known.FencedHere = 0
	if err := durable.Remove(r.dir.path(answersFile)); err != nil {
		return false, err
	}
	return true, durable.Remove(r.dir.path(FenceFile))
}
