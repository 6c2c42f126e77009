// Package audit finds out what a registry's legitimate state is, from copies
// that cannot be trusted. It only reads.
//
// An audit settles the head with the witnesses (settle.go), bisects each source
// against it (bisect.go), and replays the log, taking each chunk from whichever
// source has bytes that hash into the head (package provenlog). Beside the replay it
// checks documents (documents.go) and lists the changes that sources hold and
// the head does not (unwitnessed.go). The outcome is the Findings. Its progress
// is saved (saved.go), and Follow keeps it up to date as a monitor (follow.go).
package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/cosigners"
	"meridian.example/cadastre/internal/merkle"
	"meridian.example/cadastre/internal/progress"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/replay/worker"
	"meridian.example/cadastre/internal/witness/cosign"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

type (
	// Sources says where to look for the log.
	Sources = provenlog.Sources
	// Copies are the sources, opened.
	Copies = provenlog.Copies
)

// An Auditor audits one registry up to the end of its newest epoch.
type Auditor struct {
	Chain   *trust.Chain
	Sources Sources
	// Draft is a ruling whose effect to show.
	Draft Draft
	// Irregular, if set, overrides the Draft's decision on irregular changes.
	Irregular Decision
	// Dir holds the progress and the findings.
	Dir    string
	Client *cosign.Client
	Log    *progress.Log
	// Scan checks every byte of every source, and not just one good copy.
	Scan bool
	// Workers is as in replay.Job. Pool, if set, lends other machines' cores.
	Workers int
	Pool    *worker.Pool

	// progress yields what Dir holds. It starts loading early, since it is large.
	progress func() (*saved, error)
	// NoSeals keeps Run from checking seals, for a recovery, which never waits for that.
	NoSeals bool

	// keepsWaypoints is set by Run.
	keepsWaypoints bool
	// allSeals has Run check seals however many there are. sealsBehind asks a
	// monitor's other auditor to do that.
	allSeals    bool
	sealsBehind *atomic.Bool
}

// RepairsDir is where, in its directory, an audit keeps the chunks that it had to stitch.
const RepairsDir = "stitched"

// A Result is a finished audit.
type Result struct {
	*Standing
	Findings *Findings
	// Replay is nil if the audit was refused before it.
	Replay *replay.Result
	// Holes are the witnessed subtrees that this audit found in no source.
	Holes merkle.Holes
	// Repaired lists the chunks that no one source holds whole.
	Repaired []uint64
	// Log is what the replay read.
	Log *provenlog.Log

	// job is what gave Replay.
	job       replay.Job
	saved     *saved
	documents *documentCheck
	timeline  *timeline
	// undecided is Replay as it was before any irregular change was voided.
	undecided *replay.Result
	// certified is the earlier recovery's quarantine, or nil.
	certified *verdict.Store
}

// Learn brings Chain up to date from the sources and the cosigners.
func (a *Auditor) Learn(ctx context.Context) {
	a.Chain = cosigners.Learn(ctx, a.Client, a.Sources.Extend(a.Chain))
}

// Prepare starts to load any saved progress in the background.
func (a *Auditor) Prepare() {
	if a.progress == nil {
		load := sync.OnceValues(func() (*saved, error) { return readSaved(a.Dir, ProgressFile) })
		a.progress = load
		go load() //nolint:errcheck // resume gets the error
	}
}

// Run audits the registry as it is now, fencing nobody, and saves the result.
// If the witnesses settle no head it audits what the sources prove, and the
// findings hold the refusal that a recovery would meet.
func (a *Auditor) Run(ctx context.Context) (*Result, error) {
	a.keepsWaypoints = true
	defer func() { a.keepsWaypoints = false }()
	a.Prepare()
	a.Learn(ctx)
	s, err := a.Settle(ctx, a.askLive(ctx))
	if err != nil {
		return nil, err
	}
	var r *Result
	if s.Head == nil || s.Head.Tree.Size() == 0 || s.Refusal != nil && s.Refusal.Cause == TooManyLiars {
		r = a.Survey(ctx, s)
	} else if r, err = a.Examine(ctx, s, nil); err != nil {
		return nil, err
	}
	r.DateCauses(ctx)
	documentsErr := r.FinishDocuments(ctx)
	// The replay is saved first, since checking seals may take long.
	saveErr := r.Save(a.Dir)
	if r.Replay != nil && !a.NoSeals {
		err = a.checkSeals(ctx, r)
	}
	return r, errors.Join(documentsErr, saveErr, err, r.Findings.Write(a.Dir))
}

// Save keeps the replay, so that a later audit or recovery in dir starts from it.
func (r *Result) Save(dir string) error {
	if r.saved == nil {
		return nil
	}
	// The next audit in dir then has no need to fetch the list, or work it out again.
	if list := r.certified; list != nil && list.Len() > 0 && !archive.KeepsQuarantine(dir, list.Root()) {
		if err := archive.KeepQuarantine(dir, list); err != nil {
			return err
		}
	}
	return r.saved.write(dir, ProgressFile)
}

