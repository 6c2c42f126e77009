package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/audit/head"
	"meridian.example/cadastre/internal/cosigners"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/trust"
)

// Heard is what the cosigners of the newest epoch said.
type Heard = cosigners.Heard

// A Standing is a head, or a refusal, with the copies that it rests on.
type Standing struct {
	Copies *Copies
	// Head is nil if the copies prove nothing. Beside a Refusal it is only the
	// best that they do prove.
	Head    *head.Head
	Basis   Basis
	Refusal *Refusal

	heard Heard
	// asked, if set, has put the replay's question to the witnesses already.
	asked *timeline
	// retained is as in head.Evidence. Only ExamineRecord sets it.
	retained []head.Answer
	// atRisk is set where a ruling gives up a branch, or would have to.
	atRisk atRisk
	// unreadReplicas were asked for what the sources lack, and could not be read.
	unreadReplicas []string
}

func (a *Auditor) timeline(heard Heard) *timeline {
	return &timeline{client: a.Client, chain: a.Chain, heard: heard, witnesses: heard.Up(a.Chain.Current().Config.Witnesses)}
}

func (a *Auditor) evidence(heard Heard, copies *Copies) head.Evidence {
	e := a.Chain.Current()
	ev := head.EvidenceOf(&e.Config, e.Record.Head)
	ev.KeepOpenRound, ev.GivenUp = a.Upkeep, a.Draft.GiveUp.InDoubt
	for _, c := range e.Config.Cosigners() {
		tree, answered := heard.Last[c.Name]
		if !answered {
			continue
		}
		answer := head.Answer{Name: c.Name, Tree: tree}
		if _, role := e.Cosigner(c.Name); role == trust.Witness {
			ev.Witnesses = append(ev.Witnesses, answer)
		} else {
			ev.Mirrors = append(ev.Mirrors, answer)
		}
	}
	ev.Cosigned, ev.OnDisks = cosignedIn(e, copies.Notes...), copies.OnDisks
	return ev
}

// cosignedIn returns those of the notes that a quorum of e's witnesses cosigned. A note of
// an earlier epoch is refused, and the floor covers it.
func cosignedIn(e *trust.Epoch, notes ...*checkpoint.Signed) (all []head.Cosigned) {
	for _, note := range notes {
		if note == nil {
			continue
		}
		tally, err := e.Tally(note)
		if err == nil && tally.Witnessed {
			all = append(all, head.Cosigned{Note: tally.Note, Witnesses: tally.Witnesses, Full: tally.Full})
		}
	}
	return all
}

// lastWitnessesWait is the longest wait for the last few witnesses, who may be the liars.
const lastWitnessesWait = 10 * time.Second

// Settle finds the head. It calls hear first for the answers that come promptly.
// Only if those settle nothing, or a head whose end is in doubt, does it call it for
// every answer that there is to be had.
func (a *Auditor) Settle(ctx context.Context, hear func(all bool) Heard) (*Standing, error) {
	s := &Standing{Basis: Live}
	var err error
	for _, effort := range []stitch.Effort{stitch.Quick, stitch.Exhaustive} {
		all := effort == stitch.Exhaustive
		s.heard = hear(all)
		if s.heard.Fenced {
			s.Basis = Fenced
		}
		if replayFollows := a.progress != nil; replayFollows {
			s.asked = a.timeline(s.heard)
			s.asked.askAhead(ctx)
		}
		err = a.findHead(ctx, s, all, effort)
		if err == nil && (all || a.needsNoMoreAnswers(s)) {
			return a.settled(ctx, s)
		}
	}
	if stuck, ok := errors.AsType[*head.Stuck](err); ok && stuck.LacksEntries() {
		err = a.seekOpenRound(ctx, s, stuck)
	}
	if errors.Is(err, errOpenRoundUnkept) {
		return nil, err
	}
	if err == nil {
		return a.settled(ctx, s)
	}
	ev := a.evidence(s.heard, s.Copies)
	retaining := a.timeline(s.heard)
	ev.Retained = retaining.lastHeld(ctx, ev, s.Copies.Pool)
	if _, stuck := errors.AsType[*head.Stuck](err); stuck {
		// What the witnesses retain shows how much a ruling must keep, and what it may.
		s.atRisk = a.weighRisk(ctx, retaining, ev, s.Copies)
		ev.Copied, ev.Denied = s.atRisk.copied, s.atRisk.denied
		s.Head, err = head.Find(ev, s.Copies.Pool, stitch.Exhaustive)
	}
	if err == nil {
		return a.settled(ctx, s)
	}
	if stuck, ok := errors.AsType[*head.Stuck](err); ok {
		s.Head = stuck.Settle(ev, a.Draft.GiveUp.Branches)
		if s.Head != nil && a.keepsEnough(s) && a.hasChosen(stuck, s.Head) && len(s.atRisk.lostBy(s.Head.Tree, ev.GivenUp, a.Draft.GiveUp.Branches)) == 0 {
			s.Basis = Ruled
			s.Head = head.Describe(ev, s.Copies.Pool, s.Head.Tree)
			return s, ctx.Err()
		}
	}
	s.Refusal = a.refuse(err, s)
	// An audit can still say what is in the part that the sources prove.
	s.Basis = Checkpoint
	s.Head = head.Fallback(ev, s.Copies.Pool)
	return s, ctx.Err()
}

