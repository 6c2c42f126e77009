package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"

	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/base/parallel"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/documents"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/mentions"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/seals"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/incident/sources"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/incident/workdir/saved"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/trust"
)

// Examine audits the log up to a settled head. If a record has been drafted for
// that head, the entries that it gives up stay out. It writes only a trustee's stopovers, and may
// leave documents for FinishDocuments.
func (a *Auditor) Examine(ctx context.Context, s *settle.Standing, drafted *trust.Record) (*Result, error) {
	return a.examineWidely(ctx, s, drafted, false)
}

// examineWidely tries again with more sources if some entries are in none. Only an audit
// keeps waypoints and notes: a recovery waits for nothing that it does not need.
func (a *Auditor) examineWidely(ctx context.Context, s *settle.Standing, drafted *trust.Record, keepWaypoints bool) (r *Result, err error) {
	examine := func() error {
		return a.withinMemory(ctx, s.Head.Tree.Size(), func(ctx context.Context) (err error) {
			r, err = a.examine(ctx, s, drafted, keepWaypoints)
			return err
		})
	}
	defer func() { a.holesDiffer, a.voidsEarlier = false, nil }()
	for err = examine(); errors.As(err, &a.voidsEarlier); err = examine() {
		a.Log.Printf("going further back, since %v", err)
	}
	if errors.Is(err, ErrMemory) {
		return nil, err
	}
	_, refused := errors.AsType[*findings.Refusal](err)
	// What seems lost may be in a source that was only slow.
	if (refused || errors.Is(err, errOtherHoles) || err == nil && len(r.Holes) > 0) && a.Search().AwaitSlowSources(ctx, s) {
		err = examine()
	}
	// Or every node may have been away for a moment of a long download.
	if err == nil && len(r.Holes) > 0 && a.Search().ReopenAfterOutage(ctx, s, r.Holes) {
		err = examine()
	}
	if errors.Is(err, errOtherHoles) {
		a.From, a.holesDiffer = nil, true
		err = examine()
	}
	return r, s.Copies.MissingOrUnread(err)
}