// Tree returns the head's size and root.
func (s *Standing) Tree() checkpoint.Tree {
	return checkpoint.Tree{Size: s.Head.Tree.Size(), Root: s.Head.Tree.Root()}
}

func (a *Auditor) begin(s *Standing) (*Result, *timeline) {
	e := a.Chain.Current()
	f := &Findings{Summary: Summary{
		Version: findingsVersion, Registry: a.Chain.Name(), Audited: e.Number, Time: time.Now().UTC().Truncate(time.Second),
		Basis: s.Basis, Refusal: s.Refusal, Classes: map[verdict.Class]int{},
		Witnesses: Witnesses{Quorum: e.Config.Witnesses.Quorum, Silent: map[string]string{}},
	}}
	for _, c := range e.Config.Cosigners() {
		if _, answered := s.heard.Last[c.Name]; !answered {
			f.Witnesses.Silent[c.Name] = cmp.Or(s.heard.Silent[c.Name], errors.New("it did not answer")).Error()
		}
	}
	var tree *stitch.Tree
	if s.Head != nil {
		tree, f.Head, f.Saved = s.Head.Tree, s.Tree(), s.Head.Saved
		f.Unproven = s.Head.Unproven
		f.Witnesses.Within, f.Witnesses.Outside = s.Head.Within, s.Head.Outside
	}
	f.Locations = s.Copies.Locations()
	for _, r := range a.Chain.Records(0) {
		f.Lost = append(f.Lost, r.Lost...)
	}
	t := a.timeline(s.heard)
	t.head = tree
	return &Result{Standing: s, Findings: f, timeline: t}, t
}

// Survey only bisects the sources. It is what can still be said after a refusal.
func (a *Auditor) Survey(ctx context.Context, s *Standing) *Result {
	r, t := a.begin(s)
	var tree *stitch.Tree
	if s.Head != nil {
		tree = s.Head.Tree
	}
	r.Findings.Sources = bisect(s.Copies, tree)
	place(ctx, s.Copies, t, tree, false, r.Findings.Sources)
	r.Findings.Sources = append(r.Findings.Sources, unusable(s.Copies)...)
	return r
}

// Examine audits the log up to a settled head. If a record has been drafted for
// that head, the entries that it gives up stay out. It writes nothing, and may
// leave documents for FinishDocuments.
func (a *Auditor) Examine(ctx context.Context, s *Standing, drafted *trust.Record) (*Result, error) {
	r, err := a.examine(ctx, s, drafted)
	_, refused := errors.AsType[*Refusal](err)
	if (refused || err == nil && len(r.Holes) > 0) && a.widen(ctx, s) {
		return a.examine(ctx, s, drafted)
	}
	return r, err
}

func (a *Auditor) examine(ctx context.Context, s *Standing, drafted *trust.Record) (*Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	var beside sync.WaitGroup
	defer beside.Wait()
	defer cancel()
	r, t := a.begin(s)
	f, tree := r.Findings, s.Head.Tree
	// The replay waits for both of these, and neither needs the other.
	seenBy := make(chan []int64, 1)
	beside.Go(func() { seenBy <- t.seenBy(ctx) })
	f.Sources = bisect(s.Copies, tree)
	a.Log.Printf("head: %d entries, containing the last checkpoints of %d witnesses", tree.Size(), len(s.Head.Within))
	agreed := make([]uint64, len(f.Sources))
	for i, src := range f.Sources {
		agreed[i] = src.Agreed
		a.Log.Printf("source %s", src.Describe())
	}
	var err error
	if f.Ruling, f.Dates, err = a.Draft.resolve(ctx, t, tree); err != nil {
		return nil, err
	}
	if err := a.Draft.checkIndexes(tree); err != nil && drafted == nil {
		return nil, err
	}
	beside.Go(func() { place(ctx, s.Copies, t, tree, s.Refusal == nil, f.Sources) })

	records := a.Chain.Records(0)
	adopted := a.Draft.AdoptQuarantine
	if drafted != nil {
		records, adopted = append(records, drafted), drafted.Adopted
	}
	read, docs := provenlog.NewLog(tree, provenlog.Lost(records...)), newDocumentCheck(s.Copies, f.Sources, tree.Size())
	defer docs.wait()
	if a.Scan {
		read.ScanTo = agreed
	}
	if a.Dir != "" {
		read.Repairs = provenlog.NewRepairs(filepath.Join(a.Dir, RepairsDir))
	}
	defer read.Repairs.Flush()
	r.Log = read
	certified, err := a.earlierQuarantine(ctx, s, records, adopted)
	if err != nil {
		return nil, err
	}
	r.certified = certified
	earlier := a.resume(read)
	var found strays
	beside.Go(func() {
		f.Unwitnessed, f.MoreUnwitnessed, found = unwitnessedSince(ctx, s.Copies, a.Chain, tree, agreed, earlier)
	})
	job := replay.Job{Size: tree.Size(), Epochs: a.Chain.Effects(), Pending: f.Ruling, Certified: certified, Scratch: a.Dir}
	job.SeenBy = <-seenBy
	if drafted != nil {
		job.Rules = uint64(drafted.Config.Rules)
	}
	if err := a.replay(ctx, job, r, earlier, read, docs); err != nil {
		return nil, err
	}
	undecided, err := a.decide(ctx, r, drafted != nil)
	if err != nil {
		return nil, err
	}
	docs.flush()
	erased := erasedBy(tree, r.Replay.Erasures)
	beside.Wait()
	r.conclude(a.Chain, read, docs, erased, found)
	a.recallSeals(r)
	if f.Refusal == nil && !covers(a.Draft.GiveUp.Entries, f.Missing) {
		f.Refusal = a.refuseHoles(r)
		withholdGiveUp(f.Refusal, s.Copies)
	}
	if f.Refusal == nil {
		f.Refusal = a.checkUpkeeps(tree, drafted)
	}
	if f.Refusal == nil && drafted == nil {
		f.Refusal = a.Draft.refuseUnknownKeys(a.Chain, r.Replay)
	}
	f.Refusal = cmp.Or(f.Refusal, undecided)
	return r, ctx.Err()
}

