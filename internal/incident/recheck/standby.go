package recheck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/provenlog/stitch"
)

const (
	// followEvery is short, so that the last entries are fetched while the record is still being drafted.
	followEvery = 3 * time.Second
	// idleEvery takes its place until the ruling comes. Each turn hears every cosigner, whatever is new.
	idleEvery = 30 * time.Second
	// lookEvery is how often the draft is read.
	lookEvery = 250 * time.Millisecond
	// shortTurn allows for settling a head over a distant link.
	shortTurn = 15 * time.Second
	// cheapTurn is how long one may have taken that goes unsaved, since another ruling is waiting.
	cheapTurn = time.Minute
	// saveEvery bounds what a restart has to read again.
	saveEvery = 10 * time.Minute
)

// A Standby keeps a trustee's audit up to date in memory, so that Decide has only the last entries left to read.
type Standby struct {
	// Auditor gets each new result as its From.
	Auditor *audit.Auditor
	// Draft returns the trustees' ruling as it is now.
	Draft func() (ruling.Draft, error)
	// AwaitsRuling, if set, reports whether the Draft is empty only because the trustees have yet to write it.
	AwaitsRuling func() bool
	// Describe, if set, puts into words what a recovery would do. The trustee is told that before "ready", and again if it changes.
	// So it must leave out what changes with honest writes. It may still be running when Follow returns.
	Describe func(*findings.Findings) string
	// Listen, if set, is told after each turn what the trustee would be, and the log is not. It needs Describe.
	Listen func(Readiness)

	preview preview
	saving  errgroup.Group
	saveDue time.Time
	// isReady says that the Auditor's From lacks no entry but those that the draft gives up.
	isReady bool
	// isProvisional says that the last turn awaited the ruling, and so may be old, or stop a round short. An empty ruling is news too.
	isProvisional bool
	// closing is set from a turn with news until the trustee has been told "ready".
	closing *closingIn
	// trouble is the last failure that was logged.
	trouble string
	// head is the last that was settled, or nil. Its sources stay open until closeHead is called.
	head      *settle.Standing
	closeHead func()
}

// A Readiness is where a Standby stands after a turn. It is the zero value unless the fence could be signed.
type Readiness struct {
	// Ruling is the digest of the draft, and Checkpoint the newest fully cosigned one that was checked under it, or nil.
	Ruling     entry.Hash
	Checkpoint *checkpoint.Signed
	// IsProvisional says that the ruling was still awaited, so that no effect may be shown from this.
	IsProvisional bool
	// Findings are those that were last described.
	Findings *findings.Findings
	// Readable are the entries that the draft gives up, and that the check has read. Only the commander knows whether it has them too.
	Readable []stitch.Span
}

func (s *Standby) readiness() Readiness {
	ruling := s.Auditor.Draft.Digest()
	if !s.isReady || s.head == nil || s.closing != nil || s.trouble != "" || s.preview.ruling != ruling {
		return Readiness{}
	}
	// An idle log leaves the audit as it is, while newer notes come. Colleagues would take an old one for a check that lags.
	note := s.Auditor.From.Head.SavedNote
	if newest := s.head.Head.SavedNote; newest != nil && newest.Size <= s.Auditor.From.Findings.Head.Size {
		note = newest
	}
	return Readiness{Ruling: ruling, IsProvisional: s.isProvisional, Checkpoint: note, Findings: s.preview.findings, Readable: s.readable(s.Auditor.From)}
}

func (s *Standby) readable(r *audit.Result) []stitch.Span {
	if len(s.Auditor.Draft.GiveUp.Entries) == 0 {
		return nil
	}
	return readAmong(s.Auditor.Draft.GiveUp.Entries, r.Replay.Size, r.Replay.Gaps)
}

// Follow audits the registry and follows it, until ctx or waiting ends. The end of waiting lets a replay finish, since Decide would only repeat it.
// It fails only for want of memory, which no later turn would have either.
func (s *Standby) Follow(ctx, waiting context.Context) error {
	s.Wait() // for what an earlier call left running
	s.saving.SetLimit(1)
	defer s.holdHead(nil, nil)
	if s.isReady { // An earlier call has stopped, and the log has grown since.
		s.closing = new(closingIn)
	}
	var draft ruling.Draft
	for again := waiting.Err() == nil; again; again = s.pause(waiting, draft) {
		var unread error
		draft, unread = s.Draft()
		err := unread
		if err == nil {
			err = s.turn(ctx, waiting, draft)
		}
		if errors.Is(err, audit.ErrMemory) {
			return err
		}
		if err == nil || waiting.Err() != nil {
			s.trouble = ""
			continue
		}
		if s.trouble != err.Error() {
			s.trouble = err.Error()
			s.Auditor.Log.Printf("WARNING: not up to date, since %v; trying again", err)
		}
		// A slip in the ruling must not hold up the download.
		if before := s.Auditor.Draft; unread != nil || before.Digest() != draft.Digest() {
			_ = s.turn(ctx, waiting, before) // the warning stands
		}
	}
	return nil
}

