package replica

import (
	"context"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/witness/cosign"
)

// Among far cosigners a change would wait as long for the round before its own as for its own.
// So the leader seals the next round once the open one has its votes. At most two are open. See journal/failover.md.

// A chance waits for a step of the open round after which the next may be sealed, and reports whether that has come.
type chance func(context.Context, *cosign.Round) bool

// chancesToSealAhead has a second chance for a round whose votes came too soon, or before any change.
func chancesToSealAhead(a *asker) []chance { return []chance{a.AwaitVotes, a.AwaitLastStep} }

// overlap saves the round that r overlaps, if any. Then it uses up the chances that come before ctx ends.
func (l *leader) overlap(ctx context.Context, a *asker, r *cosign.Round, chances *[]chance) (sealed bool, err error) {
	if r.Overlaps() {
		if err := l.saveEarlier(ctx, a, r); err != nil || r.Overlaps() {
			return false, err
		}
	}
	for ; !sealed && err == nil && len(*chances) > 0 && (*chances)[0](ctx, r); *chances = (*chances)[1:] {
		sealed, err = l.sealAhead()
	}
	return sealed, err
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

// sealAhead commits the next round, if changes wait for one. The open round must have its votes:
// they have shut earlier leaders out, and show that the quorum is still there.
func (l *leader) sealAhead() (sealed bool, err error) {
	line := *l.line.Load()
	_, problem := l.standing()
	// An epoch's opening, and a round that may have a lost one for a rival, are saved by themselves.
	plain := len(line) == 2 && len(line.tip().round.record) == 0 && !l.outlook.Racing(line.base().size())
	if !plain || problem != nil || l.clocks.Load() == nil || l.upkeepsWaiting.Load() > 0 || !l.watch.SealsAhead(time.Since(line.tip().openedAt)) {
		return false, nil
	}
	l.accept(line.base())
	sleep.For(l.ctx, time.Until(l.resentBy))
	l.awaitHeld()
	if len(l.wake) == 0 || !l.pace.Allow() {
		return false, nil
	}
	return l.sealAndPropose()
}
