package audit

import (
	"context"

	"meridian.example/cadastre/internal/incident/documents"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir/saved"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/trust"
)

// FinishDocuments checks the documents that Examine put off, and adds them to the
// findings. If it fails, or ctx ends, those keep DocumentsPending, and Save remembers the rest.
func (r *Result) FinishDocuments(ctx context.Context) error {
	if !r.Findings.DocumentsPending {
		return nil
	}
	err := r.Documents.Finish(ctx, r.Findings, r.Log.Again())
	r.saved.Documents, r.saved.Tally = r.Documents.Progress()
	r.saved.Named = r.Documents.Named()
	return err
}

// ExcuseLaterErasures takes the LaterErasures out of the findings. Call it after FinishDocuments.
func (r *Result) ExcuseLaterErasures(ctx context.Context, chain *trust.Chain) {
	if r.Documents != nil {
		r.Documents.ExcuseLaterErasures(ctx, r.Findings, r.LaterErasures(ctx, chain))
	}
}

// LaterErasures replays on from this audit, to find the erasures after its head. chain must end with the epoch that now takes writes.
func (r *Result) LaterErasures(ctx context.Context, chain *trust.Chain) documents.LaterErasures {
	var from *replay.Result
	if r.Replay != nil && r.Replay.State != nil { // a recovery frees the state once it has a seed
		from = r.Replay
	}
	return r.Documents.LaterErasures(ctx, chain, r.Findings, r.input.Machine, from)
}

// ReopenDocuments takes up the documents of the findings that a recovery wrote, with their sources and any more.
// The result is good for nothing else, and must not be saved. earlier, unless nil, is their audit, whose list spares reading the log.
func ReopenDocuments(ctx context.Context, chain *trust.Chain, f *findings.Findings, more provenlog.Sources, earlier *Result) (*Result, error) {
	check, log, err := documents.Reopen(ctx, chain, f, more)
	if err != nil {
		return nil, err
	}
	if earlier != nil {
		check.Recall(earlier.Documents.Named())
	}
	return &Result{Findings: f, Documents: check, Log: log, saved: new(saved.Progress)}, nil
}
