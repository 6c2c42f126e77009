package audit

import (
	"context"
	"errors"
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
}

func (a *Auditor) timeline(heard Heard) *timeline {
	return &timeline{client: a.Client, chain: a.Chain, heard: heard, witnesses: heard.Up(a.Chain.Current().Config.Witnesses)}
}

func (a *Auditor) evidence(heard Heard, copies *Copies) head.Evidence {
	e := a.Chain.Current()
	ev := head.EvidenceOf(&e.Config, e.Record.Head)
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
	for _, note := range copies.Notes {
		// A note of an earlier epoch is refused, and the floor covers it.
		if tally, err := e.Tally(note); err == nil && tally.Witnessed {
			ev.Cosigned = append(ev.Cosigned, head.Cosigned{Note: tally.Note, Witnesses: tally.Witnesses, Full: tally.Full})
		}
	}
	return ev
}

// lastWitnessesWait is the longest wait for the last few witnesses, who may be the liars.
const lastWitnessesWait = 10 * time.Second

// Settle finds the head. It calls hear first for the answers that come promptly.
// Only if those settle nothing, or a head whose end liars alone may claim, does it
// call it for every answer that there is to be had.
func (a *Auditor) Settle(ctx context.Context, hear func(all bool) Heard) (*Standing, error) {
	s := &Standing{Basis: Live}
	var ev head.Evidence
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
		s.Copies = a.openCopies(ctx, s.heard, all)
		ev = a.evidence(s.heard, s.Copies)
		s.Head, err = head.Find(ev, s.Copies.Pool, effort)
		if err == nil && (all || s.Head.Unproven == 0) {
			return s, ctx.Err()
		}
	}
	ev.Retained = a.timeline(s.heard).lastHeld(ctx, s.Copies.Pool)
	if _, stuck := errors.AsType[*head.Stuck](err); stuck {
		// What the witnesses retain shows how much a ruling must keep.
		s.Head, err = head.Find(ev, s.Copies.Pool, stitch.Exhaustive)
	}
	if err == nil {
		return s, ctx.Err()
	}
	if stuck, ok := errors.AsType[*head.Stuck](err); ok {
		s.Head = stuck.Settle(ev, a.Draft.GiveUp.Branches)
		if s.Head != nil && s.Head.Tree.Size() >= a.Draft.GiveUp.KeepAtLeast {
			s.Basis = Ruled
			return s, ctx.Err()
		}
	}
	s.Refusal = a.refuse(err, s)
	// An audit can still say what is in the part that the sources prove.
	s.Basis = Checkpoint
	s.Head = head.Fallback(ev, s.Copies.Pool)
	return s, ctx.Err()
}

// Pin returns the standing of a head that was settled before. It fails if the
// sources no longer prove that head.
func (a *Auditor) Pin(ctx context.Context, heard Heard, record *trust.Record) (*Standing, error) {
	s := &Standing{Basis: Fenced, heard: heard}
	if len(record.Abandoned) > 0 {
		s.Basis = Ruled
	}
	var tree *stitch.Tree
	for _, patient := range []bool{false, true} {
		s.Copies = a.openCopies(ctx, heard, patient)
		tree = s.Copies.Pool.Prove(record.Head.Size, record.Head.Root, stitch.Exhaustive)
		if tree != nil {
			break
		}
	}
	if tree == nil {
		return nil, errors.Join(ctx.Err(), errors.New("the sources no longer hold the head that the record names: give the same sources as before, or other copies of them"))
	}
	s.Head = head.Describe(a.evidence(heard, s.Copies), s.Copies.Pool, tree)
	return s, nil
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

// Tree returns the head's size and root.
func (s *Standing) Tree() checkpoint.Tree {
	return checkpoint.Tree{Size: s.Head.Tree.Size(), Root: s.Head.Tree.Root()}
}
