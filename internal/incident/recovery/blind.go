package recovery

import (
	"context"
	"time"

	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/archive/certificates"
	"meridian.example/cadastre/internal/durable"
)

// A blind run hears from too few cosigners to know that its trust file is old, and may sign the fence of a
// closed epoch. If a recovery has closed that epoch, only the order of events says what the operator means.
// One that ended before the blind run was of an earlier incident, and with a network that run would have
// fenced the newest epoch. One that ended after it may have dealt with this incident.

// blindFile has the time of the blind run that drafted the fence. A file's own time is lost in a copy.
const blindFile = FenceFile + ".blind"

// noteBlind records whether the fence is being drafted blind.
func (r *recovery) noteBlind(blind bool) error {
	if !blind {
		return durable.Remove(r.path(blindFile))
	}
	return r.write(blindFile, []byte(time.Now().UTC().Format(time.RFC3339Nano)))
}

// openedBeforeBlindRun reports whether a recovery's certificate shows that it opened an epoch
// before the fence here was drafted blind. In any doubt it reports false, which stops nothing.
func (r *recovery) openedBeforeBlindRun(ctx context.Context, epoch uint64) bool {
	drafted, err := durable.Load(r.path(blindFile), func(text []byte) (time.Time, error) {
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
