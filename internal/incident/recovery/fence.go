package recovery

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"time"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/trust"
)

// fenceStep has the trustees sign the order to stop cosigning, and gets ready to send it.
type fenceStep struct {
	options *Options
	dir     directory
	log     *progress.Log
	view    *view
	asked   *request
}

// fenced is a recovery whose fence is signed. Each audit of the head sends it, to hear
// from the cosigners that have not answered yet, so writes stop with the first call of send.
type fenced struct {
	step  *fenceStep
	order *trust.Fence
	// earlier and trial are as Prepare left them, but that the trial is over.
	earlier earlierDraft
	trial   *trial
}

func (p *pass) fenceStep() *fenceStep {
	return &fenceStep{options: p.options, dir: p.view.dir, log: p.view.log, view: p.view, asked: p.asked}
}

func (f *fenceStep) run(ctx context.Context, ready *prepared) (*fenced, error) {
	order, err := f.signedOrder(ready)
	if err != nil {
		return nil, err
	}
	if err := f.dir.past().retireEarlierSeed(); err != nil {
		return nil, err
	}
	result := &fenced{step: f, order: order, earlier: ready.earlier, trial: ready.trial}
	if record := ready.earlier.record; record != nil {
		result.order = record.Fence // its answers are to that order, whatever became of the file
		return result, nil
	}
	if err := ready.trial.getReady(ctx); err != nil {
		return nil, err
	}
	return result, ready.trial.tryAll(ctx)
}

// signedOrder drafts the order for the view's newest epoch, unless it is signed, and gathers the signatures.
func (f *fenceStep) signedOrder(ready *prepared) (*trust.Fence, error) {
	e, order, signatures := f.view.chain.Current(), ready.order, &f.options.Signatures
	if ready.isSigned {
		ceremony.WarnOfUnusedReason(order, f.options.Reason, f.log)
		return order, nil
	}
	// A run that only goes on with a draft keeps the first one's note, or its lack of one.
	if !ready.isBlind || order == nil || order.Record != e.Digest {
		if err := f.dir.noteBlind(ready.isBlind); err != nil {
			return nil, err
		}
	}
	for _, s := range signatures.Copies {
		if signed, ok := s.(*trust.Fence); ok && signed.Record == e.Digest && (order == nil || len(order.Signatures) == 0) {
			order = e.Fence(signed.Reason) // the trustees may have drafted it themselves
			order.Briefing = signed.Briefing
		}
	}
	reason := "recovery"
	if order != nil && order.Record == e.Digest {
		reason = ceremony.ReasonOf(order)
	}
	want, err := f.asked.proposeFence(f.options, cmp.Or(f.options.Reason, reason))
	if err != nil {
		return nil, err
	}
	order = signatures.ChooseFence(e, order, want, f.log)
	if err := f.dir.write(TrustFile, f.view.chain.Marshal()); err != nil {
		return nil, err
	}
	return order, approve(f.view, signatures, order, FenceFile)
}

// approve gathers the trustees' signatures on a statement, and saves it.
func approve(v *view, signatures *ceremony.Signatures, s trust.Statement, name string) error {
	if err := signatures.Gather(s, v.chain, v.dir.path(name), v.dir.path(TrustFile)); err != nil {
		return err
	}
	v.log.Printf("%s: signed by the trustees", name)
	return nil
}

// send gives the order to every witness and mirror. record, unless nil, has been drafted from their answers.
func (f *fenced) send(ctx context.Context, record *trust.Record) (*answers, error) {
	return f.step.send(ctx, f.order, record)
}

func (f *fenceStep) send(ctx context.Context, order *trust.Fence, record *trust.Record) (*answers, error) {
	earlier, err := durable.Load(f.dir.path(answersFile), parseAnswers)
	if err != nil {
		return nil, err
	}
	kept := cosigners.AnswersTo(f.view.chain.Current(), order, earlier)
	if record != nil {
		earlier = record.Answers
	}
	if len(earlier) == 0 {
		if err := f.checkFenceCanBeAnswered(ctx); err != nil {
			return nil, err
		}
		// A fence cannot be lifted, so the next run must know of it even if no answer can be saved.
		if err := f.dir.saveAnswers(nil); err != nil {
			return nil, err
		}
		f.log.Printf("fencing epoch %d: writes stop now", f.view.chain.Current().Number)
	} else {
		f.log.Printf("fencing epoch %d again, for any that have not answered", f.view.chain.Current().Number)
	}
	fencing := cosigners.Fence(ctx, f.view.client, f.view.chain, order, earlier)
	fencing.Closed = record != nil
	return &answers{view: f.view, fencing: fencing, kept: kept}, nil
}

