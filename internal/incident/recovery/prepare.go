package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/baselist"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/certificates"
	"meridian.example/cadastre/trust"
)

// prepareStep checks what is asked for against what earlier runs left, and against the running registry. It stops nothing.
type prepareStep struct {
	options *Options
	dir     directory
	log     *progress.Log
	view    *view
	asked   *request
	trial   *trial
	outcome *Outcome
}

// prepared is a recovery that nothing is known to stand in the way of.
type prepared struct {
	trial *trial
	// order is the fence in the directory, or nil. Unless isSigned is set, it may be of an older epoch.
	order    *trust.Fence
	isSigned bool
	// isBlind says that too few cosigners replied to show that no newer epoch has opened.
	isBlind bool
	// earlier is what earlier runs have drafted.
	earlier earlierDraft
}

func (p *pass) prepareStep() *prepareStep {
	dir, log := p.view.dir, p.view.log
	return &prepareStep{
		options: p.options, dir: dir, log: log, view: p.view, asked: p.asked, outcome: p.outcome,
		trial: &trial{options: p.options, dir: dir, log: log, view: p.view, asked: p.asked, held: p.held, outcome: p.outcome},
	}
}

func (p *prepareStep) run(ctx context.Context, found *survey) (*prepared, error) {
	if found.earlier != nil {
		if err := p.clearForNext(ctx, found.earlier); err != nil {
			return nil, err
		}
	}
	// The replay would ask too, but by then the process is busy, and that takes longer.
	memory.Expect(16 << 30)
	memory.Starting()
	if err := p.view.sources.Check(); err != nil {
		return nil, err
	}
	if err := p.dir.past().checkEarlierSeedUnused(p.view.sources.Locations); err != nil {
		return nil, err
	}
	if err := p.asked.updateIntent(p.options); err != nil {
		return nil, err
	}
	var err error
	if p.asked.bases, err = baselist.Open(string(p.dir), p.options.DropBases); err != nil {
		return nil, err
	}
	copies := newSignedCopies(p.options.Signatures, p.view, p.asked)
	if err := p.dir.past().addVerdicts(&p.view.sources); err != nil {
		return nil, err
	}
	if err := copies.adopt(ctx); err != nil {
		return nil, err
	}
	accepted, err := p.checkStillOpen(ctx)
	if err != nil {
		return nil, err
	}
	ready, err := p.chooseEpoch(ctx)
	if err != nil {
		return nil, err
	}
	review := &draftReview{dir: p.dir, log: p.log, view: p.view, asked: p.asked, copies: copies}
	ready.earlier, err = review.run(ctx)
	if p.outcome.GaveUpDraft = ready.earlier.isGivenUp; err != nil {
		return nil, err
	}
	ready.earlier.accepted = accepted
	if ready.isSigned {
		return ready, nil
	}
	return ready, p.trial.tryAll(ctx)
}

// chooseEpoch has the view's chain end at the epoch to fence. Once that order is signed the chain is fixed,
// or a resumed run would learn of its own record and fence the epoch that it is opening.
func (p *prepareStep) chooseEpoch(ctx context.Context) (*prepared, error) {
	v := p.view
	order, err := durable.Load(p.dir.path(FenceFile), trust.ParseFence)
	if err != nil {
		return nil, err
	}
	fenced, err := durable.Load(p.dir.path(TrustFile), trust.Parse)
	if err != nil {
		return nil, err
	}
	if fenced != nil && fenced.ID() != v.chain.ID() {
		return nil, fmt.Errorf("%s holds a recovery of another registry: give a new --dir", p.dir)
	}
	ready := &prepared{trial: p.trial, order: order, isSigned: order != nil && fenced != nil && fenced.Current().CheckFence(order) == nil}
	if ready.isSigned {
		// The addresses were written for the trust file's newest epoch.
		chain, err := fenced.UpTo(v.trusted).WithAddresses(v.chain.Addresses()).Extend(fenced.Records(v.trusted)...)
		if err != nil {
			return nil, err
		}
		v.chain = chain
		return ready, nil
	}
	ready.isBlind = !v.learn(ctx)
	// A question that was cut short looks like one that found no newer epoch.
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	// Cosigners would leave that record for this one, and the clients that followed it could not.
	if e := v.chain.Current(); e.Number > 1 && cosigners.RivalMayHaveOpened(ctx, v.client, v.chain) {
		return nil, fmt.Errorf("nothing was fenced, since another record than %s has opened epoch %d, unless witnesses that are silent can show otherwise: bring those online, or run again with a trust file that ends before that epoch, and without sources that hold this record", e.Digest, e.Number)
	}
	return ready, nil
}

