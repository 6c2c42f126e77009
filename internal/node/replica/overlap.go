package replica

import (
	"context"

	"meridian.example/cadastre/internal/node/witness/cosign"
)

// Among far cosigners a change would wait as long for the round before its own as for its own.
// So the leader seals the next round once the open one is escrowed. At most two are open. See journal/failover.md.

// reachLastStep saves the round that r overlaps, if any, and then reports whether r is in its last step.
func (l *leader) reachLastStep(ctx context.Context, a *asker, r *cosign.Round) (bool, error) {
	if r.Overlaps() {
		if err := l.saveEarlier(ctx, a, r); err != nil || r.Overlaps() {
			return false, err
		}
	}
	return a.AwaitLastStep(ctx, r), nil
}

// saveEarlier commits the note of the round before r, if it comes before ctx ends. A new leader gets
// that note with its first votes, whether or not it is saved already, and so can admit changes a round sooner.
func (l *leader) saveEarlier(ctx context.Context, a *asker, r *cosign.Round) error {
	note, took := a.AwaitEarlier(ctx, r)
	if note == nil {
		return nil
	}
	if note.Size > l.savedSize() {
		l.metrics.observe("cosign", took)
		if err := l.commitNote(note); err != nil {
			return err
		}
	}
	if l.awaitHolds(retryPause) == nil {
		l.readClocks(note)
		l.noteEarlier(note.Size)
	}
	if l.proven.Load() {
		l.watch.Saved(l.age(), took)
	}
	return nil
}

// sealAhead commits the next round, if changes wait for one. The open round must be in its last step:
// its votes have shut earlier leaders out, and show that the quorum is still there.
func (l *leader) sealAhead() (sealed bool, err error) {
	line := *l.line.Load()
	_, problem := l.standing()
	// An epoch's opening, and a round that may have a lost one for a rival, are saved by themselves.
	plain := len(line) == 2 && len(line.tip().round.record) == 0 && !l.outlook.Racing(line.base().size())
	if !plain || problem != nil || l.clocks.Load() == nil || l.upkeepsWaiting.Load() > 0 || !l.watch.SealsAhead(l.age()) {
		return false, nil
	}
	l.accept(line.base())
	l.awaitHeld()
	if len(l.wake) == 0 || !l.pace.Allow() {
		return false, nil
	}
	return l.sealAndPropose()
}
