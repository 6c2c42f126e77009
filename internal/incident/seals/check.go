// Package seals checks that the states which the replicas sealed were the true ones.
//
// An intruder needs no forged change: one false seal, cosigned, proves any lookup.
// Checking every seal takes as long again as a replay, so it is paid for once, and
// the directory records how far that has got.
package seals

import (
	"context"
	"fmt"
	"slices"
	"sort"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/sources"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/replay/worker"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// A Check compares the seals of a log that an audit has replayed with its states, and adds the outcome to the findings.
type Check struct {
	Chain    *trust.Chain
	Findings *findings.Findings
	// Input, Pending and Prior gave Replay, by reading Entries from Copies. Holes are what none of those had.
	Input   replay.Log
	Pending rules.Ruling
	Prior   replay.Prior
	Replay  *replay.Result
	Entries *provenlog.Log
	Copies  *provenlog.Copies
	Holes   merkle.Holes
	// Pool, unless nil, is the workers to use.
	Pool *worker.Pool

	// Passed are the seals that the replay checked on its way, of those that Unchecked named.
	Passed []replay.CheckedSeals

	// OnlyRecalled says that Run will not be called.
	OnlyRecalled bool
	// Hurried has Run check only a few, for somebody who waits to sign or to follow.
	Hurried bool
	// Scan and Overdue each have Run check the seals however long that takes. Overdue is for those that
	// earlier audits left, or that another release called false, in which case Recall sets it.
	Scan, Overdue bool
	// Allowance, unless nil, replaces that of a replay without the ruling.
	Allowance *replay.Cost

	// Dir is the audit's directory.
	Dir string
	Log *progress.Log
}

// quickSeals is how many entries' seals a hurried audit checks: a few seconds' work.
const quickSeals = 1 << 18

// quickCrowding is how many irregular new records there may be among them.
const quickCrowding = 256

// savedSeals is the content of SealsFile.
type savedSeals struct {
	Version int `json:"version"`
	findings.Seals
}

// sealsVersion keeps releases up to 0.11.0, which read no envelope, from believing the file.
const sealsVersion = 4

// Unchecked returns the stretches whose seals the audit's own replay can check: those that no earlier
// run did, and in which it has the states that the replicas had. It does not need Replay.
func (c *Check) Unchecked() (stretches []rules.Stretch) {
	var known savedSeals
	if workdir.ReadJSON(c.Dir, workdir.SealsFile, &known) != nil || !c.Entries.Tree.Contains(known.Checked.Size, known.Checked.Root) {
		known = savedSeals{}
	}
	for first := known.Checked.Size; first < c.Input.Size; {
		stretch, since := c.epochsAt(first)
		ruling, _ := c.rulingAfter(stretch)
		if end := min(stretch.Size, ruling.Reach(), c.Pending.Reach()); first < end && c.statesKnowable(stretch, since) {
			stretches = append(stretches, rules.Stretch{First: first, End: end})
		}
		first = stretch.Size
	}
	return stretches
}

// Recall gives the findings what earlier runs found. It checks nothing, so
// that a recovery never waits for it.
func (c *Check) Recall() {
	f := c.Findings
	var known savedSeals
	if err := workdir.ReadJSON(c.Dir, workdir.SealsFile, &known); err != nil {
		c.Log.Printf("the seals will be checked afresh: %v", err)
		c.Overdue = c.Overdue || len(known.False) > 0 // an accusation is settled, and not just dropped
		if c.OnlyRecalled && len(known.False) > 0 && c.Entries.Tree.Contains(known.Checked.Size, known.Checked.Root) {
			f.Seals.False = known.False
		}
	} else if known.Checked.Size > 0 && c.Entries.Tree.Contains(known.Checked.Size, known.Checked.Root) {
		f.Seals = known.Seals
	}
	var err error
	if f.Alarms, err = findings.ReadAlarms(c.Dir, c.Chain); err != nil {
		c.Log.Printf("WARNING: the monitor's earlier alarms are unknown: %v", err)
	}
	f.WrongSeal = f.FirstFalseSeal(findings.LatestRecoverySize(c.Chain)) != 0
}

// Run checks the seals that no earlier run did, up to the first missing entry, unless it is Hurried and there are many.
func (c *Check) Run(ctx context.Context) error {
	err := c.run(ctx)
	if err != nil && len(c.Holes) > 0 { // the audit ends with its refusal, which says more
		c.Log.Printf("the seals before the missing entries stay unchecked: %v", err)
		return ctx.Err()
	}
	return err
}

func (c *Check) run(ctx context.Context) error {
	f := c.Findings
	next := f.Seals.Checked.Size
	last := max(next, min(f.Head.Size, f.FirstMissing()))
	// Each record in a crowd makes the trie copy all the others, so a flood of them takes minutes.
	crowding := f.Irregulars.Kinds[rules.Crowded] + f.Irregulars.Kinds[rules.PartOfName]
	slow := c.Hurried && (last-next > quickSeals || crowding > quickCrowding)
	left := slices.DeleteFunc(slices.Clone(f.Seals.Left), func(s rules.Stretch) bool { return s.End > f.FirstMissing() })
	if !c.checksAll() {
		// A draft that has since been withdrawn may be all that held an earlier audit up.
		left = slices.DeleteFunc(left, func(s rules.Stretch) bool { return c.isRuledOn(s) || c.Hurried && s.End-s.First > quickSeals })
	}
	todo := last - next + findings.EntriesIn(left)
	if todo == 0 || slow && !c.checksAll() {
		return nil
	}
	meter := c.Log.Meter("seals", todo)
	defer meter.Stop()
	var done uint64
	report := func(more uint64) { meter.Set(done + more) }
	for _, stretch := range left {
		if _, err := c.checkToRecovery(ctx, stretch.First, report); err != nil {
			return err
		}
		// What is still left of it has been put last.
		at := slices.IndexFunc(f.Seals.Left, func(s rules.Stretch) bool { return s.First == stretch.First })
		f.Seals.Left = slices.Delete(f.Seals.Left, at, at+1)
		f.Seals.Unknowable -= stretch.End - stretch.First
		done += stretch.End - stretch.First
	}
	f.Seals.Stopped = ""
	for next < last && f.Seals.Stopped == "" {
		end, err := c.checkToRecovery(ctx, next, report)
		if err != nil {
			return err
		}
		next, done = end, done+end-next
	}
	if next == f.Head.Size {
		f.Seals.Checked = f.Head
	} else if root, known := c.Entries.Tree.RootAt(next); known {
		f.Seals.Checked = checkpoint.Tree{Size: next, Root: root}
	} else {
		return provenlog.ErrSourceChanged
	}
	if err := c.endDisprovedAlarms(); err != nil {
		return err
	}
	f.WrongSeal = f.WrongSeal || f.FirstFalseSeal(findings.LatestRecoverySize(c.Chain)) != 0
	return workdir.UpdateJSON(c.Dir, workdir.SealsFile, func(saved *savedSeals) {
		// A monitor checks old seals beside its other audits, which may have got further.
		if saved.Checked.Size <= next || len(saved.Left) > len(f.Seals.Left) || !c.Overdue {
			*saved = savedSeals{sealsVersion, f.Seals}
		}
	})
}

// endDisprovedAlarms ends those at seals that a whole check has found true. The workers of release 0.11.0 could raise one.
func (c *Check) endDisprovedAlarms() error {
	f := c.Findings
	isDisproved := func(a findings.Alarm) bool {
		// The alarm must be about this very branch: only escrow leaves one, and a later epoch may have replaced its end.
		sealedIn := signers.EpochAt(c.Chain, a.Index)
		return a.Kind == findings.AlarmWrongSeal && a.Index < f.Head.Size && sealedIn.Escrows() && sealedIn.Number <= a.Epoch &&
			!slices.ContainsFunc(f.Seals.False, func(found replay.FalseSeals) bool { return found.First <= a.Index && a.Index <= found.Last })
	}
	if f.Seals.Checked != f.Head || f.Seals.Unknowable > 0 || !slices.ContainsFunc(f.Alarms, isDisproved) {
		return nil
	}
	c.Log.Printf("an earlier alarm at a seal is ended, since that seal has been checked again, and is true")
	f.Alarms, f.WrongSeal = slices.DeleteFunc(f.Alarms, isDisproved), false
	return findings.DisproveAlarms(c.Dir, isDisproved)
}

// checkToRecovery checks the seals from entry first up to the next recovery, or the head, and adds
// the outcome to the findings. It returns the entry from which to go on.
func (c *Check) checkToRecovery(ctx context.Context, first uint64, report func(uint64)) (uint64, error) {
	known := &c.Findings.Seals
	stretch, since := c.stretchAt(first)
	isClosed := len(stretch.Epochs) < len(c.Input.Epochs)
	isKnowable := c.statesKnowable(stretch, since)
	ruling, isCertified := c.rulingAfter(stretch)
	if missing := c.Findings.FirstMissing(); missing < stretch.Size { // it may turn up, and a later audit then goes on from there
		stretch, isClosed, isCertified = stretch.EndingAt(missing), false, false
	}
	if !isKnowable {
		known.Unknowable += stretch.Size - first
		return stretch.Size, nil
	}
	whole := rules.Stretch{First: since, End: stretch.Size}
	var passed uint64
	if at := slices.IndexFunc(c.Passed, func(p replay.CheckedSeals) bool { return p.First == first && p.End <= stretch.Size }); at >= 0 {
		addFalse(known, whole, c.Passed[at].False)
		passed, first = c.Passed[at].End-first, c.Passed[at].End
	}
	o := replay.SealOptions{First: first, Progress: func(more uint64) { report(passed + more) }}
	o.LeavesCostly = !c.checksAll() || slices.ContainsFunc(known.False, func(f replay.FalseSeals) bool { return whole.Contains(f.First) })
	found, end, err := c.checkStretch(ctx, stretch, o, since, ruling)
	if err != nil {
		for i, src := range c.Copies.Opened {
			sources.NoteUnread(src, &c.Findings.Sources[i])
		}
		return first, fmt.Errorf("checking the seals from entry %d: %w", first, c.Copies.MissingOrUnread(err))
	}
	addFalse(known, whole, found)
	rest := rules.Stretch{First: end, End: stretch.Size}
	switch {
	case end == stretch.Size:
	case c.checksAll() && (isCertified || isClosed && ruling.Reach() > end):
		known.TooCostly = append(known.TooCostly, rest)
	case isClosed: // the seals after the recovery owe these nothing
		known.Left = append(known.Left, rest)
	case c.checksAll():
		known.Stopped = findings.SealsTooLarge // the draft may never be signed, so the rest is left to a later audit
		return end, nil
	default:
		known.Stopped = findings.SealsLeft
		return end, nil
	}
	known.Unknowable += stretch.Size - end
	return stretch.Size, nil
}

// stretchAt returns the log that ends at the first recovery after index, as
// replicas then saw it, and where the recovery before that begins.
func (c *Check) stretchAt(index uint64) (stretch replay.Log, since uint64) {
	stretch, since = c.epochsAt(index)
	// The replay's own log may compare every copy of each chunk, which has been done.
	log := c.Entries.Again()
	stretch.Stored = log.Stored()
	stretch.NewReader, stretch.Fleet = log.NewWholeReader, c.Pool.For(log)
	return stretch, since
}

// epochsAt is stretchAt, for a log that will not be read.
func (c *Check) epochsAt(index uint64) (stretch replay.Log, since uint64) {
	stretch = c.Input
	if i := slices.IndexFunc(stretch.Epochs, func(e rules.Epoch) bool { return e.IsRecovery() && e.Index > index }); i >= 0 {
		stretch.Size = stretch.Epochs[i].Index
		stretch.Epochs = stretch.Epochs[:i]
		stretch.Certified = nil
	}
	for _, e := range stretch.Epochs {
		if e.IsRecovery() {
			since = e.Index
		}
	}
	return stretch, since
}

func (c *Check) statesKnowable(stretch replay.Log, since uint64) bool {
	return statesKnowable(provenlog.Lost(c.Chain.Records(0)...), since, stretch.Size, len(stretch.Epochs) < len(c.Input.Epochs))
}

// statesKnowable reports whether the states from since to end can be worked out. Only
// the latest recovery's own state is known to have gone without the lost entries.
func statesKnowable(lost merkle.Holes, since, end uint64, recoveredAgain bool) bool {
	return !slices.ContainsFunc(lost, func(h merkle.Subtree) bool {
		return h.First() < end && (recoveredAgain || h.First() >= since)
	})
}

// addFalse takes false seals of a stretch between recoveries, which come after any that are known of it.
func addFalse(s *findings.Seals, in rules.Stretch, found replay.FalseSeals) {
	at := sort.Search(len(s.False), func(i int) bool { return s.False[i].First >= in.First })
	if at < len(s.False) && s.False[at].First < in.End {
		s.False[at].Join(found)
	} else if found.Count > 0 {
		s.False = slices.Insert(s.False, at, found)
	}
}
