package audit

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/merkle"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/sleep"
	"meridian.example/cadastre/internal/witness/gate"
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
				return &Alarm{AlarmWithheld, r.Findings.Head.Size, refusal.Reason, time.Now().UTC(), nil}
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
		f := &follower{Auditor: a, replayed: r.Replay, audited: r.Head.Tree, rounds: map[checkpoint.Tree]bool{}}
		if f.edge, err = merkle.EdgeOf(r.Head.Tree, 0, r.Head.Tree.Size()); err != nil {
			return err
		}
		if checked := r.Findings.Seals.Checked.Size; checked < f.edge.Size() {
			a.Log.Printf("following from entry %d, while the seals from entry %d on are checked", f.edge.Size(), checked)
			a.sealsBehind.Store(true)
		} else {
			a.Log.Printf("following from entry %d: all is well", f.edge.Size())
		}
		if err := f.run(ctx); err != nil {
			return err
		}
	}
	return ctx.Err()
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

// A follower extends an audit's result, within one epoch.
type follower struct {
	*Auditor
	replayed *replay.Result
	edge     merkle.Edge
	// audited is where following began, and rounds the sealed trees since then.
	audited *stitch.Tree
	rounds  map[checkpoint.Tree]bool
	// stuckSince is when the witnesses first vouched for what no source has.
	stuckSince time.Time
	// best is the source that supplied the last entries.
	best string
	// trouble is the last thing logged about the witnesses.
	trouble string
}

// run returns nil when it is time for a new audit.
func (f *follower) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var beside sync.WaitGroup
	defer beside.Wait()
	defer cancel()
	beside.Go(func() { f.warnWhileStale(ctx) })
	for tick := time.Tick(followEvery); ; {
		heard := gate.Survey{}
		target, ok := f.ask(ctx, heard)
		if !ok || target.Size > f.edge.Size()+maxBacklog || len(f.rounds) > maxBacklog {
			return ctx.Err()
		}
		if target.Size > f.edge.Size() {
			if err := f.advance(ctx, target); err != nil {
				return err
			}
		}
		if alarm := f.fork(heard); alarm != nil {
			return alarm
		}
		select {
		case <-tick:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// keepAuditing runs beside the follower, which must never pause. It checks the seals
// that no run has checked, and saves progress, until ctx ends or it returns an *Alarm.
func keepAuditing(ctx context.Context, a Auditor) error {
	log := a.Log
	a.Log, a.allSeals = nil, true
	for lastSaved := time.Now(); sleep.For(ctx, followEvery); {
		behind := a.sealsBehind.Swap(false)
		if !behind && time.Since(lastSaved) < saveEvery {
			continue
		}
		r, err := a.Run(ctx)
		lastSaved = time.Now()
		if err == nil && r.Findings.alarm(a.Chain) != nil {
			return r.Findings.alarm(a.Chain)
		}
		if err == nil && r.Findings.Refusal != nil {
			err = r.Findings.Refusal
		}
		if err != nil && ctx.Err() == nil {
			log.Printf("could not check old seals and save progress: %v", err)
			a.sealsBehind.CompareAndSwap(false, behind)
			sleep.For(ctx, staleAfter)
		} else if behind && err == nil {
			log.Printf("seals are checked up to entry %d: all is well", r.Findings.Seals.Checked.Size)
		}
	}
	return ctx.Err()
}

// ask returns the newest tree that an honest witness holds, and whether the
// epoch is still the same.
func (f *follower) ask(ctx context.Context, heard gate.Survey) (checkpoint.Tree, bool) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	found, err := f.Client.Survey(ctx, f.Chain, heard)
	trouble := ""
	if err != nil {
		trouble = "no quorum of witnesses answers; nothing new can be checked until one does"
	} else if found.Fence != nil {
		trouble = "the trustees have fenced this epoch; waiting for the next"
	}
	if trouble != f.trouble && trouble != "" {
		f.Log.Printf("%s", trouble)
	}
	f.trouble = trouble
	return found.Floor, err != nil || found.Chain.Current().Number == f.Chain.Current().Number
}

// fork notices an honest witness on another branch. Otherwise an intruder could
// lead the monitor down a long, harmless branch, and save a forgery on a short one.
func (f *follower) fork(heard gate.Survey) *Alarm {
	e, astray, lowest := f.Chain.Current(), 0, f.edge.Size()
	for _, status := range heard {
		if status.Epoch != e.Number || len(status.Recent) == 0 {
			continue
		}
		last, err := status.Last(e)
		if err != nil || last.Size > f.edge.Size() || f.rounds[last] {
			continue
		}
		if root, known := f.audited.RootAt(last.Size); last.Size > f.audited.Size() || known && root != last.Root {
			astray, lowest = astray+1, min(lowest, last.Size)
		}
	}
	if astray < e.Config.Witnesses.Credible() {
		return nil
	}
	reason := fmt.Sprintf("%d witnesses have cosigned another history than the one being followed, so someone else has the log key", astray)
	return &Alarm{AlarmFork, lowest - 1, reason, time.Now().UTC(), nil}
}

func (f *follower) advance(ctx context.Context, target checkpoint.Tree) error {
	start := f.edge.Size()
	entries := f.fetch(ctx, target)
	if entries == nil {
		if f.stuckSince.IsZero() {
			f.stuckSince = time.Now()
		}
		if time.Since(f.stuckSince) < withheldAfter || ctx.Err() != nil {
			return ctx.Err()
		}
		reason := fmt.Sprintf("the witnesses have cosigned %d entries, and no source shows entries from %d on that lead to their root: either the sources are down, or someone else has the log key", target.Size, start)
		return &Alarm{AlarmWithheld, start, reason, time.Now().UTC(), nil}
	}
	f.stuckSince = time.Time{}
	read := func(_ context.Context, first, count uint64) ([][]byte, error) {
		chunk := make([][]byte, count) // replay looks only at those from start on
		copy(chunk[max(first, start)-first:], entries[max(first, start)-start:])
		return chunk, nil
	}
	known := f.replayed.Ledger.Len()
	next, err := replay.Run(ctx, replay.Job{
		Size: target.Size, Epochs: f.Chain.Effects(), From: f.replayed, CheckSeals: true,
		NewReader: func() replay.Reader { return read },
	})
	switch {
	case err != nil:
		return err
	case next.Ledger.Len() > known:
		for line := range next.Ledger.Lines(known) {
			return forgery(describeLine(line))
		}
	case next.FalseSeals.Count > 0:
		return wrongSeal(next.FalseSeals.First)
	}
	if alarm := f.irregularAlarm(ctx, next, start); alarm != nil {
		return alarm
	}
	f.replayed = next
	for _, e := range entries {
		f.edge.Append(merkle.Leaf(e))
		if entry.TypeOf(e) == entry.TypeSeal {
			f.rounds[checkpoint.Tree{Size: f.edge.Size(), Root: f.edge.Root()}] = true
		}
	}
	f.rounds[target] = true
	return nil
}
