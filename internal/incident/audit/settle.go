package audit

import (
	"context"
	"errors"
	"slices"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/cosigners"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/head"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/sleep"
	"meridian.example/cadastre/trust"
)

// A Standing is a head, or a refusal, with the copies that it rests on.
type Standing struct {
	Copies *provenlog.Copies
	// Head is nil if the copies prove nothing. Beside a Refusal it is only the
	// best that they do prove.
	Head    *head.Head
	Basis   findings.Basis
	Refusal *findings.Refusal
	// IsCut says that the head is at the Auditor's CutAt.
	IsCut bool

	heard cosigners.Heard
	// pinned is the record that names the head, or nil.
	pinned *trust.Record
	// atRisk, if the head is a cut that leaves out answers, is where it may lose saved entries.
	atRisk *stitch.Span
}

// proven returns the head's tree, or nil if there is no head.
func (s *Standing) proven() *stitch.Tree {
	if s.Head == nil {
		return nil
	}
	return s.Head.Tree
}

// Settle finds the head by the rule in package head, or takes the cut at CutAt. It calls hear first for the answers that come promptly.
// Only if those settle nothing, or a head whose end is in doubt, does it call it for
// every answer that there is to be had.
func (a *Auditor) Settle(ctx context.Context, hear func(all bool) cosigners.Heard) (*Standing, error) {
	s := &Standing{Basis: findings.Live}
	var err error
	for _, effort := range []stitch.Effort{stitch.Quick, stitch.Exhaustive} {
		all := effort == stitch.Exhaustive
		s.heard = hear(all)
		if s.heard.Fenced {
			s.Basis = findings.Fenced
		}
		err = a.findHead(ctx, s, all, effort)
		if err == nil && a.CutAt == nil && (all || a.needsNoMoreAnswers(s)) {
			return s, ctx.Err()
		}
	}
	if stuck, ok := errors.AsType[*head.Stuck](err); ok && stuck.LacksEntries && !s.heard.Fenced {
		err = a.awaitMirrors(ctx, s, err)
	}
	if a.CutAt != nil {
		a.cut(s)
	} else if err != nil {
		a.refuse(s, err)
	}
	return s, ctx.Err()
}

// awaitMirrors gives a round in flight the time to reach the sources. It returns as head.Find does.
func (a *Auditor) awaitMirrors(ctx context.Context, s *Standing, err error) error {
	for pause, waited := 100*time.Millisecond, time.Duration(0); waited < withheldAfter; pause *= 2 {
		if !sleep.For(ctx, pause) {
			return err
		}
		waited += pause
		found := *s
		again := a.findHead(ctx, &found, false, stitch.Quick)
		if again == nil {
			*s = found
			return nil
		}
		if _, stuck := errors.AsType[*head.Stuck](again); !stuck {
			break
		}
	}
	return err
}

// findHead opens the sources afresh, and looks in them for the head of what s has heard.
func (a *Auditor) findHead(ctx context.Context, s *Standing, patient bool, effort stitch.Effort) (err error) {
	s.Copies = a.openCopies(ctx, s.heard, patient)
	s.Head, err = head.Find(a.evidence(s), s.Copies.Pool, effort)
	return err
}

// needsNoMoreAnswers reports whether slow cosigners are not worth waiting for. Only a recovery
// applies a round in doubt with no quorum ever cosigning it, so only it waits to learn more.
// Their answers may also show that a quorum witnessed a round which it would leave out.
func (a *Auditor) needsNoMoreAnswers(s *Standing) bool {
	recovering := s.heard.Fenced && !a.Upkeep
	return s.Head.Unproven == 0 && len(s.Head.Unsaved) == 0 && (s.Head.InDoubt == 0 || !recovering)
}

// ErrHeadGone is how Pin fails.
var ErrHeadGone = errors.New("the sources no longer hold the head that the record names: give the same sources as before, or other copies of them")

// Pin returns the standing of a head that was settled before. It fails if the
// sources no longer prove that head.
func (a *Auditor) Pin(ctx context.Context, heard cosigners.Heard, record *trust.Record) (*Standing, error) {
	return a.pin(ctx, heard, record, false)
}

// pin is Pin. If it is thorough, it waits for every source even when the first ones would do.
func (a *Auditor) pin(ctx context.Context, heard cosigners.Heard, record *trust.Record, thorough bool) (*Standing, error) {
	s := &Standing{Basis: findings.Fenced, heard: heard, pinned: record}
	prove := func(patient bool) *stitch.Tree {
		s.Copies = a.openCopies(ctx, heard, patient)
		return s.Copies.Pool.Prove(record.Head.Size, record.Head.Root, stitch.Exhaustive)
	}
	tree := prove(thorough)
	if tree == nil && !thorough {
		tree = prove(true)
	}
	if tree == nil {
		return nil, errors.Join(ctx.Err(), ErrHeadGone)
	}
	s.Head = head.Describe(a.evidence(s), s.Copies.Pool, tree)
	if len(record.Abandoned) > 0 {
		a.noteCut(s)
		s.Basis = findings.Ruled
	}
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
	r.Head = head.Describe(a.evidence(r.Standing), r.Copies.Pool, r.Head.Tree)
	noteStanding(r.Findings, a.Chain.Current(), r.Standing)
}

// askLive returns a hear function for Settle that fences nobody.
func (a *Auditor) askLive(ctx context.Context) func(bool) cosigners.Heard {
	return cosigners.AskLive(ctx, a.Client, a.Chain).Hear
}

// hasHistory reports whether there is one history to replay. With too many liars there are two.
func (s *Standing) hasHistory() bool {
	conflicting := s.Refusal != nil && s.Refusal.Cause == findings.TooManyLiars
	return s.Head != nil && s.Head.Tree.Size() > 0 && !conflicting
}

// Tree returns the head's size and root.
func (s *Standing) Tree() checkpoint.Tree {
	return checkpoint.Tree{Size: s.Head.Tree.Size(), Root: s.Head.Tree.Root()}
}
