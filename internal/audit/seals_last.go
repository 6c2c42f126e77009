package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/memory"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/replay/worker"
	"meridian.example/cadastre/rules"
)

// checkLastSeal compares the head's last seal with the state that honest replicas would have
// had. They had every entry, and knew of no draft ruling. Call it after recallSeals.
func (a *Auditor) checkLastSeal(r *Result) {
	f := r.Findings
	// What a drafted record gives up is not among the holes, but the replay went without it too.
	lacksEntries := len(r.Holes) > 0 || firstNewGap(r.Replay.Gaps, f.Lost) != math.MaxUint64
	// An epoch that has yet to log anything has sealed nothing.
	if f.WrongSeal || lacksEntries || f.Head == a.Chain.Current().Record.Head {
		return
	}
	sealed, isSeal := entry.ParseSeal(r.Log.Tree.NewReader().Entry(f.Head.Size - 1))
	if !isSeal {
		return
	}
	if r.job.Pending.Reach() < f.Head.Size {
		// That state takes another replay, which must not keep writes stopped. See JudgeLastSeal.
		f.LastSealSkipped = true
		return
	}
	f.WrongSeal = sealed != r.undecided.State.Root()
}

// A replay without the ruling applies all that the ruling voids, which an intruder can make as slow as it
// likes. So it gets only the time that an honest log of that size could need. An intruder that uses that up
// gains nothing: nobody is then accused, and it could have hidden its false seals behind a true one anyway.
const (
	leastSealTime = 10 * time.Second
	// sealTimeEach is for one entry on one core, with the check of its signatures.
	sealTimeEach = 100 * time.Microsecond
	// mostWideRanges stops changes across many holdings early, whose verdicts fill the disk as well as memory.
	mostWideRanges = 1 << 22
)

// JudgeLastSeal makes the comparison that a ruling kept Examine from making. If it cannot, the findings
// go on saying that it was skipped. r may be from ReopenDocuments.
func (a *Auditor) JudgeLastSeal(ctx context.Context, r *Result) {
	f := r.Findings
	if !f.LastSealSkipped {
		return
	}
	if f.WrongSeal || f.Seals.Checked == f.Head && f.Seals.Unknowable == 0 {
		f.LastSealSkipped = false
		return
	}
	a.Log.Printf("replaying without the ruling, to compare the last seal")
	wrong, err := a.lastSealIsFalse(ctx, r)
	if err != nil {
		a.Log.Printf("the last seal is not compared, which audit --scan does: %v", err)
		return
	}
	f.WrongSeal, f.LastSealSkipped = wrong, false
}

func (a *Auditor) lastSealIsFalse(ctx context.Context, r *Result) (bool, error) {
	job, log, err := a.sealJob(ctx, r)
	if err != nil {
		return false, err
	}
	sealed, isSeal := entry.ParseSeal(log.Tree.NewReader().Entry(job.Size - 1))
	if !isSeal {
		return false, errors.New("no source gives it any more")
	}
	if r.unruledRoot.IsZero() {
		unruled, err := a.replayInTime(ctx, job)
		if err != nil {
			return false, err
		}
		r.unruledRoot = unruled.State.Root()
	}
	return r.unruledRoot != sealed, nil
}

var errTooSlow = errors.New("the replay without the ruling takes too long")

// replayInTime runs a replay without the ruling, or fails with errTooSlow.
func (a *Auditor) replayInTime(ctx context.Context, job replay.Job) (*replay.Result, error) {
	limit := cmp.Or(a.LastSealTime, leastSealTime+time.Duration(job.Size)*sealTimeEach/time.Duration(runtime.GOMAXPROCS(0)))
	ctx, cancel := context.WithTimeoutCause(ctx, limit, fmt.Errorf("%w (over %v)", errTooSlow, limit.Round(time.Second)))
	defer cancel()
	// Counts miss some kinds of work, so the heap is watched too. Building the state, which
	// cannot be stopped, copies what the replay holds: hence only half of the room.
	used := memory.InUse()
	most := used + (max(used, memory.Allowed())-used)/2
	ctx, stop := memory.Within(ctx, most, fmt.Errorf("%w: it needs over %d MiB of memory", errTooSlow, (most-used)>>20))
	defer stop()
	unruled, err := replay.RunWithin(ctx, job, mostWideRanges)
	if errors.Is(err, replay.ErrTooWide) {
		return nil, fmt.Errorf("%w: %w", errTooSlow, err)
	}
	return unruled, cmp.Or(context.Cause(ctx), err)
}

// unruledJob is the job of r's replay without the draft ruling.
func (r *Result) unruledJob(pool *worker.Pool) replay.Job {
	job := r.jobAgain(pool)
	job.Pending, job.Building, job.Progress = rules.Ruling{}, nil, nil
	if saved := r.job.From; saved != nil {
		job.Waypoints = withProgress{job.Waypoints, saved}
	}
	return job
}

// sealJob returns the replay whose state the head's last seal should hold, and the log that it reads.
func (a *Auditor) sealJob(ctx context.Context, r *Result) (job replay.Job, _ *provenlog.Log, err error) {
	if r.Replay != nil {
		return r.unruledJob(a.Pool), r.Log, nil
	}
	head, copies, records := r.Findings.Head, r.documents.copies, a.Chain.Records(0)
	log := copies.Prove(head, provenlog.Lost(records...))
	if log == nil {
		return job, nil, errors.New("the sources no longer hold the head")
	}
	job = replay.Job{
		IgnoreExpiries: true,
		Stored:         log.Stored(),
		NewReader:      log.NewWholeReader,
		Fleet:          a.Pool.For(log),
		Scratch:        a.Dir,
		Workers:        a.Workers,
	}
	job.Certified, err = copies.Quarantine(ctx, records, entry.Hash{}, job)
	job.Size, job.Epochs = head.Size, a.Chain.Effects()
	return job, log, err
}

// withProgress adds the saved progress to some waypoints. A monitor's had no ruling, and is of nearly the whole log.
type withProgress struct {
	replay.Waypoints
	saved *replay.Result
}

func (w withProgress) Sizes() []uint64 {
	return slices.Sorted(slices.Values(append(w.Waypoints.Sizes(), w.saved.Size)))
}

func (w withProgress) Load(size uint64) *replay.Result {
	if size == w.saved.Size {
		return w.saved
	}
	return w.Waypoints.Load(size)
}