// pause waits until the next turn is due, or the draft is another than the last turn's. It reports whether waiting goes on.
func (s *Standby) pause(waiting context.Context, last ruling.Draft) bool {
	if s.Listen != nil && waiting.Err() == nil {
		s.Listen(s.readiness())
	}
	if s.closing != nil && s.trouble == "" {
		return waiting.Err() == nil
	}
	for waited := time.Duration(0); waited < followEvery || waited < idleEvery && s.isReady && s.trouble == "" && s.awaitsRuling(); waited += lookEvery {
		if now, _ := s.Draft(); now.Digest() != last.Digest() || s.trouble == "" && s.hasRulingCome() || !sleep.For(waiting, lookEvery) { // the turn reports a bad draft
			break
		}
	}
	return waiting.Err() == nil
}

func (s *Standby) turn(ctx, waiting context.Context, draft ruling.Draft) error {
	s.putAwayBefore(draft)
	began, a := time.Now(), *s.Auditor
	awaits := s.awaitsRuling()
	isNews := !s.isReady || draft.Digest() != a.Draft.Digest() || s.isProvisional && !awaits
	if a.Draft = draft; !isNews || s.trouble != "" && a.From != nil {
		a.Log = nil
	}
	a.Prepare()
	ctx, cancel := context.WithCancel(ctx)
	settled := context.AfterFunc(waiting, cancel)
	if a.From == nil {
		a.AskForClocks(ctx)
	}
	// To settle the head takes seconds over a distant link, so what does not need it is done meanwhile.
	var meanwhile sync.WaitGroup
	var ruled *audit.Result
	if ahead := a; s.canRuleAhead(&a) {
		inEpoch, leaveEpoch := context.WithCancel(ctx)
		defer leaveEpoch()
		meanwhile.Go(func() { ruled, _ = s.catchUp(inEpoch, &ahead, s.head) }) // the turn itself meets any failure again
		if hasNewerEpoch(ctx, a) {
			leaveEpoch()
			meanwhile.Wait()
			ruled = nil
			a.Learn(ctx)
		}
	} else {
		a.Learn(ctx)
	}
	settling, stopSettling := context.WithCancel(ctx)
	stocksUp := a.From == nil && awaits
	if ahead := a; stocksUp {
		meanwhile.Go(func() { ahead.AskForBases(ctx) })
	} else if a.From == nil && s.head != nil && a.Bases.KnowsAny() {
		meanwhile.Go(func() { ahead.StockUpToRuling(ctx, settling, s.head) })
	}
	head, err := a.SavedHead(ctx)
	if err == nil && isNews && !stocksUp && isBehindCosigners(head) { // The trustee is about to be shown the effect, and the last round may be the theft.
		head = cmp.Or(a.LaterSaved(ctx, head, head.Head.Tree.Size()), head)
	}
	stopSettling()
	if settled(); err != nil {
		cancel()
		meanwhile.Wait()
		return err
	}
	if meanwhile.Wait(); a.From == nil {
		head.Copies.NoteKeptMeanwhile()
	}
	s.holdHead(head, cancel)
	if a.From = cmp.Or(ruled, a.From); stocksUp && !s.stockUp(ctx, waiting, &a) && a.Bases.KnowsAny() {
		return nil
	}
	r, err := s.catchUp(ctx, &a, head)
	if errors.Is(err, errOtherReach) {
		s.Auditor.Log.Printf("%v", err)
		return nil
	}
	if err != nil {
		return err
	}
	if s.isProvisional = awaits; r == s.Auditor.From {
		s.sayIfReady(waiting, r, time.Since(began))
		return nil
	}
	s.Auditor.Chain, s.Auditor.Draft, s.Auditor.From = a.Chain, draft, r
	if s.isReady = len(r.Holes) == 0 || draft.GiveUp.Covers(r.Findings.Missing); !s.isReady {
		return fmt.Errorf("no source gave %s", findings.FirstFewSpans(r.Findings.Missing))
	}
	if isNews {
		s.closing = new(closingIn)
	}
	s.sayIfReady(waiting, r, time.Since(began))
	if isNews {
		_ = s.saving.Wait() // a failure was logged
		s.saveDue = time.Time{}
	}
	// The next turn would share its cores with the saving, and then replace what was saved.
	if next, err := s.Draft(); err != nil || next.Digest() == draft.Digest() || time.Since(began) > cheapTurn {
		s.saveIfDue(r)
	}
	return nil
}

// hasNewerEpoch asks as Learn does, but leaves alone the bases, which a replay may be using.
func hasNewerEpoch(ctx context.Context, a audit.Auditor) bool {
	known := a.Chain.Current().Number
	a.Bases = nil
	a.Learn(ctx)
	return a.Chain.Current().Number != known
}

func isBehindCosigners(head *settle.Standing) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(head.Heard.Last)), func(last checkpoint.Tree) bool { return last.Size > head.Head.Tree.Size() })
}

func (s *Standby) awaitsRuling() bool { return s.AwaitsRuling != nil && s.AwaitsRuling() }

func (s *Standby) hasRulingCome() bool { return s.isProvisional && !s.awaitsRuling() }

