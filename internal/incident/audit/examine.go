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
	"meridian.example/cadastre/internal/incident/basecheck"
	"meridian.example/cadastre/internal/incident/documents"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/mentions"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/seals"
	"meridian.example/cadastre/internal/incident/sources"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/incident/workdir/saved"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/trust"
)

// An examination is one attempt to audit a head. Its steps fill in r.
type examination struct {
	*Auditor
	bounds
	r *Result
	// drafted is nil unless a record has been drafted for that head.
	drafted       *trust.Record
	keepWaypoints bool

	// beside is the work that goes on while the log is replayed. It gives unwitnessed.
	beside      sync.WaitGroup
	unwitnessed sources.Known
	// seen is as replay.Options.SeenBy, and agreed says how far each source is true.
	seen   func() []int64
	agreed func() []uint64

	from      *start
	docs      *documents.Check
	comparing *basecheck.Check
}

func (e *examination) run(ctx context.Context) (*Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer e.beside.Wait()
	defer cancel() // before the wait, which an early return would otherwise sit out
	r, tree := e.r, e.r.Head.Tree
	e.sayHead()
	if err := e.resolveRuling(ctx, r, e.drafted); err != nil {
		return nil, err
	}
	job, starts := e.starts(ctx)
	var stopAsking func()
	e.comparing, stopAsking = e.beginComparing(ctx, r)
	defer stopAsking()
	// A node that departs from the head before a base would have a trustee read the log from there.
	mayUseBase := len(starts) > 1
	e.seen = sync.OnceValue(func() []int64 { return seenBy(ctx, r.witnesses, tree) })
	if !mayUseBase {
		e.askClocks(0)
	}
	e.compareSources(ctx, mayUseBase)

	e.docs = documents.NewCheck(r.Copies, e.agreed, tree.Size())
	defer e.docs.Wait()
	e.openLog()
	defer r.Log.Repairs.Flush()
	defer r.Log.AwaitKept()
	err := e.prepareInput(ctx)
	if err != nil {
		return nil, err
	}
	e.sizeOwnCopy(ctx, r.Log, starts[0].Size())
	if e.from, err = e.open(ctx, job, starts); err != nil {
		return nil, err
	}
	defer e.from.kept.Wait()
	if r.Findings.Base, r.shelf = e.from.base, e.shelf(e.from.base); mayUseBase {
		e.askClocks(r.Findings.BaseSize())
	}
	e.beside.Go(func() { e.findUnwitnessed(ctx) })

	options, notes, err := e.replayOptions()
	if err != nil {
		return nil, err
	}
	defer e.warnOfNotes(notes)
	if err := e.replay(ctx, options); err != nil {
		return nil, err
	}
	if err := e.hear(ctx); err != nil {
		return nil, err
	}
	return r, ctx.Err()
}

func (e *examination) sayHead() {
	if head := e.r.Head; e.r.IsLastSaved {
		e.Log.Printf("head: %d entries, the last that are known to be fully cosigned", head.Tree.Size())
	} else {
		e.Log.Printf("head: %d entries, containing the last checkpoints of %d witnesses", head.Tree.Size(), len(head.Within))
	}
}

// askClocks starts to date the entries from first on. The scan starts meanwhile, since only the holdings need that.
func (e *examination) askClocks(first uint64) {
	e.r.witnesses = e.r.witnesses.Since(first)
	e.beside.Go(func() { e.seen() })
}

// compareSources starts to bisect them. The replay proves each chunk that it reads, so it need not wait for that.
func (e *examination) compareSources(ctx context.Context, skipsNodes bool) {
	r, f, tree := e.r, e.r.Findings, e.r.Head.Tree
	for _, record := range e.Chain.Records(1) { // Each takes some round trips, which the last check would make one after another.
		if record.Kind == trust.Upkeep && record.Head.Size <= tree.Size() {
			e.beside.Go(func() { tree.RootAt(record.Head.Size) })
		}
	}
	// The result keeps agreed, so that must not hold the auditor, whose From has the result before.
	isUnreported, scan, log := e.Unreported, e.Scan, e.Log
	e.agreed = sync.OnceValue(func() (agreed []uint64) {
		if isUnreported && !scan || skipsNodes {
			f.Sources = sources.BisectDirectories(r.Copies, tree)
		} else {
			f.Sources = sources.Bisect(r.Copies, tree, scan)
		}
		for _, src := range f.Sources {
			agreed = append(agreed, src.Agreed)
			if !isUnreported && !skipsNodes {
				log.Printf("source %s", src.Describe())
			}
		}
		return agreed
	})
	e.beside.Go(func() {
		e.agreed()
		if !skipsNodes {
			sources.DateDepartures(ctx, r.Copies, r.witnesses, tree, r.Refusal == nil, f.Sources)
		}
	})
}

func (e *examination) findUnwitnessed(ctx context.Context) {
	r, f := e.r, e.r.Findings
	if then := cmp.Or(e.from.earlier, new(saved.Progress)); f.Base == nil {
		f.Unwitnessed, f.MoreUnwitnessed, e.unwitnessed = sources.Unwitnessed(ctx, r.Copies, e.Chain, r.Head.Tree, e.agreed(), then.Unwitnessed, then.Tree.Size)
	}
}

// records are the chain's, and then any that is drafted.
func (e *examination) records() []*trust.Record {
	if e.drafted != nil {
		return append(e.Chain.Records(0), e.drafted)
	}
	return e.Chain.Records(0)
}

