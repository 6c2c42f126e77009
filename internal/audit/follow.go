package audit

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/merkle"
	"meridian.example/cadastre/internal/sleep"
)

const (
	followEvery = 500 * time.Millisecond
	// fetchTimeout is how long the witnesses, or the sources, get in one turn.
	fetchTimeout = 2 * time.Second
	// withheldAfter is how long witnessed entries may be in no source. Mirrors are
	// asked at the same moment as witnesses, so they are seldom a turn behind.
	withheldAfter = 3 * time.Second
	// saveEvery bounds what a recovery has left to replay.
	saveEvery = 10 * time.Minute
	// maxBacklog is the most entries taken in one turn, and the most rounds
	// remembered. More call for a new audit.
	maxBacklog = 1 << 20
)

// Follow audits the registry and then checks each new entry as the witnesses
// cosign it, until ctx ends or it returns an *Alarm. It goes by the witnesses,
// because replicas in an intruder's hands need not show what they have signed.
func (a *Auditor) Follow(ctx context.Context) error {
	ctx, stop := context.WithCancelCause(ctx)
	a.sealsBehind = new(atomic.Bool)
	var beside sync.WaitGroup
	// The other audits outlive each follower, or a burst of entries could end them early.
	err := a.follow(ctx, sync.OnceFunc(func() {
		other := *a
		beside.Go(func() { stop(keepAuditing(ctx, other)) })
	}))
	stop(err)
	beside.Wait()
	if alarm, raised := errors.AsType[*Alarm](context.Cause(ctx)); raised {
		return errors.Join(alarm, alarm.record(a.Dir))
	}
	return err
}

// follow takes turns of auditing and following. It calls audited after each clean audit.
func (a *Auditor) follow(ctx context.Context, audited func()) error {
	waitingFor, lastHeld := "", uint64(0)
	for ctx.Err() == nil {
		r, err := a.Run(ctx)
		if err != nil {
			return err
		}
		if alarm := r.Findings.alarm(a.Chain); alarm != nil {
			return alarm
		}
		if outage := r.outage(); outage != "" {
			if outage != waitingFor {
				a.Log.Printf("WARNING: nothing new can be checked, since %s; waiting", outage)
			}
			waitingFor = outage
			sleep.For(ctx, staleEvery)
			continue
		}
		if refusal := r.Findings.Refusal; refusal != nil && refusal.Cause == MissingEntries {
			// Witnesses cosign a long round before the mirrors have taken it all in.
			held := r.Findings.entriesHeld()
			if held == lastHeld {
				return newAlarm(AlarmWithheld, r.Findings.Head.Size, refusal.Reason)
			}
			lastHeld = held
			sleep.For(ctx, withheldAfter)
			continue
		}
		// Without a quorum no forgery can be saved either, so that is worth waiting out.
		if refusal := r.Findings.Refusal; refusal != nil && refusal.Cause != NoQuorum {
			return refusal
		}
		if r.Replay == nil {
			return errors.New("the witnesses have cosigned nothing yet: start the replicas first")
		}
		waitingFor, lastHeld = "", 0
		audited()
		if err := a.followFrom(ctx, r); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// followFrom extends an audit that found nothing wrong. It returns nil when it is time for another.
func (a *Auditor) followFrom(ctx context.Context, r *Result) error {
	edge, err := merkle.EdgeOf(r.Head.Tree, 0, r.Head.Tree.Size())
	if err != nil {
		return err
	}
	if checked := r.Findings.Seals.Checked.Size; checked < edge.Size() {
		a.Log.Printf("following from entry %d, while the seals from entry %d on are checked", edge.Size(), checked)
		a.sealsBehind.Store(true)
	} else {
		a.Log.Printf("following from entry %d: all is well", edge.Size())
	}
	f := &follower{Auditor: a, replayed: r.Replay, edge: edge, audited: r.Head.Tree, rounds: map[checkpoint.Tree]bool{}}
	return f.run(ctx)
}

// entriesHeld sums the sources' sizes, so it grows while any of them does.
func (f *Findings) entriesHeld() (sum uint64) {
	for _, s := range f.Sources {
		sum += s.Size
	}
	return sum
}

// outage says why the audit was refused, if that is only for nodes that do not answer.
func (r *Result) outage() string {
	refusal := r.Findings.Refusal
	switch {
	case refusal == nil || refusal.Cause == TooManyLiars:
		return ""
	case refusal.Cause == NoQuorum && r.Replay == nil:
		return "no quorum of witnesses answers"
	case refusal.Cause != NoQuorum && len(r.Copies.Unread()) > 0:
		return r.Copies.Unread()[0].Name + " cannot be read"
	}
	return ""
}

// keepAuditing runs beside the follower, which must never pause. It checks the seals
// that no run has checked, and saves progress, until ctx ends or it returns an *Alarm.
func keepAuditing(ctx context.Context, a Auditor) error {
	log := a.Log
	a.Log = nil // its progress would drown the follower's lines
	a.allSeals = true
	for lastSaved := time.Now(); sleep.For(ctx, followEvery); {
		behind := a.sealsBehind.Swap(false)
		if !behind && time.Since(lastSaved) < saveEvery {
			continue
		}
		r, err := a.Run(ctx)
		lastSaved = time.Now()
		if err == nil {
			if alarm := r.Findings.alarm(a.Chain); alarm != nil {
				return alarm
			}
			if r.Findings.Refusal != nil {
				err = r.Findings.Refusal
			}
		}
		if err != nil && ctx.Err() == nil {
			log.Printf("could not check old seals and save progress: %v", err)
			a.sealsBehind.CompareAndSwap(false, behind) // so that the next turn tries again
			sleep.For(ctx, staleAfter)
		} else if behind && err == nil {
			log.Printf("seals are checked up to entry %d: all is well", r.Findings.Seals.Checked.Size)
		}
	}
	return ctx.Err()
}

// followed is the sources that a monitor reads: those named, and the mirrors.
func (a *Auditor) followed() []string {
	locations := slices.Clone(a.Sources.Locations)
	for _, m := range a.Chain.Current().Config.Mirrors.Members {
		if m.URL != "" && !slices.Contains(a.Sources.SkipMirrors, m.Name) {
			locations = append(locations, m.URL)
		}
	}
	return locations
}