func (a *Auditor) examine(ctx context.Context, s *settle.Standing, drafted *trust.Record, keepWaypoints bool) (*Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	var beside sync.WaitGroup
	defer beside.Wait()
	defer cancel() // before the wait, which an early return would otherwise sit out
	r := a.begin(s)
	f, tree := r.Findings, s.Head.Tree
	if s.IsLastSaved {
		a.Log.Printf("head: %d entries, the last that are known to be fully cosigned", tree.Size())
	} else {
		a.Log.Printf("head: %d entries, containing the last checkpoints of %d witnesses", tree.Size(), len(s.Head.Within))
	}
	if err := a.resolveRuling(ctx, r, drafted); err != nil {
		return nil, err
	}
	job, starts := a.startsOf(ctx, r, drafted)
	comparing, stopAsking := a.beginComparing(ctx, r)
	defer stopAsking()
	// The scan starts meanwhile, since only the holdings need these.
	seen := sync.OnceValue(func() []int64 { return seenBy(ctx, r.witnesses, tree) })
	// A node that departs from the head before a base would have a trustee read the log from there.
	skipsNodes := len(starts) > 1
	if !skipsNodes {
		r.witnesses = r.witnesses.Since(0)
		beside.Go(func() { seen() })
	}
	for _, record := range a.Chain.Records(1) { // Each takes some round trips, which the last check would make one after another.
		if record.Kind == trust.Upkeep && record.Head.Size <= tree.Size() {
			beside.Go(func() { tree.RootAt(record.Head.Size) })
		}
	}
	// The replay proves each chunk that it reads, so it need not wait for the sources to be bisected.
	agreed := sync.OnceValue(func() (agreed []uint64) {
		if a.Unreported && !a.Scan || skipsNodes {
			f.Sources = sources.BisectDirectories(s.Copies, tree)
		} else {
			f.Sources = sources.Bisect(s.Copies, tree, a.Scan)
		}
		for _, src := range f.Sources {
			agreed = append(agreed, src.Agreed)
			if !a.Unreported && !skipsNodes {
				a.Log.Printf("source %s", src.Describe())
			}
		}
		return agreed
	})
	beside.Go(func() {
		agreed()
		if !skipsNodes {
			sources.DateDepartures(ctx, s.Copies, r.witnesses, tree, s.Refusal == nil, f.Sources)
		}
	})

	records := a.Chain.Records(0)
	adopted := a.Draft.AdoptQuarantine
	if drafted != nil {
		records = append(records, drafted)
		adopted = drafted.Adopted
	}
	read := provenlog.NewLog(tree, provenlog.Lost(records...))
	docs := documents.NewCheck(s.Copies, agreed, tree.Size())
	defer docs.Wait()
	if a.Scan {
		read.ScanTo = agreed()
	}
	if a.Dir != "" {
		read.Repairs = provenlog.NewRepairs(filepath.Join(a.Dir, workdir.RepairsDir))
	}
	defer read.Repairs.Flush()
	defer read.AwaitKept()
	read.Fingerprints = a.Fingerprints
	r.Log, read.Progress = read, a.Log
	certified, err := a.earlierQuarantine(ctx, s, records, adopted)
	if err != nil {
		return nil, err
	}
	r.certified = certified
	r.input = replay.Log{Size: tree.Size(), Epochs: a.Chain.Effects(), Certified: certified, Machine: a.machine()}
	if drafted != nil {
		r.input.Rules = uint64(drafted.Config.Rules)
	}
	a.sizeOwnCopy(ctx, read, starts[0].Size())
	from, err := a.open(ctx, r, job, starts, keepWaypoints)
	if err != nil {
		return nil, err
	}
	kept, earlier, counted := from.kept, from.earlier, from.counted
	if f.Base, r.shelf = from.base, a.shelf(from.base); skipsNodes {
		r.witnesses = r.witnesses.Since(f.BaseSize())
		beside.Go(func() { seen() })
	}
	var found sources.Known
	beside.Go(func() {
		if then := cmp.Or(earlier, new(saved.Progress)); f.Base == nil {
			f.Unwitnessed, f.MoreUnwitnessed, found = sources.Unwitnessed(ctx, s.Copies, a.Chain, tree, agreed(), then.Unwitnessed, then.Tree.Size)
		}
	})
	options := replay.Options{Pending: f.Ruling, SeenBy: seen}
	defer kept.Wait()
	options.Waypoints, options.Stopover, options.Stopovers = from.waypoints, from.stopover, a.stopovers(r, from)
	if keepWaypoints && f.Base == nil { // The next base is nearer than a waypoint would be.
		if r.shelf != nil {
			if _, err := saved.ClaimFolder(a.Dir, r.shelf); err != nil {
				return nil, err
			}
		}
		kept.AdoptProgress()
		options.KeepWaypoint = kept.Keep
		notes := mentions.NewWriter(a.Dir, read.WholeHash, earlier == nil)
		options.Scanned = notes.Add
		defer a.warnOfNotes(notes)
		if a.checksAllSeals() {
			options.SealsOnTheWay = (&seals.Check{Chain: a.Chain, Findings: f, Input: r.input, Pending: f.Ruling, Entries: read, Dir: a.Dir}).Unchecked()
		}
	}
	// The replay without the ruling is the same for every ruling of one reach.
	if earlier == nil || counted == nil || counted() == nil || counted().Size < earlier.Tree.Size {
		options.Second, options.Unruled = new(ruling.Allowance(a.Allowance, r.input.Size)), a.expectUnruled(from, f.Ruling.Reach())
	}
	options.Bases = a.basesToCompare(comparing, earlier != nil)
	if err := a.replay(ctx, options, r, earlier, read, docs); err != nil {
		return nil, err
	}
	sealed := a.sealsOf(r)
	sealed.Recall()
	a.sealsOverdue = sealed.Overdue
	hearing := &ruling.Hearing{
		ForRecord: a.Purpose == BeforeFence || a.Purpose == ForRecovery, TrueUntil: sealed.TrueUntil,
		Chain: a.Chain, Draft: a.Draft, Irregular: a.Irregular, Findings: f, Witnesses: r.witnesses,
		Input: r.input, Options: r.options, Entries: read, Replay: r.Replay, Allowance: a.Allowance, Dir: a.Dir, Pool: a.Pool, Log: a.Log,
	}
	a.recallHearing(hearing, earlier, counted)
	undecided, err := hearing.Decide(ctx, drafted != nil)
	if err != nil {
		return nil, err
	}
	r.Replay = hearing.Replay
	docs.Flush()
	erased := documents.ErasedBy(tree, r.Replay.Erasures, r.Replay.Ledger.Store)
	beside.Wait()
	a.Search().HearRest(s, f)
	if err := a.askAboutCopy(ctx, r); err != nil {
		return nil, err
	}
	r.conclude(a.Chain, read, docs, erased, found)
	r.saved.Draft = a.Draft.Digest()
	if err := hearing.FindRevived(ctx); err != nil {
		return nil, err
	}
	r.keepHearing(hearing, earlier)
	a.sealsOf(r).CompareLast(hearing)
	if err := a.finishComparing(ctx, comparing, r); err != nil {
		return nil, err
	}
	f.UnexceptedPages = ruling.UnexceptedPages(f.Ruling, r.Replay, certified, tree.EntriesAt)
	if f.Refusal == nil {
		// A decision on irregular changes comes last, since more evidence could change them.
		f.Refusal = cmp.Or(a.refuseReplayed(r, drafted), undecided)
	}
	if f.Refusal == nil && drafted == nil { // each trustee's check decides on a record's
		f.Refusal = ruling.RefuseRevived(f)
	}
	return r, ctx.Err()
}

