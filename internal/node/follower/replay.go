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

// open reads the archive from index first up to a checkpoint. It hashes each chunk again, since the disk may have failed.
func (r replayer) open(ctx context.Context, first uint64, to cosigned) (replay.Log, *provenlog.Copies, error) {
	if err := errors.Join(r.archive.Log.Seal(), r.fetchAbsent(ctx, first)); err != nil {
		return replay.Log{}, nil, err
	}
	copies := provenlog.Sources{Locations: []string{r.archive.Dir}}.Open(ctx, to.chain)
	log := copies.Prove(to.note.Tree, provenlog.Lost(to.chain.Records(0)...))
	if log == nil {
		return replay.Log{}, nil, copies.OrUnread(fmt.Errorf("%s does not hold the log of checkpoint %s", r.archive.Dir, to.number))
	}
	input := r.withoutReaders(to)
	input.Stored, input.NewReader = log.Stored(), log.NewWholeReader
	return input, copies, nil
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

func (r replayer) withoutReaders(to cosigned) replay.Log {
	return replay.Log{Size: to.note.Size, Epochs: to.chain.Effects(), Machine: replay.Machine{Scratch: r.archive.Dir}}
}

// extend checks every change and seal from start to a checkpoint. last are its last entries, if any are at hand.
func (r replayer) extend(ctx context.Context, start replay.Start, to cosigned, last [][]byte) (_ *state.State, _ *findings.Alarm, err error) {
	input := r.withoutReaders(to)
	if uint64(len(last)) == input.Size-start.Size {
		input.NewReader = replay.ReaderOf(start.Size, last)
	} else if input, _, err = r.open(ctx, start.Size, to); err != nil {
		return nil, nil, err
	}
	input.Workers = min(runtime.GOMAXPROCS(0), 1+int((input.Size-start.Size)/entriesPerCore))
	result, alarm, err := withoutIrregular(replay.Options{CheckSeals: true}, input.Size, to.chain, start.Size, func(o replay.Options) (*replay.Result, error) { return replay.ReplayAfter(ctx, input, start, o) })
	if err != nil {
		return nil, nil, err
	}
	end, err := r.archive.Log.Entry(input.Size - 1)
	return result.State, cmp.Or(earlier(alarm, sealAlarm(result.FalseSeals)), findings.UnsealedAlarm(end, input.Size, to.chain.Current())), err
}

// withoutIrregular runs a replay, and returns the alarm for its first forged or irregular change from index first on. The
// rules apply an irregular change, so it then replays again as a recovery that voids such changes would, to keep them out of the feeds.
func withoutIrregular(options replay.Options, size uint64, chain *trust.Chain, first uint64, run func(replay.Options) (*replay.Result, error)) (*replay.Result, *findings.Alarm, error) {
	result, err := run(options)
	if err != nil {
		return nil, nil, err
	}
	alarm := monitor.FirstForgery(result, first)
	if irregular := findings.FirstIrregular(result, chain, first); irregular != nil {
		options.Pending.VoidIrregular = &rules.Stretch{First: irregular.Index, End: size}
		result, err = run(options)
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
	input, _, err := r.open(ctx, start.Size, to)
	if err != nil {
		return start, false
	}
	input.Size, input.Epochs = record.Head.Size, input.Epochs[:record.Epoch]
	result, err := replay.ReplayAfter(ctx, input, start, replay.Options{})
	if err != nil || result.State.Root() != record.StateRoot {
		return start, false
	}
	return replay.Start{State: result.State, Size: input.Size, Opened: len(input.Epochs)}, true
}

// whole checks every change from the founding to a checkpoint, and the last seal. The others cost
// more than another replay, and bear on no answer, so they are checked only to find where a false one began.
func (r replayer) whole(ctx context.Context, to cosigned) (*state.State, *findings.Alarm, error) {
	defer debug.FreeOSMemory() // of the replay's tables
	input, copies, err := r.open(ctx, 0, to)
	if err != nil {
		return nil, nil, err
	}
	if input.Certified, err = copies.Quarantine(ctx, to.chain.Records(0), [32]byte{}, input); err != nil {
		return nil, nil, err
	}
	options := replay.Options{IgnoreExpiries: true, ForLookups: true}
	dealtWith := findings.LatestRecoverySize(to.chain)
	result, alarm, err := withoutIrregular(options, input.Size, to.chain, dealtWith, func(o replay.Options) (*replay.Result, error) { return replay.Replay(ctx, input, o) })
	if err != nil {
		return nil, nil, err
	}
	// An epoch that has yet to log anything has sealed nothing.
	if alarm != nil || to.note.Tree == to.chain.Current().Record.Head {
		return result.State, alarm, nil
	}
	last, err := r.archive.Log.Entry(input.Size - 1)
	if err != nil || !monitor.IsFalseSeal(last, result) {
		return result.State, findings.UnsealedAlarm(last, input.Size, to.chain.Current()), err
	}
	found, err := replay.CheckSeals(ctx, input, replay.SealOptions{First: dealtWith, Signatures: result})
	return result.State, earlier(findings.WrongSealAlarm(input.Size-1), sealAlarm(found.False)), err
}
