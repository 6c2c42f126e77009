package traffic

import (
	"context"
	"errors"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/drill/promises"
	"meridian.example/cadastre/number"
)

// read looks up numbers and records the call. It returns nil if there was no answer.
func (l *Load) read(ctx context.Context, u *user, query number.Range) *client.Answer {
	c, done := u.call()
	defer done()
	began := l.recorder.Now()
	answer, err := c.Lookup(ctx, promises.Query(query))
	read := promises.Read{Span: l.recorder.Since(began), Client: u.name, Query: query}
	l.noteFork(u, err)
	l.recorder.With(func(r *promises.Record) {
		if err != nil {
			read.Failure = err.Error()
		} else {
			proof := answer.Receipt()
			read.Head = r.AddHead(api.Head{Checkpoint: proof.Checkpoint, Seal: proof.Entry, SealProof: proof.Proof})
			read.Cosigned = answer.Head.Time.UnixNano()
			read.Proof = proof.StateProof
			read.Told = promises.ViewOf(answer.Answer)
		}
		r.Reads = append(r.Reads, read)
	})
	return answer
}

func (l *Load) noteFork(u *user, err error) {
	if _, fork := errors.AsType[*client.ForkError](err); fork {
		l.recorder.Saw(promises.P2, "%s met a fork: %v", u.name, err)
	}
}

// sent is a change that may be sent again. Load.mu guards InDoubt.
type sent struct {
	client.Change
	first int64
}

// submit sends new changes in one call.
func (l *Load) submit(ctx context.Context, u *user, changes ...*client.Change) []api.Result {
	return l.submitDated(ctx, u, l.recorder.Now(), changes...)
}

// submitDated is submit for changes that nobody sent before the time first.
func (l *Load) submitDated(ctx context.Context, u *user, first int64, changes ...*client.Change) []api.Result {
	var batch []*sent
	for _, change := range changes {
		batch = append(batch, &sent{*change, first})
	}
	l.mu.Lock()
	l.sent = append(l.sent, batch...)
	l.mu.Unlock()
	return l.deliver(ctx, u, batch...)
}

func (l *Load) deliver(ctx context.Context, u *user, batch ...*sent) (results []api.Result) {
	var changes []*client.Change
	var inDoubt []bool
	l.mu.Lock()
	for _, s := range batch {
		changes = append(changes, new(s.Change))
		inDoubt = append(inDoubt, s.InDoubt)
	}
	l.mu.Unlock()
	c, done := u.call()
	defer done()
	began := l.recorder.Now()
	ends := c.SubmitMany(ctx, changes)
	span := l.recorder.Since(began)
	for i, end := range ends {
		w := promises.Write{Span: span, Client: u.name, Entry: changes[i].Bytes(), Result: resultOf(end)}
		// The library ends a doubt with a refusal only if the change can never be saved.
		w.Result.Final = inDoubt[i] && w.Result.Outcome == api.Refused
		l.noteFork(u, end.Err)
		l.recorder.With(func(r *promises.Record) {
			if end.Receipt != nil {
				w.Checkpoint = r.AddHead(api.Head{Checkpoint: end.Receipt.Checkpoint})
			}
			r.Writes = append(r.Writes, w)
		})
		l.mu.Lock()
		batch[i].InDoubt = batch[i].InDoubt || w.Result.Outcome == api.Unknown
		if end.Receipt != nil {
			l.newestSaved.Store(max(l.newestSaved.Load(), batch[i].first))
		}
		l.mu.Unlock()
		results = append(results, w.Result)
	}
	return results
}

func resultOf(end client.Result) api.Result {
	if end.Receipt != nil {
		_, undone := errors.AsType[*client.SetAsideError](end.Err)
		return api.Result{
			Outcome:  client.OutcomeOf(end.Err),
			SetAside: undone,
			Index:    end.Receipt.Index,
			Entry:    end.Receipt.Entry,
			Proof:    end.Receipt.Proof,
		}
	}
	refusal, refused := errors.AsType[*client.RefusedError](end.Err)
	return api.Result{Outcome: client.OutcomeOf(end.Err), Reason: end.Err.Error(), Retry: refused && refusal.Temporary}
}
