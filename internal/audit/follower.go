package audit

import (
	"context"
	"fmt"
	"sync"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/merkle"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/sleep"
	"meridian.example/cadastre/internal/witness/gate"
)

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
	// An outage is no reason for a new audit, which would hear no more.
	return found.Floor, err != nil || found.Chain.Current().Number == f.Chain.Current().Number
}

// fork notices an honest witness on another branch. Otherwise an intruder could
// lead the monitor down a long, harmless branch, and save a forgery on a short one.
func (f *follower) fork(heard gate.Survey) *Alarm {
	e := f.Chain.Current()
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
	return newAlarm(AlarmFork, lowest-1, reason)
}

// advance checks the entries up to target, and returns an *Alarm for the first that is wrong.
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
		return newAlarm(AlarmWithheld, start, reason)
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
			return forgeryAlarm(describeLine(line))
		}
	case next.FalseSeals.Count > 0:
		return wrongSealAlarm(next.FalseSeals.First)
	}
	if alarm := f.firstIrregular(ctx, next, start); alarm != nil {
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

// fetch returns the entries that lead from the edge to target.
// The source that worked last gets a short start, so the others are seldom asked.
func (f *follower) fetch(ctx context.Context, target checkpoint.Tree) [][]byte {
	type fetched struct {
		location string
		entries  [][]byte
	}
	locations := f.followed()
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout+time.Duration(target.Size-f.edge.Size())*50*time.Microsecond)
	defer cancel()
	results := make(chan fetched, len(locations))
	edge := f.edge
	best := f.best
	for _, location := range locations {
		go func() {
			if best != "" && location != best {
				sleep.For(ctx, followEvery/2)
			}
			results <- fetched{location, provenlog.Extension(ctx, location, edge, target)}
		}()
	}
	for range locations {
		if r := <-results; r.entries != nil {
			f.best = r.location
			return r.entries
		}
	}
	return nil
}

// firstIrregular returns the alarm for the first irregular change that the follower
// has just replayed, from index first on, or nil.
func (f *follower) firstIrregular(ctx context.Context, next *replay.Result, first uint64) *Alarm {
	lapsed, undated := f.witnessed().lapsed(ctx, next, first)
	if undated > 0 {
		f.Log.Printf("WARNING: too few witnesses answer to tell whether %d transfers had lapsed; the next audit asks again", undated)
	}
	found := findIrregular(next, first, firstNewGap(next.Gaps, nil), lapsed)
	if len(found) == 0 {
		return nil
	}
	for remark := range next.Remarks(found[0].index) {
		c := describeRemark(remark)
		c.Irregular, c.Doubtful = found[0].kind, found[0].doubtful
		return irregularAlarm(c)
	}
	return nil
}
