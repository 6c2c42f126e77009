package recheck

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/incident/workdir/saved"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/replay/worker"
	"meridian.example/cadastre/trust"
)

// Recomputed says what the replay behind a true certificate covered.
type Recomputed struct {
	Changes uint64
	// Uncompared are the vouched bases that it could not show to be true or false.
	Uncompared []trust.SignedBase
}

// Recompute replays copies of the log and checks that both roots in a verified certificate follow from it.
// It goes on from an audit in dir, unless that is "", and saves nothing there. pool may be nil.
func Recompute(ctx context.Context, dir string, pool *worker.Pool, v *certificate.Verified, sources provenlog.Sources, log *progress.Log) (*Recomputed, error) {
	if err := sources.Check(); err != nil {
		return nil, err
	}
	if dir != "" {
		lock, err := durable.Lock(dir)
		if err != nil {
			return nil, err
		}
		defer func() { _ = lock.Close() }()
		sources.OwnCopy = filepath.Join(dir, workdir.CopyDir)
	}
	record := v.Record
	ctx, sources.Patient = direct.ThroughBreaks(ctx), true
	copies := sources.Open(ctx, v.Chain)
	tree := copies.Pool.Prove(record.Head.Size, record.Head.Root, stitch.Exhaustive)
	if tree == nil {
		return nil, errors.Join(ctx.Err(), copies.OrUnread(fmt.Errorf("these copies do not hold the certificate's head of %d entries: add another with --log", record.Head.Size)))
	}
	if bad := v.Chain.CheckUpkeeps(tree.RootAt); bad != nil {
		return nil, fmt.Errorf("the certificate is WRONG, since it gives nothing up for this: %w", bad)
	}
	read := provenlog.NewLog(tree, provenlog.Lost(v.Chain.Records(0)...))
	read.Progress = log
	meter := read.Meter(ctx, "replay", 0)
	defer meter.Stop()
	records := v.Chain.Records(0)
	input := replay.Log{Stored: read.Stored(), Fleet: pool.For(read), NewReader: read.NewReader}
	// The last record is the one being checked, so only the quarantine before it is taken as given.
	certified, err := copies.Quarantine(ctx, records[:len(records)-1], record.Adopted, input)
	if lost, ok := errors.AsType[*provenlog.LostQuarantine](err); ok {
		return nil, copies.OrUnread(fmt.Errorf("the certificate is NOT PROVEN, and may have let an old forgery back in: %w. Give that recovery's certificate with --certificate, or a mirror with --log", lost))
	}
	if err != nil {
		return nil, err
	}
	input.Size = tree.Size()
	input.Epochs = v.Chain.Effects()
	input.Certified = certified
	options := replay.Options{IgnoreExpiries: true, Observers: replay.Observers{Progress: meter.Set}}
	if dir != "" {
		options.Prior = priorIn(&saved.Waypoints{Dir: dir, Registry: v.Chain.ID(), Tree: tree, Log: log}, provenlog.Lost(records...))
	}
	compared := compareBases(ctx, v.Chain, tree, sources, log)
	options.Bases = compared.OnTheWay()
	result, err := replay.Replay(ctx, input, options)
	if err != nil {
		return nil, err
	}
	if missing := provenlog.SpansOf(read.NewHoles()); len(missing) > 0 {
		return nil, copies.OrUnread(fmt.Errorf("these copies lack %s: add another with --log", missing[0]))
	}
	// A false base comes first, since it is how honest trustees could have signed wrong roots.
	options.Fallback, options.From, options.Progress = options.From, result, nil
	if err := errors.Join(refuseFalseBases(ctx, compared, copies, input, options), checkRoots(v, result, input)); err != nil {
		return nil, err
	}
	return &Recomputed{Changes: result.Changes, Uncompared: compared.Uncompared()}, nil
}

func checkRoots(v *certificate.Verified, result *replay.Result, input replay.Log) error {
	record, certified := v.Record, input.Certified
	if root := result.Ledger.Root(); root != record.QuarantineRoot {
		if certified != nil && v.Quarantined < certified.Len() {
			return fmt.Errorf("the certificate is WRONG: it releases changes that the recovery before it quarantined. That one has %d verdicts, and this one only %d",
				certified.Len(), v.Quarantined)
		}
		return fmt.Errorf("the certificate is WRONG: the log gives %d verdicts with root %s, and it has %d with root %s",
			result.Ledger.Len(), root, v.Quarantined, record.QuarantineRoot)
	}
	wrong, err := CheckVerdictIndex(result.Ledger, v.Chain, record, input.Scratch)
	if err != nil {
		return err
	}
	if wrong != "" {
		return fmt.Errorf("the certificate is WRONG: %s", wrong)
	}
	if root := result.State.Root(); root != record.StateRoot {
		return fmt.Errorf("the certificate is WRONG: the log gives state root %x, and it has %s", root, record.StateRoot)
	}
	return nil
}

// priorIn lets a replay start from the progress or a waypoint in an audit's directory. A certificate
// gives up just its own holes, so progress that went without any other entries is of no use.
func priorIn(kept *saved.Waypoints, lost merkle.Holes) replay.Prior {
	earlier, err := saved.Read(kept.Dir, workdir.ProgressFile)
	if err != nil || earlier.Fits(kept.Registry, kept.Tree) != nil {
		earlier = kept.Latest()
	}
	var gaps replay.Gaps
	for _, span := range provenlog.SpansOf(lost) {
		gaps = append(gaps, replay.Gap(span))
	}
	if earlier == nil || !slices.Equal(earlier.Replay.Gaps, gaps.Within(0, earlier.Tree.Size)) {
		kept.Log.Printf("reading the whole log, since %s has no progress that leads to this certificate", kept.Dir)
		return replay.Prior{}
	}
	kept.Log.Printf("resuming: the signatures of %d entries were checked before", earlier.Tree.Size)
	return replay.Prior{From: earlier.Replay, Waypoints: kept}
}