// checkFenceCanBeAnswered refuses to stop writes that could not be resumed. Stock witnesses cosign
// and cannot answer a fence, so with them a quorum may be up for writes and not for a recovery.
// If too few are up even for writes, a fence stops nothing, and its answers add up over runs.
func (f *fenceStep) checkFenceCanBeAnswered(ctx context.Context) error {
	e := f.view.chain.Current()
	witnesses, stock := e.Config.Witnesses, 0
	for _, w := range witnesses.Members {
		if w.Stock {
			stock++
		}
	}
	if stock == 0 || f.options.FenceAnyway {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	poll := cosigners.Ask(ctx, witnesses.Members, func(ctx context.Context, w trust.Cosigner) (gate.Status, error) {
		return cosigners.StatusBeforeFence(ctx, f.view.client, f.view.chain, w)
	})
	poll.Wait(func() bool { return cosigners.Quorum(e, poll.Replies) }, 0)
	// A question that was cut short looks like one that nobody answered.
	if err := ctx.Err(); err != nil {
		return err
	}
	cosigning := stock
	for _, status := range poll.Replies {
		if status.Epoch < e.Number || status.Epoch == e.Number && !status.Fenced {
			cosigning++
		}
	}
	lacking := witnesses.Quorum - len(poll.Replies)
	if lacking <= 0 || cosigning < witnesses.Quorum {
		return nil
	}
	return &findings.Refusal{
		Cause: findings.NoQuorum,
		Reason: fmt.Sprintf("nothing was fenced, since only %d witnesses that can answer a fence replied, and a recovery needs %d: the %d stock ones count for writes alone",
			len(poll.Replies), witnesses.Quorum, stock),
		WayOn: fmt.Sprintf("Bring %d more online, with disks that take writes, and run again. To stop an intruder's writes now, add --fence-anyway: all writes then stay stopped until those have answered.", lacking),
	}
}

// blindFile has the time of the blind run that drafted the fence. A file's own time is lost in a copy.
const blindFile = FenceFile + ".blind"

// noteBlind records whether the fence is being drafted blind.
func (d directory) noteBlind(blind bool) error {
	if !blind {
		return durable.Remove(d.path(blindFile))
	}
	return d.write(blindFile, []byte(time.Now().UTC().Format(time.RFC3339Nano)))
}

// FencedEpoch returns the epoch for whose fence an unfinished recovery in dir holds answers, or 0.
func FencedEpoch(dir string) uint64 {
	if held, _ := durable.Load(filepath.Join(dir, answersFile), parseAnswers); len(held) == 0 { // Run reports damage
		return 0
	}
	return directory(dir).sentFence()
}

// writes goes by what the cosigners showed, and by their answers to this recovery's fence.
func (v *view) writes() cosigners.Writes {
	e := v.chain.Current()
	if v.dir.sentFence() != e.Number {
		return v.shown
	}
	held, _ := durable.Load(v.dir.path(answersFile), parseAnswers) // the steps report damage
	answered := map[string]bool{}
	for _, answer := range held {
		answered[answer.Cosigner] = true
	}
	// A witness may have taken the fence, and its answer been lost.
	return max(v.shown, cosigners.PartlyFenced, cosigners.WritesIn(e, func(c trust.Cosigner) bool { return answered[c.Name] }))
}

// sentFence returns the epoch whose fence an unfinished recovery has begun to send, or 0.
func (d directory) sentFence() uint64 {
	order, _ := durable.Load(d.path(FenceFile), trust.ParseFence) // Run reports damage
	if order == nil || !d.has(answersFile) || d.has(CertificateFile) {
		return 0
	}
	return order.Epoch
}
