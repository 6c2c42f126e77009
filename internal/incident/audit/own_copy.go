package audit

import (
	"context"
	"slices"
	"time"

	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// The own copy must not hide that every source has lost some entries. To ask about all of it takes as long as the log is, so
// the monitor does that every askEvery. Whoever waits for an audit or a fence is held up only if nobody has asked for twice as long.
const askEvery = 24 * time.Hour

// An asking is the last time that the sources were asked about all of the own copy.
type asking struct {
	Version int       `json:"version"`
	Time    time.Time `json:"time"`
	// OnlyKept are the chunks that no source has shown since.
	OnlyKept []uint64 `json:"only_kept"`
}

// due returns those of the unshown chunks to ask about now, and the time for which the others are then accounted.
func (last asking) due(unshown []uint64, now time.Time, every time.Duration) (chunks []uint64, asOf time.Time) {
	// One segment takes one call, which is not worth saving.
	if age := now.Sub(last.Time); last.Version != 1 || age < 0 || age >= every || len(unshown) <= segment.Chunks {
		return unshown, now
	}
	return slices.DeleteFunc(slices.Clone(unshown), func(n uint64) bool {
		_, isListed := slices.BinarySearch(last.OnlyKept, n)
		return !isListed
	}), last.Time
}

// ChunksInDoubt returns those of the own copy that the sources are to be asked about now, after a reading.
func (a *Auditor) ChunksInDoubt(read *provenlog.Log) []uint64 {
	chunks, _ := a.chunksInDoubt(read.Unshown())
	return chunks
}

func (a *Auditor) chunksInDoubt(unshown []uint64) (chunks []uint64, asOf time.Time) {
	var last asking
	if workdir.ReadJSON(a.Dir, workdir.AskedFile, &last) != nil {
		last = asking{} // then all are
	}
	every := 2 * askEvery
	if a.Purpose.isMonitors() {
		every = askEvery
	}
	return last.due(unshown, time.Now(), every)
}

// askAboutCopy sets r.OnlyKept, if that is among the audit's purposes.
func (a *Auditor) askAboutCopy(ctx context.Context, r *Result) (err error) {
	asks := a.Purpose == ForOldSeals || a.Purpose == ForOperator && !r.Findings.Trial
	// These ask nobody, but their first reading shows as much.
	reads := a.Purpose == ForMonitor || a.Purpose == BeforeFence && !a.Unreported
	if !asks && !reads || a.Dir == "" || a.Scan { // a scan has read every source
		return nil
	}
	unshown := r.Log.Unshown()
	if !asks && len(unshown) > 0 {
		return nil
	}
	chunks, asOf := a.chunksInDoubt(unshown)
	if len(chunks) < len(unshown) {
		a.Log.Printf("the sources were last asked about this directory's copy at %s: audit --scan reads them now", asOf.UTC().Format(time.RFC3339))
	}
	if r.OnlyKept, err = r.Log.OnlyKept(ctx, chunks); err != nil {
		return err
	}
	if err := workdir.WriteJSON(a.Dir, workdir.AskedFile, asking{1, asOf, r.OnlyKept}, 0o644); err != nil {
		a.Log.Printf("the next audit here will ask the sources again: %v", err)
	}
	return nil
}
