// Package audit finds out what a registry's legitimate state is, from copies
// that cannot be trusted. It only reads.
//
// An Auditor takes a Request (request.go), and runs the other packages of this folder in order (examine.go),
// again from an earlier start if need be (attempts.go):
//
//   - settle finds the head;
//   - the log is replayed, each chunk from whichever source has bytes that hash into the head (provenlog);
//   - beside the replay, sources compares each copy with the head, and documents looks for what the log names;
//   - ruling carries out the trustees' draft, and finds the forgeries that it would revive;
//   - seals compares the sealed states with the true ones.
//
// The outcome is the findings, and saved progress in the directory that workdir lays out.
package audit

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/incident/dating/snapshots"
	"meridian.example/cadastre/internal/incident/documents"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/incident/sources"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/incident/workdir/saved"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// An Auditor audits one registry up to the end of its newest epoch.
type Auditor struct {
	Setup
	Request

	// expected, unless nil, is a waypoint that is being read already.
	expected *saved.EarlyWaypoint
	// clocks is what AskForClocks began, or nil.
	clocks *snapshots.Ahead
	// sealsOverdue is as seals.Check.Overdue. It lasts from one of a monitor's audits to the next.
	sealsOverdue bool
}

// A Result is a finished audit.
type Result struct {
	*settle.Standing
	Findings *findings.Findings
	// Replay is nil if the audit was refused before it.
	Replay *replay.Result
	// Holes are the witnessed subtrees that this audit found in no source.
	Holes merkle.Holes
	// Repaired lists the chunks that were pieced together from several sources.
	Repaired []uint64
	// OnlyKept lists those that the own copy has, and no source. Most purposes do not ask (own_copy.go).
	OnlyKept []uint64
	// Unruled is nil if there was no replay without the ruling.
	Unruled *ruling.Unruled
	// Log is what the replay read.
	Log *provenlog.Log

	// Documents is nil if the audit was refused before its replay.
	Documents *documents.Check
	// input and options are what gave Replay.
	input     replay.Log
	options   replay.Options
	saved     *saved.Progress
	witnesses *snapshots.Set
	// shelf is as Auditor.shelf gave it.
	shelf *trust.SignedBase
	// passedSeals are those that the replay checked on its way.
	passedSeals []replay.CheckedSeals
	// certified is the earlier recovery's quarantine, or nil.
	certified *verdict.Store
}

// Learn brings Chain up to date from the sources and the cosigners. It reports
// whether enough of those replied to show that no newer epoch has opened.
func (a *Auditor) Learn(ctx context.Context) (newest bool) {
	var unsure error
	urls := a.SourceURLs()
	// Nothing is settled without a quorum's answers in that very epoch, so it is safe to go on.
	if known := a.Sources.Extend(a.Chain); a.IsPrompt {
		a.Chain, a.Writes, unsure = cosigners.LearnPromptly(ctx, a.Client, known, urls)
	} else {
		a.Chain, a.Writes, unsure = cosigners.LearnAfterFence(ctx, a.Client, known, a.FencedHere, urls)
	}
	if a.Closed = a.Writes != cosigners.Unfenced; unsure != nil {
		a.Log.Printf("%v", unsure)
	}
	if a.Bases != nil {
		// A fence does not count against it: that is how a pending recovery looks to a trustee who starts late.
		a.Bases.Learn(a.Chain, !errors.Is(unsure, cosigners.ErrNoQuorum))
	}
	return unsure == nil
}

// SourceURLs are the sources that may know of later records.
func (a *Auditor) SourceURLs() []string {
	return slices.DeleteFunc(slices.Clone(a.Sources.Locations), func(location string) bool { return !archive.IsURL(location) })
}

// Search is the Setup's, for this audit's purpose.
func (a *Auditor) Search() *settle.Search {
	search := a.Setup.Search()
	search.BeforeFence, search.Clocks = a.Purpose == BeforeFence, a.clocks
	return search
}

// Prepare starts to load any saved progress in the background.
func (a *Auditor) Prepare() {
	if a.Progress == nil && a.From.progress() == nil && a.Purpose != ForSitting {
		a.Progress = saved.Prefetch(a.prepareTrial(), a.Dir)
	}
}

// settleNewest learns the chain and settles its head. If an epoch opens in between, it does both again.
// Each further turn needs a record that the trustees signed, so no liar can keep it going.
func (a *Auditor) settleNewest(ctx context.Context) (*settle.Standing, error) {
	a.Learn(ctx)
	for {
		if err := a.noteTriedRuling(); err != nil {
			return nil, err
		}
		search := a.Search()
		s, err := search.Settle(ctx, search.AskLive(ctx))
		if err != nil || s.Refusal == nil || !s.Heard.ClaimsLaterEpoch() {
			return s, err
		}
		if a.Learn(ctx); a.Chain.Current().Number == search.Chain.Current().Number {
			return s, nil
		}
	}
}

