package audit

import (
	"context"
	"fmt"

	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// Recovered returns the state that a recovery's record opens its epoch with, given
// the legitimate state at its head.
func Recovered(atHead *state.State, record *trust.Record) *state.State {
	txn := atHead.Begin()
	rules.OpenEpoch(txn, record.Effect())
	return txn.Commit()
}

// ExamineRecord audits the head of a recovery's record under that record's ruling.
// It fences nobody and writes nothing. Chain must end with the epoch that the record closes.
func (a *Auditor) ExamineRecord(ctx context.Context, record *trust.Record) (*Result, error) {
	a.Prepare()
	a.Draft = DraftOf(record.Ruling)
	a.Draft.GiveUp.Entries = provenlog.SpansOf(provenlog.Lost(record))
	s, err := a.Pin(ctx, a.askLive(ctx)(false), record)
	if err != nil {
		return nil, fmt.Errorf("no copy that could be read holds the record's %d entries, so name one with --source: %w", record.Head.Size, err)
	}
	r, err := a.Examine(ctx, s, record)
	if err != nil {
		return nil, err
	}
	if refusal := r.Findings.Refusal; refusal != nil {
		return nil, fmt.Errorf("the record cannot be recomputed from these copies, so name another with --source: %s", refusal.Reason)
	}
	r.DateCauses(ctx)
	return r, nil
}

// StillHeld returns the stretches that a record gives up as lost, although a source has them.
func (r *Result) StillHeld(record *trust.Record) (held []stitch.Span) {
	reader := r.Head.Tree.NewReader()
	for _, hole := range record.Lost {
		if reader.Entry(hole.First) != nil || reader.Entry(hole.End-1) != nil {
			held = append(held, stitch.Span{First: hole.First, End: hole.End})
		}
	}
	return held
}