// stockUp fetches what a ruling is likely to need, until that comes or waiting ends. It reports whether neither has happened.
func (s *Standby) stockUp(ctx, waiting context.Context, a *audit.Auditor) bool {
	wanted, stop := context.WithCancel(waiting)
	var watching sync.WaitGroup
	watching.Go(func() {
		defer stop()
		for s.awaitsRuling() && sleep.For(wanted, lookEvery) {
		}
	})
	a.StockUp(ctx, wanted, s.head)
	stop()
	watching.Wait()
	return waiting.Err() == nil && s.awaitsRuling()
}

// sayIfReady tells the trustee, once, that the fence may be signed. A turn ends at the head with which it began, and
// whatever was logged during a long one would otherwise be downloaded while writes are stopped.
func (s *Standby) sayIfReady(waiting context.Context, r *audit.Result, took time.Duration) {
	if !s.isReady {
		return
	}
	if s.closing == nil {
		// A listener shows the effect only once, so no pause spares it anything.
		undoesMore := s.Listen != nil && s.preview.findings != nil && s.preview.findings.QuarantineRoot != r.Findings.QuarantineRoot
		if !s.head.Heard.Fenced && (undoesMore || s.preview.isDue(r.Findings.Head.Size)) { // After the fence, the record will soon say.
			s.tellEffect(waiting, r)
		}
		return
	}
	log, under := s.Auditor.Log, ""
	if !s.closing.isCloseAfter(took) {
		log.Printf("checked %d entries; catching up with those that were logged meanwhile", r.Findings.Head.Size)
		return
	}
	s.tellEffect(waiting, r)
	if s.closing = nil; s.Listen != nil {
		return
	}
	if !s.Auditor.Draft.Digest().IsZero() {
		under = ", under the ruling"
	}
	if spans := s.readable(r); spans != nil {
		log.Printf("WARNING: %s", WarnOfReadable(spans, s.Auditor.Dir))
	}
	log.Printf("ready: %d entries%s; waiting for the record", r.Findings.Head.Size, under)
	if base := r.Findings.Base; base != nil && under == "" {
		log.Printf("that is from the base at entry %d: a ruling that reaches before it takes longer, so give it with --ruling before the fence", base.Size)
	}
}

// closingIn follows the turns by which a check comes up to the end of a growing log.
type closingIn struct{ lastTook time.Duration }

// isCloseAfter reports whether a turn was short, or no shorter than the last, so that more would gain nothing.
func (c *closingIn) isCloseAfter(took time.Duration) bool {
	gains := c.lastTook == 0 || took < c.lastTook
	c.lastTook = took
	return took <= shortTurn || !gains
}

// holdHead keeps a head in place of the last.
func (s *Standby) holdHead(head *settle.Standing, closeHead func()) {
	if s.head != nil {
		s.closeHead()
	}
	s.head, s.closeHead = head, closeHead
}

// canRuleAhead reports whether a has a new draft that can be replayed at the head in hand, with no other base and no long download.
func (s *Standby) canRuleAhead(a *audit.Auditor) bool {
	last := s.Auditor
	return s.head != nil && s.isReady && s.trouble == "" && a.From != nil &&
		a.Draft.Digest() != last.Draft.Digest() && a.Draft.KnownReach() >= a.From.Findings.BaseSize()
}

var errOtherReach = errors.New("the ruling now begins elsewhere, so the base is chosen again")

// catchUp is CatchUpTo, but ends early if the draft changes so that another base may be needed. The download could otherwise go on for hours.
func (s *Standby) catchUp(ctx context.Context, a *audit.Auditor, head *settle.Standing) (*audit.Result, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer cancel(nil)
	draft, bases := a.Draft, a.Bases
	watching.Go(func() {
		for sleep.For(ctx, lookEvery) {
			if !bases.KnowsAny() {
				continue
			}
			if now, err := s.Draft(); err == nil && !now.ReachesLike(&draft) {
				cancel(errOtherReach)
			}
		}
	})
	r, err := a.CatchUpTo(ctx, head)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return r, nil
}

// putAwayBefore leaves the held audit to the disk if a new draft reaches back into it, and the two replays that follow may need its memory.
func (s *Standby) putAwayBefore(draft ruling.Draft) {
	a := s.Auditor
	if memory.Live() < memory.Allowed()/4 {
		return
	}
	if !s.isReady || s.trouble != "" || a.From == nil || draft.Digest() == a.Draft.Digest() || draft.KnownReach() >= a.From.Findings.Head.Size {
		return
	}
	if s.Wait(); a.From.SaveKeepingLost(a.Dir) == nil {
		a.From = nil
	}
}

func (s *Standby) saveIfDue(r *audit.Result) {
	dir, log := s.Auditor.Dir, s.Auditor.Log
	save := func() error {
		if err := r.SaveKeepingLost(dir); err != nil {
			log.Printf("WARNING: the progress could not be saved: %v", err)
		}
		return nil
	}
	if time.Now().After(s.saveDue) && s.saving.TryGo(save) {
		s.saveDue = time.Now().Add(saveEvery)
	}
}

// Wait waits for what Follow left running.
func (s *Standby) Wait() {
	_ = s.saving.Wait() // a failure was logged
	s.preview.working.Wait()
}