// Run audits the registry as it is now, fencing nobody, and saves the result.
// If the witnesses settle no head it audits what the sources prove, and the
// findings hold the refusal that a recovery would meet.
func (a *Auditor) Run(ctx context.Context) (*Result, error) {
	a.Prepare()
	s, err := a.settleNewest(ctx)
	if err != nil {
		return nil, err
	}
	var r *Result
	if s.HasHistory() {
		r, err = a.examineWidely(ctx, s, nil, true)
		if err != nil {
			return nil, err
		}
	} else {
		r = a.Survey(ctx, s)
	}
	documentsErr := r.FinishDocuments(ctx)
	// A monitor's next turn has the erasure in its head.
	if s.Basis == findings.Live && !a.Purpose.isMonitors() {
		r.ExcuseLaterErasures(ctx, a.Chain)
	}
	var beside sync.WaitGroup
	beside.Go(func() { r.DateCauses(ctx) })
	if r.Replay != nil {
		beside.Go(func() { workdir.WriteOutline(a.Dir, r.Replay.State, a.Log) })
	}
	var saving errgroup.Group
	saving.Go(func() error { return r.SaveKeepingLost(a.Dir) })
	// The replay is saved first, since checking seals may take long. The audit before a trial has checked those.
	if !r.Findings.Trial {
		_ = saving.Wait() // and again below
	}
	beside.Wait()
	if r.Replay != nil && !a.Purpose.isQuick() {
		err = a.sealsOf(r).Run(ctx)
	}
	r.Findings.LastSealSkipped = r.Findings.LastSealSkipped && !r.Findings.SealsAreSettled()
	if a.Report != nil && documentsErr == nil && err == nil {
		saving.Go(func() error { return a.Report(a.Dir, r.Findings) })
	}
	err = errors.Join(documentsErr, err, r.Findings.Write(a.Dir), saving.Wait())
	if err == nil && a.Purpose.isForReading() {
		err = r.Findings.NoteShown(a.Dir)
	}
	return r, err
}

// KeepProgressBeforeLoss keeps the progress in dir if this audit lacks entries that it had. Call it before Save.
func (r *Result) KeepProgressBeforeLoss(dir string) error {
	if r.saved == nil {
		return nil
	}
	return r.saved.KeepBeforeLoss(saved.Folder(dir, r.shelf), r.Findings, r.Head.Tree)
}

// SaveKeepingLost is KeepProgressBeforeLoss, and then Save.
func (r *Result) SaveKeepingLost(dir string) error {
	if err := r.KeepProgressBeforeLoss(dir); err != nil {
		return err
	}
	return r.Save(dir)
}

// Save keeps the replay, so that a later audit or recovery in dir starts from it.
func (r *Result) Save(dir string) error {
	if r.saved == nil {
		return nil
	}
	// The next audit in dir then has no need to fetch the list, or work it out again.
	if err := r.KeepCertified(dir); err != nil {
		return err
	}
	if r.shelf != nil {
		folder, err := saved.ClaimFolder(dir, r.shelf)
		return cmp.Or(err, r.saved.Keep(folder))
	}
	return r.saved.Keep(dir)
}

// KeepCertified stores in dir the verdicts of the latest recovery before this audit.
func (r *Result) KeepCertified(dir string) error {
	if list := r.certified; list != nil && list.Len() > 0 && !archive.KeepsQuarantine(dir, list.Root()) {
		return archive.KeepQuarantine(dir, list)
	}
	return nil
}

func (a *Auditor) begin(s *settle.Standing) *Result {
	e := a.Chain.Current()
	f := &findings.Findings{Summary: findings.Summary{
		Version: findings.Version, Registry: a.Chain.Name(), Audited: e.Number, Time: time.Now().UTC().Truncate(time.Second),
		OutdatedRules: rules.Outdated(uint64(e.Config.Rules)),
		Closed:        a.Closed, Basis: s.Basis, Refusal: s.Refusal, Classes: map[verdict.Class]int{},
		Witnesses: findings.Witnesses{Quorum: e.Config.Witnesses.Quorum},
	}}
	s.Note(f, e)
	f.Inputs = a.inputs()
	f.Locations, f.Tails = s.Copies.Locations(), tailsAmong(s.Copies.Given.Locations)
	for _, r := range a.Chain.Records(0) {
		f.Lost = append(f.Lost, r.Lost...)
	}
	return &Result{Standing: s, Findings: f, witnesses: a.Search().Snapshots(s.Heard, s.Proven())}
}

// Survey only bisects the sources. It is what can still be said after a refusal.
func (a *Auditor) Survey(ctx context.Context, s *settle.Standing) *Result {
	r := a.begin(s)
	r.Findings.Sources = sources.Bisect(s.Copies, s.Proven(), a.Scan)
	sources.DateDepartures(ctx, s.Copies, r.witnesses, s.Proven(), false, r.Findings.Sources)
	r.Findings.Sources = append(r.Findings.Sources, sources.Unusable(s.Copies)...)
	return r
}
