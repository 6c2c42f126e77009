package monitor

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/owncopy"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/archive/logstore"
)

// A follower extends an audit's result, within one epoch.
type follower struct {
	monitor  *monitor
	replayed *replay.Result
	edge     merkle.Edge
	// audited is where following began, and rounds the sealed trees since then.
	audited *stitch.Tree
	rounds  map[checkpoint.Tree]bool
	// awaited is the first tree that no source could show, or the zero Tree. It is asked for
	// until it comes: a newer one may be on its way at every turn, and none be withheld.
	awaited checkpoint.Tree
	wait    entryWait
	// gathered has the entries that have come of it.
	gathered *provenlog.Extension
	// credible and claimed are sizes that the witnesses are at without a tree in common:
	// more of them than may lie, and any one.
	credible, claimed sizeAhead
	// own takes the entries that are fetched.
	own  *owncopy.Extender
	open func(ctx context.Context, location string) (logstore.Source, error)
	// turns has the source that supplied the last entries.
	turns  fetch.Turns
	trials fetch.Trials
	// trouble is the last thing logged about the witnesses.
	trouble string
	// unheard says that no quorum of them answered in this turn.
	unheard bool
	// falseSeal is the last entry if that was a false seal, which a raised alarm covers, and otherwise nil.
	falseSeal []byte
	// outageTold is when it last warned that the sources are down.
	outageTold time.Time
	// tooLarge says that the next entries may be too large to hold at once, as a turn does and an audit does not.
	tooLarge bool
	// limit is how long they get to answer.
	limit retry.Limit
}

// run returns nil when it is time for a new audit.
func (f *follower) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var beside sync.WaitGroup
	defer beside.Wait()
	defer cancel()
	beside.Go(func() { f.monitor.warnWhileStale(ctx) })
	for tick := time.Tick(followEvery); ; {
		heard := gate.Survey{}
		target, ok := f.ask(ctx, heard)
		if !ok || target.Size > f.edge.Size()+maxBacklog || len(f.rounds) > maxBacklog {
			return ctx.Err()
		}
		if f.awaited.Size > 0 {
			if err := f.advance(ctx, f.awaited); err != nil || f.tooLarge {
				return err
			}
		}
		if f.awaited.Size == 0 {
			if f.leftBehind(heard, target) {
				return ctx.Err()
			}
			if err := f.advance(ctx, target); err != nil || f.tooLarge {
				return err
			}
		}
		if alarm := f.monitor.unlessRaised(f.fork(heard)); alarm != nil {
			return alarm
		}
		if !f.unheard && f.edge.Size() >= target.Size {
			f.monitor.pulse.last.Store(&beat{f.edge.Size(), time.Now()})
		}
		select {
		case <-tick:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// ask returns the newest tree that an honest witness holds, and whether the
// epoch is still the same.
func (f *follower) ask(ctx context.Context, heard gate.Survey) (checkpoint.Tree, bool) {
	found, err := f.monitor.survey(ctx, &f.limit, heard)
	if ctx.Err() != nil {
		return checkpoint.Tree{}, false
	}
	trouble := ""
	if err != nil {
		trouble = "no quorum of witnesses answers; nothing new can be checked until one does"
	} else if found.Fence != nil {
		trouble = "the trustees have fenced this epoch; waiting for the next"
	}
	if trouble != f.trouble && trouble != "" {
		f.monitor.auditor.Log.Printf("%s", trouble)
	}
	f.trouble, f.unheard = trouble, err != nil
	// An outage is no reason for a new audit, which would hear no more.
	return found.Floor, err != nil || found.Chain.Current().Number == f.monitor.auditor.Chain.Current().Number
}

// leftBehind reports whether the witnesses have gone on to where the floor does not follow. The log key
// can show each its own sizes, and so save a forgery under a tree that none of them lists any more.
// Such a checkpoint may be a liar's, so only its size is used, to start an audit.
func (f *follower) leftBehind(heard gate.Survey, floor checkpoint.Tree) bool {
	e := f.monitor.auditor.Chain.Current()
	known := max(floor.Size, f.edge.Size())
	var ahead []uint64
	for _, status := range heard {
		if n := len(status.Recent); n == 0 || status.Recent[n-1].Size <= known {
			continue
		}
		last, err := status.Last(e)
		if err == nil && last.Size > known {
			ahead = append(ahead, last.Size)
		}
	}
	slices.Sort(ahead)
	slices.Reverse(ahead)
	// A survey ends with the quickest quorum, in which one honest witness may be all that shows a saved round.
	// But one is also all that a dead leader's last round may have reached, so it gets longer.
	return f.credible.overdue(known, ahead, e.Config.Witnesses.Credible(), withheldAfter) || f.claimed.overdue(known, ahead, 1, staleAfter)
}

// fork notices an honest witness on another branch. Otherwise an intruder could
// lead the monitor down a long, harmless branch, and save a forgery on a short one.
func (f *follower) fork(heard gate.Survey) *findings.Alarm {
	e := f.monitor.auditor.Chain.Current()
	forked, lowest := 0, f.edge.Size()
	for _, status := range heard {
		if status.Epoch != e.Number || len(status.Recent) == 0 {
			continue
		}
		last, err := status.Last(e)
		if err != nil || last.Size > f.edge.Size() || f.rounds[last] {
			continue
		}
		// Past the audited tree, every true checkpoint is in rounds.
		root, known := f.audited.RootAt(last.Size)
		if last.Size > f.audited.Size() || known && root != last.Root {
			forked++
			lowest = min(lowest, last.Size)
		}
	}
	// Fewer could all be liars.
	if forked < e.Config.Witnesses.Credible() {
		return nil
	}
	reason := fmt.Sprintf("%d witnesses have cosigned another history than the one being followed, so someone else has the log key", forked)
	return findings.NewAlarm(findings.AlarmFork, lowest-1, reason)
}

// advance checks the entries up to target, and returns an *Alarm for the first that is wrong.
func (f *follower) advance(ctx context.Context, target checkpoint.Tree) error {
	start := f.edge.Size()
	if target.Size <= start {
		return nil
	}
	entries, err := f.gather(ctx, target)
	if entries == nil {
		return err
	}
	f.own.Extend(start, entries)
	tail := replay.Log{Size: target.Size, Epochs: f.monitor.auditor.Chain.Effects(), NewReader: replay.ReaderOf(start, entries)}
	next, err := replay.Replay(ctx, tail, replay.Options{CheckSeals: true, Prior: replay.Prior{From: f.replayed}})
	if err != nil {
		return err
	}
	alarm := FirstForgery(next, start)
	if alarm == nil && next.FalseSeals.Count > 0 && (f.falseSeal == nil || followsTrueSeal(next.FalseSeals, entries, start)) {
		alarm = findings.WrongSealAlarm(next.FalseSeals.First)
	}
	if alarm == nil && next.FalseSeals.Count > 0 {
		since := append([][]byte{f.falseSeal}, entries...)
		alarm = firstUnlogged(start, next.FalseSeals.Last+1, func(index uint64) []byte { return since[index+1-start] })
	}
	if alarm == nil {
		alarm = f.monitor.firstIrregular(ctx, next, start)
	}
	last := entries[len(entries)-1]
	if f.falseSeal = nil; IsFalseSeal(last, next) {
		f.falseSeal = slices.Clone(last)
	}
	if alarm != nil {
		alarm.Through, alarm.SealsFalse = next.Size, f.falseSeal != nil
		return alarm
	}
	if alarm := f.monitor.unlessRaised(findings.UnsealedAlarm(last, target.Size, f.monitor.auditor.Chain.Current())); alarm != nil {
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