// findHead opens the sources afresh, and looks in them for the head of what s has heard.
func (a *Auditor) findHead(ctx context.Context, s *Standing, patient bool, effort stitch.Effort) (err error) {
	s.Copies = a.openCopies(ctx, s.heard, patient)
	s.Head, err = head.Find(a.evidence(s.heard, s.Copies), s.Copies.Pool, effort)
	return err
}

// needsNoMoreAnswers reports whether slow cosigners are not worth waiting for. Only a recovery
// applies a round in doubt with no quorum ever cosigning it, so only it waits to learn more.
func (a *Auditor) needsNoMoreAnswers(s *Standing) bool {
	recovering := s.heard.Fenced && !a.Upkeep
	return a.keepsEnough(s) && s.Head.Unproven == 0 && (s.Head.InDoubt == 0 || !recovering)
}

func (a *Auditor) keepsEnough(s *Standing) bool {
	return s.Head.Tree.Size() >= a.Draft.GiveUp.KeepAtLeast
}

// hasChosen reports false for a head that a ruling fits only by not naming its end, which may have come
// since. A ruling that is drafted for a head keeps at least that much, and no other round in its place.
func (a *Auditor) hasChosen(stuck *head.Stuck, h *head.Head) bool {
	if given := a.Draft.GiveUp; given.KeepAtLeast > 0 && given.KeepRoot != (checkpoint.Hash{}) && !h.Tree.Contains(given.KeepAtLeast, given.KeepRoot) {
		return false
	}
	isWithin := func(o *head.Option) bool { return o.Head != h && h.Tree.Contains(o.Tree.Size(), o.Tree.Root()) }
	return h.Tree.Size() == a.Draft.GiveUp.KeepAtLeast || !slices.ContainsFunc(stuck.Options, isWithin)
}

// settled returns s, whose answers have settled a head, or the refusal of a ruling that keeps more.
func (a *Auditor) settled(ctx context.Context, s *Standing) (*Standing, error) {
	if !a.keepsEnough(s) {
		s.Refusal = &Refusal{
			Cause: UnmatchedRuling,
			Reason: fmt.Sprintf("the ruling keeps at least %d entries, and the answers prove that nothing was saved outside a head of %d",
				a.Draft.GiveUp.KeepAtLeast, s.Head.Tree.Size()),
			WayOn: `Tell the trustees that the rest is left out. Then take "branches" and "keep_at_least" out of the ruling, and run again.`,
		}
	}
	return s, ctx.Err()
}

// ErrHeadGone is how Pin fails.
var ErrHeadGone = errors.New("the sources no longer hold the head that the record names: give the same sources as before, or other copies of them")

// Pin returns the standing of a head that was settled before. It fails if the
// sources no longer prove that head.
func (a *Auditor) Pin(ctx context.Context, heard Heard, record *trust.Record) (*Standing, error) {
	return a.pin(ctx, heard, record, false)
}