func (a *Auditor) replay(ctx context.Context, job replay.Job, r *Result, earlier *saved, read *provenlog.Log, docs *documentCheck) (err error) {
	job.Stored, job.NewReader, job.Documents, job.Workers = read.Stored(), read.NewReader, docs.chunk, a.Workers
	if earlier != nil {
		job.From, r.Findings.Resumed = earlier.replay, earlier.Tree.Size
		docs.resume(earlier.Documents, earlier.Tally, earlier.Tree.Size)
		a.Log.Printf("resuming: the signatures of %d entries were checked before", earlier.Tree.Size)
	}
	job.Fleet = a.Pool.For(read)
	meter := a.Log.Meter("replay", job.Size)
	defer meter.Stop()
	job.Progress = meter.Set
	kept := &waypoints{Auditor: a, log: read}
	defer kept.writing.Wait()
	job.Waypoints = kept
	r.job = job
	if r.Replay, err = replay.Run(ctx, job); err != nil {
		return fmt.Errorf("replaying the log: %w", err)
	}
	a.Log.Printf("replayed %d changes: %d quarantined", r.Replay.Changes, r.Replay.Ledger.Len())
	return nil
}

// resume returns the saved progress, if there is any that can be built on.
func (a *Auditor) resume(read *provenlog.Log) *saved {
	if a.Scan {
		return nil
	}
	a.Prepare()
	s, err := a.progress()
	if a.progress = nil; err == nil {
		err = s.fits(a.Chain.ID(), read)
	}
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			a.Log.Printf("starting afresh, since the saved progress is of no use: %v", err)
		}
		return nil
	}
	return s
}

// conclude gathers what the replay and the checks beside it found.
func (r *Result) conclude(chain *trust.Chain, read *provenlog.Log, docs *documentCheck, erased []Document, found strays) {
	f := r.Findings
	r.Holes, r.Repaired = read.NewHoles(), read.Repaired()
	f.Missing = provenlog.SpansOf(r.Holes)
	f.addReplay(r.Replay, recovered(chain))
	sealed, isSeal := entry.ParseSeal(read.Tree.NewReader().Entry(f.Head.Size - 1))
	// An epoch that has yet to log anything has sealed nothing.
	f.WrongSeal = isSeal && f.Head != chain.Current().Record.Head && sealed != f.HeadStateRoot
	docs.report(f, erased)
	for i := range f.Sources {
		src := &f.Sources[i]
		src.Used = read.Used(i)
		damaged := slices.DeleteFunc(read.Failed(i), func(s stitch.Span) bool { return s.End > src.Agreed })
		src.Damaged = slices.Concat(src.Damaged, damaged)
		discount(r.Copies.Opened[i], src)
		src.Damaged = stitch.Join(src.Damaged)
		src.Unchecked = read.ScanTo == nil && src.Used < src.Agreed
	}
	f.Sources = append(f.Sources, unusable(r.Copies)...)
	checked, tally := docs.progress()
	r.documents = docs
	r.saved = &saved{chain.ID(), f.Head, read.Skipped(), r.Repaired, checked, tally, found, r.Replay}
}

// covers reports whether every one of some spans lies within the named ones.
func covers(named, spans []stitch.Span) bool {
	named = stitch.Join(named)
	return !slices.ContainsFunc(spans, func(s stitch.Span) bool {
		return !slices.ContainsFunc(named, func(n stitch.Span) bool { return n.Contains(s) })
	})
}