func (e *examination) openLog() {
	read := provenlog.NewLog(e.r.Head.Tree, provenlog.Lost(e.records()...))
	if e.Scan {
		read.ScanTo = e.agreed()
	}
	if e.Dir != "" {
		read.Repairs = provenlog.NewRepairs(filepath.Join(e.Dir, workdir.RepairsDir))
	}
	e.r.Log, read.Fingerprints, read.Progress = read, e.Fingerprints, e.Log
}

// prepareInput gives the replay all that it takes but the entries.
func (e *examination) prepareInput(ctx context.Context) (err error) {
	r, adopted := e.r, e.Draft.AdoptQuarantine
	r.input = replay.Log{Size: r.Head.Tree.Size(), Epochs: e.Chain.Effects(), Machine: e.machine()}
	if e.drafted != nil {
		adopted, r.input.Rules = e.drafted.Adopted, uint64(e.drafted.Config.Rules)
	}
	r.certified, err = e.earlierQuarantine(ctx, r.Standing, e.records(), adopted)
	r.input.Certified = r.certified
	return err
}

// replayOptions also returns the writer of the notes on each chunk, or nil.
func (e *examination) replayOptions() (options replay.Options, notes *mentions.Writer, _ error) {
	r, f, from, earlier := e.r, e.r.Findings, e.from, e.from.earlier
	options = replay.Options{Pending: f.Ruling, SeenBy: e.seen}
	options.Waypoints, options.Stopover, options.Stopovers = from.waypoints, from.stopover, e.stopovers(r, from)
	if e.keepWaypoints && f.Base == nil { // The next base is nearer than a waypoint would be.
		if r.shelf != nil {
			if _, err := saved.ClaimFolder(e.Dir, r.shelf); err != nil {
				return options, nil, err
			}
		}
		from.kept.AdoptProgress()
		notes = mentions.NewWriter(e.Dir, r.Log.WholeHash, earlier == nil)
		options.KeepWaypoint, options.Scanned = from.kept.Keep, notes.Add
		if e.checksAllSeals() {
			options.SealsOnTheWay = (&seals.Check{Chain: e.Chain, Findings: f, Input: r.input, Pending: f.Ruling, Entries: r.Log, Dir: e.Dir}).Unchecked()
		}
	}
	// The replay without the ruling is the same for every ruling of one reach.
	if counted := from.counted; earlier == nil || counted == nil || counted() == nil || counted().Size < earlier.Tree.Size {
		options.Second, options.Unruled = new(ruling.Allowance(e.Allowance, r.input.Size)), e.expectUnruled(from, f.Ruling.Reach())
	}
	options.Bases = e.basesToCompare(e.comparing, earlier != nil)
	return options, notes, nil
}

// hear carries out the draft on the finished replay, and completes the findings.
func (e *examination) hear(ctx context.Context) error {
	r, f, tree := e.r, e.r.Findings, e.r.Head.Tree
	sealed := e.sealsOf(r)
	sealed.Recall()
	e.sealsOverdue = sealed.Overdue
	hearing := &ruling.Hearing{
		ForRecord: e.Purpose == BeforeFence || e.Purpose == ForRecovery, TrueUntil: sealed.TrueUntil,
		Chain: e.Chain, Draft: e.Draft, Irregular: e.Irregular, Findings: f, Witnesses: r.witnesses,
		Input: r.input, Options: r.options, Entries: r.Log, Replay: r.Replay, Allowance: e.Allowance, Dir: e.Dir, Pool: e.Pool, Log: e.Log,
	}
	e.recallHearing(hearing, e.from.earlier, e.from.counted)
	undecided, err := hearing.Decide(ctx, e.drafted != nil)
	if err != nil {
		return err
	}
	if e.drafted == nil && e.Purpose != ForQuestion {
		if err := noteUndone(e.Dir, hearing); err != nil {
			return err
		}
	}
	r.Replay = hearing.Replay
	e.docs.Flush()
	erased := documents.ErasedBy(tree, r.Replay.Erasures, r.Replay.Ledger.Store)
	e.beside.Wait()
	e.Search().HearRest(r.Standing, f)
	if err := e.askAboutCopy(ctx, r); err != nil {
		return err
	}
	r.conclude(e.Chain, r.Log, e.docs, erased, e.unwitnessed)
	r.saved.Draft = e.Draft.Digest()
	if err := hearing.FindRevived(ctx); err != nil {
		return err
	}
	r.keepHearing(hearing, e.from.earlier)
	e.sealsOf(r).CompareLast(hearing)
	if err := e.finishComparing(ctx, e.comparing, r); err != nil {
		return err
	}
	f.UnexceptedPages = ruling.UnexceptedPages(f.Ruling, r.Replay, r.certified, tree.EntriesAt)
	if f.Refusal == nil {
		// A decision on irregular changes comes last, since more evidence could change them.
		f.Refusal = cmp.Or(e.refuseReplayed(r, e.drafted), undecided)
	}
	if f.Refusal == nil && e.drafted == nil { // each trustee's check decides on a record's
		f.Refusal = ruling.RefuseRevived(f)
	}
	return nil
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
	if notes == nil {
		return
	}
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

func (e *examination) replay(ctx context.Context, options replay.Options) (err error) {
	a, r, earlier, read, docs := e.Auditor, e.r, e.from.earlier, e.r.Log, e.docs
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