// resolveRuling turns the draft into the findings' ruling.
func (a *Auditor) resolveRuling(ctx context.Context, r *Result, drafted *trust.Record) (err error) {
	f, tree := r.Findings, r.Head.Tree
	if a.Bases != nil { // The start is not known yet, so a date fetches only the clocks that it needs.
		r.witnesses = r.witnesses.Since(tree.Size())
	}
	if f.Ruling, f.Dates, err = a.Draft.Resolve(ctx, r.witnesses, tree); err != nil || drafted != nil { // a record's ruling is past correcting
		return err
	}
	return a.Draft.CheckIndexes(tree, f.Ruling)
}

// checksAllSeals reports whether the audit checks them however many there are. No recovery and no signature waits for that.
func (a *Auditor) checksAllSeals() bool {
	return a.Scan || a.Purpose.isForReading() || a.Purpose == ForOldSeals
}

// sealsOf returns the check of a replayed head's seals.
func (a *Auditor) sealsOf(r *Result) *seals.Check {
	return &seals.Check{
		Chain: a.Chain, Findings: r.Findings, Input: r.input, Pending: r.options.Pending, Prior: r.options.Prior, Replay: r.Replay, Entries: r.Log, Copies: r.Copies, Holes: r.Holes,
		Passed: r.passedSeals, Hurried: !a.checksAllSeals(), OnlyRecalled: a.Purpose == ForRecovery || a.Purpose.isQuick(), Pool: a.Pool,
		Scan: a.Scan, Overdue: a.sealsOverdue || a.Purpose == ForOldSeals, Allowance: a.Allowance, Dir: a.Dir, Log: a.Log,
	}
}

func (a *Auditor) warnOfNotes(notes *mentions.Writer) {
	if err := notes.Err(); err != nil {
		a.Log.Printf("explaining a key or a resource will take longer, since not every chunk could be noted: %v", err)
	}
}

// refuseReplayed returns the first reason not to go on from a finished replay, or nil.
func (a *Auditor) refuseReplayed(r *Result, drafted *trust.Record) *findings.Refusal {
	search := a.Search()
	if refusal := search.CheckHoles(r.Standing, r.Holes, a.Draft.GiveUp, drafted); refusal != nil {
		return refusal
	}
	if refusal := search.CheckUpkeeps(r.Standing, drafted); refusal != nil {
		return refusal
	}
	if drafted != nil {
		return nil
	}
	return cmp.Or(a.Draft.RefuseUnknownKeys(a.Chain, r.Replay), ruling.RefuseVoidedCopies(r.Findings.Ruling, r.Replay),
		ruling.RefuseUndoneExceptions(a.Chain.Effects(), r.Findings, r.certified), ruling.RefuseUnexceptedPages(r.Findings))
}

