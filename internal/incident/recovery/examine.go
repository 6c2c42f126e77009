package recovery

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/report"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/incident/workdir/saved"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// auditor returns one for a single purpose, with the chain and the sources as they are now.
func (r *recovery) auditor(purpose audit.Purpose) *audit.Auditor {
	request := r.known
	request.Purpose = purpose
	return &audit.Auditor{Setup: r.Setup, Request: request}
}

// learn brings Chain up to date. It reports whether enough cosigners replied to show that no newer epoch has opened.
func (r *recovery) learn(ctx context.Context) (newest bool) {
	a := r.auditor(audit.ForRecovery)
	newest = a.Learn(ctx)
	r.Chain, r.known.Closed = a.Chain, a.Closed
	if a.Closed && r.dir.sentFence() == r.Chain.Current().Number { // by a run that saved no answer
		r.known.FencedHere, r.known.Closed = r.Chain.Current().Number, false
	}
	return newest
}

// examineFenced returns the audit of the fenced log, and starts to publish its findings. It is held already if this process drafted Record.
func (r *recovery) examineFenced(ctx context.Context, order *trust.Fence) (*examined, error) {
	if r.drafted != nil && r.Record != nil && r.draftDigest == r.Record.Digest() {
		r.Findings = r.drafted.Findings
		return r.drafted, nil
	}
	if err := r.dropDraft(); err != nil {
		return nil, err
	}
	if r.known.From = r.live; r.live != nil {
		r.known.Fingerprints = r.fingerprints
	} else {
		r.known.Progress = saved.Prefetch(replay.LoadInto, r.Dir)
		r.seed.sender.Hint(ctx, r.Sources.Locations, r.Setup.Pool.NewestState())
		// With trustees who sign apart, this run may end before it has a seed.
		if r.Record != nil && r.approved(r.Record) || r.trusteesAreAtHand() {
			r.known.Building = func(p *state.Preview) { r.seed.preview(ctx, p) }
		}
	}
	result, err := r.auditWithUnsaved(ctx, order)
	if err == nil && r.hasRead && r.live != nil { // what this pass read before its fence is no earlier run's work
		result.Findings.Resumed = min(result.Findings.Resumed, r.live.Findings.Resumed)
	}
	r.known.From, r.live = nil, nil
	if err != nil {
		return nil, err
	}
	if err := result.KeepProgressBeforeLoss(r.Dir); err != nil {
		return nil, err
	}
	dated := sync.OnceFunc(func() { result.DateCauses(ctx) })
	result.findingsSaved = start(func() error {
		dated()
		return result.Findings.Write(r.Dir)
	})
	result.published = start(func() error {
		dated()
		r.writeReport(result.Findings)
		return result.findingsSaved()
	})
	return result, nil
}

// audit fences the cosigners, settles the head and audits it.
func (r *recovery) audit(ctx context.Context, order *trust.Fence) (*examined, error) {
	answers, err := r.fence(ctx, order)
	if err != nil {
		return nil, err
	}
	result, err := r.examineHead(ctx, answers)
	// A slow mirror's answer may show that what seems lost was saved, and that the end of this head was not.
	if err == nil && r.Record == nil && len(result.Findings.Missing) > 0 && answers.awaitMirrors() {
		result, err = r.examineHead(ctx, answers)
	}
	if err != nil {
		return nil, err
	}
	r.Findings = result.Findings
	r.Search().CutAroundHoles(result.Standing, result.Findings)
	if r.Record != nil {
		r.drafts.recallDecided(r.Record, result.Findings)
	}
	// Answers may still come, and the findings must go by those that the record has.
	given := answers.list()
	draft := &trust.Record{Epoch: r.Chain.Current().Number + 1, Head: result.Tree(), Answers: given}
	result.Findings.NoteUntold(r.Chain, cmp.Or(r.Record, draft))
	done := &examined{Result: result, answers: given, decided: marshalDecided(result.Findings)}
	if r.Record == nil {
		r.checkRivalHeads(ctx, done)
		result.Findings.Refusal = cmp.Or(result.Findings.Refusal, r.cannotOpen)
	}
	return done, nil
}

// examineHead audits the record's head, or without a record the one that the answers settle.
func (r *recovery) examineHead(ctx context.Context, answers *answers) (_ *audit.Result, err error) {
	var s *settle.Standing
	if r.Record != nil {
		r.known.Draft = ruling.DraftOf(r.Record.Ruling)
		r.known.Draft.GiveUp.Entries = provenlog.SpansOf(provenlog.Lost(r.Record))
		s, err = r.Search().Pin(ctx, answers.hear(false), r.Record)
	} else {
		s, err = r.Search().Settle(ctx, answers.hear)
	}
	if err = errors.Join(err, answers.err); err != nil {
		return nil, err
	}
	if s.Refusal != nil {
		r.Findings = r.auditor(audit.ForRecovery).Survey(ctx, s).Findings
		return nil, errors.Join(s.Refusal, r.publish(r.Findings))
	}
	a := r.auditor(audit.ForRecovery)
	r.known.Progress = nil // it is large, and only this audit is to hold it
	return a.Examine(ctx, s, r.Record)
}

func (r *recovery) publish(f *findings.Findings) error {
	var reported sync.WaitGroup
	defer reported.Wait()
	reported.Go(func() { r.writeReport(f) })
	return f.Write(r.Dir)
}

func (r *recovery) writeReport(f *findings.Findings) {
	if err := report.Write(r.Dir, f); err != nil {
		r.Log.Printf("going on without the report, since writes are stopped: %v", err)
	}
}

// examined is an audit and the answers that its head rests on.
type examined struct {
	*audit.Result
	answers []trust.Answer
	// decided is to be saved with a draft (drafts.go).
	decided []byte
	// rivalHeads are to be given up by a draft (competing_records.go).
	rivalHeads []checkpoint.Tree
	// findingsSaved waits until the findings are dated and on disk, and published until their report is too.
	findingsSaved, published func() error
}
