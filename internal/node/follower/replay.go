package follower

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"

	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/monitor"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// entriesPerCore is the fewest entries that are worth another core.
const entriesPerCore = 1 << 14

// longestShortcut is the most entries that are replayed on one core, in the hope of sparing a replay of all.
const longestShortcut = 1 << 20

// A replayer works out legitimate states from an archive's log. Each method also returns the first
// change or seal since the latest recovery that it found to fail the rules.
type replayer struct{ archive *archive.Archive }

// job reads the archive from index first up to a checkpoint. It hashes each chunk again, since the disk may have failed.
func (r replayer) job(ctx context.Context, first uint64, to cosigned) (replay.Job, *provenlog.Copies, error) {
	if err := errors.Join(r.archive.Log.Seal(), r.fetchAbsent(ctx, first)); err != nil {
		return replay.Job{}, nil, err
	}
	copies := provenlog.Sources{Locations: []string{r.archive.Dir}}.Open(ctx, to.chain)
	log := copies.Prove(to.note.Tree, provenlog.Lost(to.chain.Records(0)...))
	if log == nil {
		return replay.Job{}, nil, copies.OrUnread(fmt.Errorf("%s does not hold the log of checkpoint %s", r.archive.Dir, to.number))
	}
	job := r.jobWithoutLog(to)
	job.Stored, job.NewReader = log.Stored(), log.NewWholeReader
	return job, copies, nil
}

// fetchAbsent fetches the segments from index first on that a catch-up has jumped over. Older ones can wait for Maintain.
func (r replayer) fetchAbsent(ctx context.Context, first uint64) error {
	if first == 0 {
		return r.archive.FetchAbsent(ctx)
	}
	for _, n := range r.archive.Log.Absent() {
		if n < first/segment.Size {
			continue
		}
		if _, err := r.archive.Check(ctx, n); err != nil {
			return err
		}
	}
	return nil
}

func (r replayer) jobWithoutLog(to cosigned) replay.Job {
	return replay.Job{Size: to.note.Size, Epochs: to.chain.Effects(), IgnoreExpiries: true, Scratch: r.archive.Dir}
}

// extend checks every change and seal from start to a checkpoint. last are its last entries, if any are at hand.
func (r replayer) extend(ctx context.Context, start replay.Start, to cosigned, last [][]byte) (_ *state.State, _ *findings.Alarm, err error) {
	job := r.jobWithoutLog(to)
	if uint64(len(last)) == job.Size-start.Size {
		job.NewReader = replay.ReaderOf(start.Size, last)
	} else if job, _, err = r.job(ctx, start.Size, to); err != nil {
		return nil, nil, err
	}
	job.CheckSeals, job.Workers = true, min(runtime.GOMAXPROCS(0), 1+int((job.Size-start.Size)/entriesPerCore))
	result, alarm, err := withoutIrregular(job, to.chain, start.Size, func(job replay.Job) (*replay.Result, error) { return replay.RunAfter(ctx, job, start) })
	if err != nil {
		return nil, nil, err
	}
	end, err := r.archive.Log.Entry(job.Size - 1)
	return result.State, cmp.Or(earlier(alarm, sealAlarm(result.FalseSeals)), findings.UnsealedAlarm(end, job.Size, to.chain.Current())), err
}

// withoutIrregular runs a job, and returns the alarm for its first forged or irregular change from index first on. The
// rules apply an irregular change, so it then runs the job as a recovery that voids such changes would, to keep them out of the feeds.
func withoutIrregular(job replay.Job, chain *trust.Chain, first uint64, run func(replay.Job) (*replay.Result, error)) (*replay.Result, *findings.Alarm, error) {
	result, err := run(job)
	if err != nil {
		return nil, nil, err
	}
	alarm := monitor.FirstForgery(result, first)
	if irregular := findings.FirstIrregular(result, chain, first); irregular != nil {
		job.Pending.VoidIrregular = &rules.Stretch{First: irregular.Index, End: job.Size}
		result, err = run(job)
		return result, earlier(alarm, irregular), err
	}
	return result, alarm, nil
}

func sealAlarm(found replay.FalseSeals) *findings.Alarm {
	if found.Count == 0 {
		return nil
	}
	return findings.WrongSealAlarm(found.First)
}

func earlier(a, b *findings.Alarm) *findings.Alarm {
	if a == nil || b != nil && b.Index < a.Index {
		return b
	}
	return a
}

// acrossRecovery returns the state with which the latest recovery before a checkpoint opened its epoch, if start
// leads to the root that the trustees signed. It does unless their ruling voids something that passed the rules.
func (r replayer) acrossRecovery(ctx context.Context, start replay.Start, to cosigned) (replay.Start, bool) {
	record := history.LatestRecovery(to.chain, to.number.Epoch)
	if start.Size > record.Head.Size || record.Head.Size-start.Size > longestShortcut {
		return start, false
	}
	job, _, err := r.job(ctx, start.Size, to)
	if err != nil {
		return start, false
	}
	job.Size, job.Epochs = record.Head.Size, job.Epochs[:record.Epoch]
	result, err := replay.RunAfter(ctx, job, start)
	if err != nil || result.State.Root() != record.StateRoot {
		return start, false
	}
	return replay.Start{State: result.State, Size: job.Size, Opened: len(job.Epochs)}, true
}

// whole checks every change from the founding to a checkpoint, and the last seal. The others cost
// more than another replay, and bear on no answer, so they are checked only to find where a false one began.
func (r replayer) whole(ctx context.Context, to cosigned) (*state.State, *findings.Alarm, error) {
	defer debug.FreeOSMemory() // of the replay's tables
	job, copies, err := r.job(ctx, 0, to)
	if err != nil {
		return nil, nil, err
	}
	if job.Certified, err = copies.Quarantine(ctx, to.chain.Records(0), [32]byte{}, job); err != nil {
		return nil, nil, err
	}
	job.ForLookups = true
	dealtWith := findings.LatestRecoverySize(to.chain)
	result, alarm, err := withoutIrregular(job, to.chain, dealtWith, func(job replay.Job) (*replay.Result, error) { return replay.Run(ctx, job) })
	if err != nil {
		return nil, nil, err
	}
	// An epoch that has yet to log anything has sealed nothing.
	if alarm != nil || to.note.Tree == to.chain.Current().Record.Head {
		return result.State, alarm, nil
	}
	last, err := r.archive.Log.Entry(job.Size - 1)
	if err != nil || !monitor.IsFalseSeal(last, result) {
		return result.State, findings.UnsealedAlarm(last, job.Size, to.chain.Current()), err
	}
	job.From = result
	found, err := replay.CheckSeals(ctx, job, dealtWith, nil)
	return result.State, earlier(findings.WrongSealAlarm(job.Size-1), sealAlarm(found.False)), err
}
