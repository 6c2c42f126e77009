package audit

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir/saved"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/trust"
)

// errOtherHoles ends an examination that went on from progress of other entries than the sources hold.
var errOtherHoles = errors.New("the entries that are in no source are not the same as then")

// progress is what a later audit can go on from, or nil. r may be nil.
func (r *Result) progress() *saved.Progress {
	if r == nil || r.Replay == nil {
		return nil
	}
	return r.saved
}

// resumeOn gathers the progress that rests on a base, or on none if that is nil.
func (e *examination) resumeOn(base *trust.SignedBase) *start {
	a, r := e.Auditor, e.r
	tree, reach, held := r.Head.Tree, r.Findings.Ruling.Reach(), a.heldOn(base)
	s := &start{base: base, kept: &saved.Waypoints{Dir: saved.Folder(a.Dir, a.shelf(base)), Registry: a.Chain.ID(), Tree: tree, Log: a.Log}}
	var read func() (*saved.Progress, error)
	if a.shelf(base) == nil {
		if e.keepWaypoints && !a.Scan && reach < tree.Size() && a.expected == nil {
			a.expected = saved.ExpectWaypoint(a.Dir, reach)
		}
		s.kept.Early, a.expected = a.expected, nil
		read, a.Progress = a.Progress, nil // a later audit must read what this one saves
	}
	if e.afresh {
		read = func() (*saved.Progress, error) { return nil, errOtherHoles }
	}
	s.waypoints, s.counted = s.kept, a.expectCounted(s.kept.Dir, held, tree, reach)
	if s.earlier = a.resume(held, read, s.kept); s.earlier != nil && s.earlier.Tree.Size >= a.progressEnd(base) {
		s.earlier = s.kept.LatestUpTo(a.progressEnd(base) - 1)
	}
	return s
}

// resume returns the first of these that the head is proven to contain: held, the saved progress, a waypoint. It may return nil.
// read, unless nil, is reading the saved progress already.
func (a *Auditor) resume(held *saved.Progress, read func() (*saved.Progress, error), waypoints *saved.Waypoints) *saved.Progress {
	tree := waypoints.Tree
	switch {
	case a.Scan: // which is to read every entry again
		return nil
	case held != nil && held.Fits(a.Chain.ID(), tree) == nil:
		return held
	case read == nil:
		read = saved.Prefetch(a.prepareTrial(), waypoints.Dir)
	}
	s, err := read()
	if err == nil {
		err = s.Fits(a.Chain.ID(), tree)
	}
	switch {
	case err == nil:
		return s
	case errors.Is(err, fs.ErrNotExist):
		return waypoints.Latest() // the first audit here may have been killed on its way
	case !errors.Is(err, errOtherHoles):
		if s = waypoints.Latest(); s != nil {
			a.Log.Printf("going back to entry %d, since the saved progress is of no use: %v", s.Tree.Size, err)
			return s
		}
	}
	a.Log.Printf("starting afresh, since the saved progress is of no use: %v", err)
	return nil
}

// expectCounted returns ruling.Hearing.Counted, and starts to read the saved one if it will be needed.
func (a *Auditor) expectCounted(dir string, held *saved.Progress, tree *stitch.Tree, reach uint64) func() *replay.Result {
	if reach >= tree.Size() || a.Scan {
		return nil
	}
	if held != nil && held.Unruled != nil && held.Fits(a.Chain.ID(), tree) == nil {
		return func() *replay.Result { return held.Unruled }
	}
	return saved.ExpectUnruled(dir, a.Chain.ID(), tree, reach)
}

// expectUnruled returns replay.Prior.Unruled, and starts to read the saved one if the earlier progress has none.
func (a *Auditor) expectUnruled(from *start, reach uint64) func() *replay.Result {
	switch earlier, tree := from.earlier, from.kept.Tree; {
	case earlier == nil || earlier.Tree.Size != tree.Size() || reach >= tree.Size():
		return nil
	case earlier.Unruled != nil:
		return func() *replay.Result { return earlier.Unruled }
	case earlier.Draft.IsZero() && earlier.Replay.State != nil:
		return nil // it is the replay's From
	default:
		return saved.ExpectWithoutDraft(from.kept.Dir, a.Chain.ID(), tree)
	}
}

// recallHearing gives a hearing what the one before it found.
func (a *Auditor) recallHearing(h *ruling.Hearing, earlier *saved.Progress, counted func() *replay.Result) {
	h.Counted = counted
	if a.heldOn(h.Findings.Base) != nil {
		h.Earlier = a.From.Unruled
	}
	if earlier != nil {
		h.Decided = earlier.Replay
	}
}

// keepHearing adds a finished hearing's replays to the progress.
func (r *Result) keepHearing(h *ruling.Hearing, earlier *saved.Progress) {
	if h.Undecided != h.Replay {
		r.saved.Undecided = h.Undecided
	}
	if r.Unruled = h.Unruled; h.Unruled != nil {
		r.saved.Unruled, r.saved.Reach = h.Unruled.Replay, r.Findings.Ruling.Reach()
	}
	r.saved.Succeed(earlier)
}

// inDoubt returns the entries that some progress went without, and those of its own that the draft calls lost.
// What it says of any later entry holds only if the sources still have just what it had of those.
func (a *Auditor) inDoubt(p *saved.Progress) replay.Gaps {
	spans := slices.Clone(p.Replay.Gaps)
	for _, lost := range a.Draft.GiveUp.Entries {
		if end := min(lost.End, p.Tree.Size); lost.First < end {
			spans = append(spans, replay.Gap{First: lost.First, End: end})
		}
	}
	return spans
}

// confirmHoles checks that the holes which a record would give up are the very ones that the replay went without.
// Each gap of the earlier progress is tried again, and all that the draft gives up. The purpose decides how much else of its entries is.
func (a *Auditor) confirmHoles(ctx context.Context, r *Result, earlier *saved.Progress) (err error) {
	read, f := r.Log, r.Findings
	if earlier == nil {
		if !read.Lacks(r.Replay.Gaps) {
			return provenlog.ErrSourceChanged
		}
		return nil
	}
	size, gaps := earlier.Tree.Size, earlier.Replay.Gaps
	switch {
	case a.Purpose.isTrustees():
		f.ResumedRead, err = earlier.Read, read.ProbeGaps(ctx, a.inDoubt(earlier))
	case a.Purpose.isMonitors() || f.Trial:
		f.ResumedRead, err = earlier.Read, read.Probe(ctx, size, a.inDoubt(earlier))
	case a.Purpose == InFull:
		a.Log.Printf("checking that the sources still hold those %d entries", size)
		err = read.ProveRest(ctx)
	default:
		a.Log.Printf("checking that the sources still hold those %d entries, but for any in this directory's own copy", size)
		if err = read.ProveSpans(ctx, a.Draft.GiveUp.Entries); err == nil { // The own copy may claim those unread.
			err = read.ProveUnkept(ctx)
		}
		for chunk := range size / stitch.ChunkSize {
			if f.ResumedRead.IsZero() && read.Kept(chunk) {
				f.ResumedRead = earlier.Read
			}
		}
	}
	if err != nil {
		return err
	}
	// What the progress says of documents is of the entries that it had, too.
	if !read.Lacks(r.Replay.Gaps) || !slices.Equal(r.Replay.Gaps.Within(0, size), gaps) {
		return errOtherHoles
	}
	return nil
}
