package audit

import (
	"context"
	"fmt"

	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/trust"
)

// HeldAgain says what the sources have now of all that a record, drafted under this ruling,
// goes without. It returns "" if there is nothing. It fences nobody and replays nothing.
func (a *Auditor) HeldAgain(ctx context.Context, record *trust.Record, ruling Draft) (string, error) {
	settling := Auditor{Chain: a.Chain, Sources: a.Sources, Draft: ruling, Dir: a.Dir, Client: a.Client, Log: a.Log, ReplicasWait: a.ReplicasWait}
	hear := a.askLive(ctx)
	s, err := settling.Settle(ctx, func(all bool) Heard { return withAnswers(hear(all), record) })
	if err != nil {
		return "", err
	}
	copies := s.Copies
	if !copies.Given.Patient && len(copies.Unopened) > 0 {
		copies = a.openCopies(ctx, s.heard, true)
	}
	tree := copies.Pool.Prove(record.Head.Size, record.Head.Root, stitch.Exhaustive)
	if tree == nil {
		return "", ctx.Err() // the record's own audit says so
	}
	if len(record.Abandoned) > 0 && s.Refusal == nil && !tree.Contains(s.Tree().Size, s.Tree().Root) {
		return fmt.Sprintf("a witnessed history of %d entries", s.Tree().Size), nil
	}
	ev := settling.evidence(s.heard, copies)
	retained, risk := settling.retainedFor(ctx, record, s.heard, copies)
	ev.Retained = retained
	if kept, _ := forsaken(ev, risk, copies.Pool, tree, record); kept != "" {
		return kept, nil
	}
	for _, hole := range provenlog.SpansOf(provenlog.Lost(record)) {
		if held, _ := countHeld(tree, hole); held > 0 {
			return fmt.Sprintf("%d of %s", held, hole), nil
		}
	}
	return "", ctx.Err()
}

// HoldsVerdicts reports whether a source has the list of what the latest recovery quarantined.
func (a *Auditor) HoldsVerdicts(ctx context.Context) bool {
	copies := a.openCopies(ctx, a.askLive(ctx)(false), true)
	return copies.HoldsQuarantine(ctx, a.Chain.Records(0), a.Dir)
}