// clearForNext clears the directory of a complete recovery for the next one. Only the
// audit's progress stays, and the seed until writes are fenced.
func (p *prepareStep) clearForNext(ctx context.Context, c *certificate.Certificate) (err error) {
	// Even with no witness in reach, the next fence must not be of the epoch that c closed.
	if p.view.chain, err = p.view.chain.Extend(c.Records...); err != nil {
		return fmt.Errorf("%s does not follow from the trust file: %w", p.dir.path(CertificateFile), err)
	}
	p.view.learn(ctx)
	if _, _, err := p.asked.checkNewKeys(nil); err != nil {
		return err
	}
	if err := p.view.sources.Check(); err != nil {
		return err
	}
	if err := keep(string(p.dir), c); err != nil {
		return err
	}
	if err := p.dir.write(seedOwnerFile, []byte(filepath.Base(keptDir(string(p.dir), c)))); err != nil {
		return err
	}
	if err := p.dir.past().checkEarlierSeedUnused(p.view.sources.Locations); err != nil {
		return errors.Join(err, durable.Remove(p.dir.path(seedOwnerFile)))
	}
	if err := p.dir.past().moveSeed(partialSeed, keptDir(string(p.dir), c)); err != nil {
		return err
	}
	if err := os.RemoveAll(p.dir.path(draftsDir)); err != nil {
		return err
	}
	for _, name := range slices.Concat([]string{unsignedFile}, recoveryFiles) {
		if err := durable.Remove(p.dir.path(name)); err != nil {
			return err
		}
	}
	p.log.Printf("the recovery that opened epoch %d is kept in %s", recordOf(c).Epoch, keptDir(string(p.dir), c))
	return nil
}

// checkStillOpen refuses to go on with a fence whose epoch another record has closed. It returns
// the record that follows the fenced epoch, if the cosigners have one.
func (p *prepareStep) checkStillOpen(ctx context.Context) (accepted *trust.Record, _ error) {
	fenced, errTrust := durable.Load(p.dir.path(TrustFile), trust.Parse)
	own, errRecord := durable.Load(p.dir.path(RecordFile), trust.ParseRecord)
	order, errFence := durable.Load(p.dir.path(FenceFile), trust.ParseFence)
	if err := cmp.Or(errTrust, errRecord, errFence); err != nil {
		return nil, fmt.Errorf("%w. If that file is damaged, delete it and run again, with any copies that were signed", err)
	}
	if fenced == nil || fenced.ID() != p.view.chain.ID() {
		return nil, nil
	}
	if own == nil && (order == nil || fenced.Current().CheckFence(order) != nil) {
		return nil, nil // nothing is decided yet, and the order will be drafted for the newest epoch
	}
	p.view.learn(ctx)
	p.view.passOverRival(ctx, own)
	if own == nil {
		if dropped, err := p.dropIdleFence(ctx, fenced.Current()); dropped || err != nil {
			return nil, err
		}
	}
	if next := p.view.chain.Epoch(fenced.Current().Number + 1); next != nil {
		accepted = next.Record
	}
	return accepted, p.view.checkNoRival(fenced.Current().Number, own)
}

// A blind run hears from too few cosigners to know that its trust file is old, and may sign the fence of a
// closed epoch. If a recovery has closed that epoch, only the order of events says what the operator means.
// One that ended before the blind run was of an earlier incident, and with a network that run would have
// fenced the newest epoch. One that ended after it may have dealt with this incident.

// dropIdleFence forgets a fence that decided nothing, so that the newest epoch gets one.
// A run that hears from no cosigner cannot know that its trust file is old, and signs such a fence.
// The caller has seen that no record was drafted.
func (p *prepareStep) dropIdleFence(ctx context.Context, fenced *trust.Epoch) (dropped bool, _ error) {
	if p.view.chain.Current().Number <= fenced.Number || p.dir.has(finalFile) {
		return false, nil
	}
	// A recovery since the first run may have dealt with this very incident, and must not be fenced. That
	// no answers are saved does not rule it out: a run can be killed once it has sent the fence.
	last := history.LatestRecovery(p.view.chain, p.view.chain.Current().Number)
	if last != nil && last.Epoch > fenced.Number && !p.openedBeforeBlindRun(ctx, last.Epoch) {
		return false, nil
	}
	held, err := durable.Load(p.dir.path(answersFile), parseAnswers)
	if err != nil {
		return false, err
	}
	// A few answers may be from cosigners that lag.
	if len(held) >= fenced.Config.Witnesses.Quorum {
		return false, nil
	}
	p.log.Printf("epoch %d is closed, and its fence here decided nothing: drafting one for epoch %d", fenced.Number, p.view.chain.Current().Number)
	p.view.fencedHere = 0
	if err := durable.Remove(p.dir.path(answersFile)); err != nil {
		return false, err
	}
	return true, durable.Remove(p.dir.path(FenceFile))
}

// openedBeforeBlindRun reports whether a recovery's certificate shows that it opened an epoch
// before the fence here was drafted blind. In any doubt it reports false, which stops nothing.
func (p *prepareStep) openedBeforeBlindRun(ctx context.Context, epoch uint64) bool {
	drafted, err := durable.Load(p.dir.path(blindFile), func(text []byte) (time.Time, error) {
		return time.Parse(time.RFC3339Nano, string(text))
	})
	// A time in the future is from a clock that ran fast while it had no network.
	if err != nil || drafted.IsZero() || drafted.After(time.Now()) {
		return false
	}
	c, _, err := certificates.Fetch(ctx, p.view.chain, epoch, archive.Nodes(p.view.chain))
	if err != nil {
		p.log.Printf("it is not known whether the recovery that opened epoch %d came before the first run here: %v", epoch, err)
		return false
	}
	// Liars cannot move this earlier than an honest witness's time, which is rounded down to a second.
	e := p.view.chain.Epoch(epoch)
	opened := e.ClaimedTimeOf(c.Checkpoint, e.Config.Witnesses.Credible())
	return !opened.IsZero() && !opened.Add(time.Second).After(drafted)
}