func (a *Auditor) replay(ctx context.Context, options replay.Options, r *Result, earlier *saved.Progress, read *provenlog.Log, docs *documents.Check) (err error) {
	r.input.Stored = read.Stored()
	r.input.NewReader = read.NewReader
	options.Documents = docs.Chunk
	options.Building, options.Bases = a.Building, cmp.Or(a.basesOnTheWay(r), options.Bases)
	if earlier != nil {
		options.From, r.Findings.Resumed = cmp.Or(earlier.Undecided, earlier.Replay), earlier.Tree.Size
		// After a recovery the draft is gone because it was made final, and the sources are new.
		r.Findings.Trial = a.isTrial(earlier) && earlier.Replay.Opened == len(r.input.Epochs)
		docs.Recall(earlier.Named)
		// What a source held then says nothing of what it holds now. Only a monitor's turns,
		// and the quick audits that try out a ruling, go by it.
		if (a.Purpose.isMonitors() || a.Purpose.isQuick() || r.Findings.Trial) && !earlier.IsWaypoint && docs.CanResume(earlier.Tally) {
			docs.Resume(earlier.Documents, earlier.Tally, earlier.Tree.Size)
		} else {
			docs.CheckAgain(earlier.Tree.Size)
		}
		if earlier.Tree.Size > r.Findings.BaseSize() {
			a.Log.Printf("resuming: the signatures of %d entries were checked before", earlier.Tree.Size)
		}
	}
	r.input.Fleet = a.Pool.For(read)
	pool := a.Pool // The result must not hold the auditor, whose From would hold the one before, and so on.
	read.ProveElsewhere = func(ctx context.Context, chunks []uint64) { pool.Prove(ctx, read, chunks) }
	meter := a.replayMeter(ctx, read, firstRead(r.input, options))
	options.Progress = meter.Set
	r.options = options
	r.options.KeepWaypoint, r.options.Scanned, r.options.Second, r.options.Bases, r.options.Unruled = nil, nil, nil, nil, nil // they are for this replay alone
	r.options.Stopovers, r.options.Stopover = nil, replay.Stopover{}
	r.Replay, err = replayOnAllCores(ctx, r.input, options)
	meter.Stop()
	if errors.Is(err, replay.ErrFilled) {
		return errOtherHoles
	}
	if err != nil {
		return fmt.Errorf("replaying the log: %w", err)
	}
	r.passedSeals = r.Replay.Sealed
	if err := a.confirmHoles(ctx, r, earlier); err != nil {
		return err
	}
	a.Log.Printf("replayed %d changes: %d quarantined", r.Replay.Changes, r.Replay.Ledger.Len())
	return nil
}

// firstRead is about where a replay will begin.
func firstRead(log replay.Log, o replay.Options) uint64 {
	switch {
	case o.From == nil:
		return 0
	case o.From.Size <= o.Pending.Reach() || o.From.Fits(log, o.Pending):
		return o.From.Size
	case o.Stopover.Result != nil:
		return o.Stopover.Result.Size
	}
	return o.Pending.Reach()
}

// replayOnAllCores is replay.Replay. A long one reads and copies the log beside its scanners, which would leave cores idle.
func replayOnAllCores(ctx context.Context, log replay.Log, options replay.Options) (*replay.Result, error) {
	const long = 1 << 22
	if log.Workers == 0 && log.Size > firstRead(log, options)+long {
		var done func()
		log.Workers, done = parallel.WithSpare(memory.MostCores())
		defer done()
	}
	return replay.Replay(ctx, log, options)
}

// replayMeter makes no forecast of downloads for workers, which read the log themselves, and would have to wait for it.
func (a *Auditor) replayMeter(ctx context.Context, read *provenlog.Log, first uint64) *progress.Meter {
	if a.Pool != nil {
		return a.Log.Follow("replay", progress.Work{First: first, End: read.Tree.Size()})
	}
	return read.Meter(ctx, "replay", first)
}

// conclude gathers what the replay and the checks beside it found.
func (r *Result) conclude(chain *trust.Chain, read *provenlog.Log, docs *documents.Check, erased []findings.Document, found sources.Known) {
	f := r.Findings
	r.Holes = read.NewHoles()
	r.Repaired = read.Repaired()
	f.Missing = provenlog.SpansOf(r.Holes)
	f.AddReplay(r.Replay, findings.LatestRecoverySize(chain))
	docs.Report(f, erased)
	f.Sources = sources.AddReads(r.Copies, read, f.Sources)
	checked, tally := docs.Progress()
	r.Documents = docs
	r.saved = &saved.Progress{
		Registry:    chain.ID(),
		Tree:        f.Head,
		Read:        cmp.Or(f.ResumedRead, f.Time),
		Documents:   checked,
		Tally:       tally,
		Named:       docs.Named(),
		Unwitnessed: found,
		Replay:      r.Replay,
	}
}
