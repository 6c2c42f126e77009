package audit

import (
	"context"
	"errors"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/incident/workdir/saved"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/rules"
)

// CatchUp extends From, or the saved progress, to the newest saved checkpoint, and sets From to the result.
// It hashes no old entry again, and saves no progress. The result is only for a later audit to go on from.
func (a *Auditor) CatchUp(ctx context.Context) (*Result, error) {
	ctx, cancel := context.WithCancel(ctx) // which ends the questions to cosigners that are down
	defer cancel()
	a.Prepare()
	s, err := a.SavedHead(ctx)
	if err != nil {
		return nil, err
	}
	return a.CatchUpTo(ctx, s)
}

// SavedHead settles on the newest fully cosigned checkpoint, which every recovery's head contains.
// The witnesses may be a round further, but a fence can leave that round out.
func (a *Auditor) SavedHead(ctx context.Context) (*settle.Standing, error) {
	search := a.Search()
	s, err := search.Settle(ctx, search.AskLive(ctx))
	switch {
	case err != nil:
		return nil, err
	case !s.HasHistory() && s.Refusal != nil:
		return nil, s.Refusal
	case !s.HasHistory():
		return nil, errors.New("the witnesses have cosigned nothing yet")
	case s.Head.SavedNote == nil || s.Head.Saved == s.Head.Tree.Size():
		return s, nil
	case a.From == nil && saved.Size(a.Dir) > s.Head.Saved && a.Purpose != ForSitting, a.From != nil && a.From.Findings.Head.Size > s.Head.Saved:
		return s, nil // a plain audit has taken that round already
	}
	return search.PinSaved(ctx, s.Heard, s.Head.SavedNote)
}

// LaterSaved returns the head of a later fully cosigned checkpoint than the sources show, or nil. Mirrors are sent a round's
// whole note only later, and an intruder need never send it, so it is put together from the cosigners' own signatures.
func (a *Auditor) LaterSaved(ctx context.Context, s *settle.Standing, after uint64) *settle.Standing {
	note := cosigners.LastRetained(ctx, a.Client, a.Chain, after+1, checkpoint.MaxSize)
	if note == nil {
		return nil
	}
	later, _ := a.Search().PinSaved(ctx, s.Heard, note) // The caller's own head will do.
	return later
}

// CatchUpTo is CatchUp, given the SavedHead.
func (a *Auditor) CatchUpTo(ctx context.Context, s *settle.Standing) (*Result, error) {
	held := a.From.progress()
	if held != nil && held.Draft == a.Draft.Digest() && held.Tree == s.Tree() && len(a.From.Holes)+len(a.Draft.GiveUp.Entries) == 0 {
		return a.From, nil
	}
	turn := *a
	turn.Building, a.Progress, a.expected = nil, nil, nil
	if !a.Purpose.isTrustees() {
		turn.Purpose = ForTrustee
	}
	r, err := turn.examineWidely(ctx, s, nil, true)
	if err != nil {
		return nil, err
	}
	// The replay waited for fewer, and only a wait saves snapshots. The rest would be fetched again after the fence.
	r.witnesses.Quorum(ctx)
	a.From = r
	return r, nil
}

// RulingUnder returns the ruling that a recovery would make of another draft, at the head that r is about.
func (a *Auditor) RulingUnder(ctx context.Context, r *Result, draft ruling.Draft) (rules.Ruling, error) {
	if draft.Irregular != findings.Void { // only that decision adds to a ruling, and needs a replay
		resolved, _, err := draft.Resolve(ctx, r.witnesses, r.Head.Tree)
		return resolved, err
	}
	other := *a
	other.Draft = draft
	under, err := other.CatchUpTo(ctx, r.Standing)
	if err != nil {
		return rules.Ruling{}, err
	}
	return under.Findings.Ruling, nil
}
