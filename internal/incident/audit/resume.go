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

// resume returns the first of these that the head is proven to contain: From, the saved progress, a waypoint. It may return nil.
func (a *Auditor) resume(tree *stitch.Tree, waypoints *saved.Waypoints) *saved.Progress {
	read := a.Progress
	a.Progress = nil // a later audit must read what this one saves
	if a.Scan {      // which is to read every entry again
		return nil
	}
	if held := a.From.progress(); held != nil && held.Fits(a.Chain.ID(), tree) == nil {
		return held
	}
	if read == nil {
		read = saved.Prefetch(a.prepareTrial(), a.Dir)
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
func (a *Auditor) expectCounted(tree *stitch.Tree, reach uint64) func() *replay.Result {
	if reach >= tree.Size() || a.Scan {
		return nil
	}
	if held := a.From.progress(); held != nil && held.Unruled != nil && held.Fits(a.Chain.ID(), tree) == nil {
		return func() *replay.Result { return held.Unruled }
	}
	return saved.ExpectUnruled(a.Dir, a.Chain.ID(), tree, reach)
}

// recallHearing gives a hearing what the one before it found.
func (a *Auditor) recallHearing(h *ruling.Hearing, earlier *saved.Progress, counted func() *replay.Result) {
	h.Counted = counted
	if a.From != nil {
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

// confirmHoles checks that the holes which a record would give up are the very ones that the replay went without.
// Each gap of the earlier progress is tried again. The purpose decides how much else of its entries is.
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
	case a.Purpose == ForTrustee:
		f.ResumedRead, err = earlier.Read, read.ProbeGaps(ctx, gaps)
	case a.Purpose.isMonitors() || f.Trial:
		f.ResumedRead, err = earlier.Read, read.Probe(ctx, size, gaps)
	case a.Purpose == InFull:
		a.Log.Printf("checking that the sources still hold those %d entries", size)
		err = read.ProveRest(ctx)
	default:
		a.Log.Printf("checking that the sources still hold those %d entries, but for any in this directory's own copy", size)
		err = read.ProveUnkept(ctx)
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