// pin is Pin. If it is thorough, it waits for every source even when the first ones would do.
func (a *Auditor) pin(ctx context.Context, heard Heard, record *trust.Record, thorough bool) (*Standing, error) {
	s := &Standing{Basis: Fenced, heard: heard}
	if len(record.Abandoned) > 0 {
		s.Basis = Ruled
	}
	prove := func(patient bool) *stitch.Tree {
		s.Copies = a.openCopies(ctx, heard, patient)
		return s.Copies.Pool.Prove(record.Head.Size, record.Head.Root, stitch.Exhaustive)
	}
	tree := prove(thorough)
	if tree == nil && !thorough {
		tree = prove(true)
	}
	if tree == nil {
		fetched, err := a.fetchFromReplicas(ctx, s, true, func(c *Copies) *stitch.Tree {
			return c.Pool.Prove(record.Head.Size, record.Head.Root, stitch.Exhaustive)
		}, func(tree *stitch.Tree) uint64 { return a.heldOf(tree, s) })
		if err != nil {
			return nil, err
		}
		if fetched {
			tree = prove(true)
		}
	}
	if tree == nil {
		return nil, errors.Join(ctx.Err(), ErrHeadGone)
	}
	s.Head = head.Describe(a.evidence(heard, s.Copies), s.Copies.Pool, tree)
	return s, nil
}

// Prove gives a record with this head the proofs that trustees and the certificate need.
// It keeps those that the record came with, which the sources here may lack.
func (s *Standing) Prove(fenced *trust.Epoch, record *trust.Record) {
	others := slices.DeleteFunc(slices.Clone(record.Branches), func(b trust.Branch) bool {
		return slices.ContainsFunc(s.Head.Branches, func(own trust.Branch) bool { return own.Tree == b.Tree })
	})
	record.Branches = slices.Concat(s.Head.Branches, others)
	note := s.Head.Note
	for _, c := range cosignedIn(fenced, record.Cosigned) {
		if (note == nil || c.Note.Size > note.Size) && s.Head.Tree.Contains(c.Note.Size, c.Note.Root) {
			note = c.Note
		}
	}
	record.Cosigned = nil
	record.Proofs = fenced.ProveHead(record, s.Head.Tree)
	// A note is long, and the answers alone usually do.
	if weight, err := fenced.WeighHead(record, record.Proofs); err == nil && note != nil && note.Size > weight.Witnessed {
		record.Cosigned = note
		record.Proofs = fenced.ProveHead(record, s.Head.Tree)
	}
}

// hearRest adds to the findings the answers that came after the head was settled. They cannot move it.
func (a *Auditor) hearRest(r *Result) {
	if r.heard.Rest == nil {
		return
	}
	r.heard = r.heard.Rest()
	r.Head = head.Describe(a.evidence(r.heard, r.Copies), r.Copies.Pool, r.Head.Tree)
	r.Findings.noteStanding(a.Chain.Current(), r.Standing)
}

// askLive returns a hear function for Settle that fences nobody.
func (a *Auditor) askLive(ctx context.Context) func(bool) Heard {
	return cosigners.AskLive(ctx, a.Client, a.Chain).Hear
}

// hasHistory reports whether there is one history to replay. With too many liars there are two.
func (s *Standing) hasHistory() bool {
	conflicting := s.Refusal != nil && s.Refusal.Cause == TooManyLiars
	return s.Head != nil && s.Head.Tree.Size() > 0 && !conflicting
}

// AtRisk returns the histories that may have been saved and that the head lacks, for a ruling's record to name.
func (s *Standing) AtRisk() []checkpoint.Tree {
	return slices.DeleteFunc(slices.Clone(s.atRisk.rounds), func(t checkpoint.Tree) bool { return s.Head.Tree.Contains(t.Size, t.Root) })
}

// Tree returns the head's size and root.
func (s *Standing) Tree() checkpoint.Tree {
	return checkpoint.Tree{Size: s.Head.Tree.Size(), Root: s.Head.Tree.Root()}
}
