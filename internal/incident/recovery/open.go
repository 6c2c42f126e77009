package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/delivery"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// openStep writes the seed, and has the witnesses and mirrors cosign the new epoch's first checkpoint.
type openStep struct {
	options *Options
	dir     directory
	log     *progress.Log
	view    *view
	held    *standby
	// record is that of signed.
	record *trust.Record
	signed *signedRecord
}

// opened is a recovery that has its certificate.
type opened struct {
	record      *trust.Record
	certificate *certificate.Certificate
	verified    *certificate.Verified
	// examined is the audit from which this run wrote the seed, or nil.
	examined *examined
}

// awaitReport waits for the report of this run's audit. Writes resume without it.
func (o *opened) awaitReport() {
	if o.examined != nil {
		_ = o.examined.published() // any error is that of the findings, which the Open step has given
	}
}

func (p *pass) openStep(signed *signedRecord) *openStep {
	return &openStep{options: p.options, dir: p.view.dir, log: p.view.log, view: p.view, held: p.held, record: signed.record, signed: signed}
}

func (o *openStep) run(ctx context.Context, found *survey) (*opened, error) {
	if found.offered != nil {
		return o.offerAgain(ctx, found.offered)
	}
	c, saved, err := o.writeSeed(ctx)
	if err != nil {
		return nil, err
	}
	result := &opened{record: o.record, certificate: c, examined: o.signed.examined}
	if found.opened == nil {
		result.verified, err = o.cosign(ctx, c, saved)
	} else {
		result.certificate, result.verified = found.opened.certificate, found.opened.verified
		err = o.replaceSeed(result.certificate, saved)
	}
	if err = cmp.Or(saved(), err); err != nil {
		result.awaitReport()
		return nil, err
	}
	return result, nil
}

// offerAgain goes on with the seed and the certificate that an earlier run wrote.
func (o *openStep) offerAgain(ctx context.Context, c *certificate.Certificate) (*opened, error) {
	verified, err := o.cosign(ctx, c, func() error { return nil })
	if _, refused := errors.AsType[*findings.Refusal](err); refused {
		o.view.learn(ctx)
		err = cmp.Or(o.view.checkNoRival(o.record.Epoch-1, o.record), err)
	}
	return &opened{record: o.record, certificate: c, verified: verified}, err
}

// writeSeed does everything short of showing the record to a witness, and returns
// a certificate that lacks only its cosignatures. That and the findings may be long, and
// are still being written: the caller must wait for them with saved.
func (o *openStep) writeSeed(ctx context.Context) (_ *certificate.Certificate, saved func() error, _ error) {
	result := o.signed.examined
	c, err := o.certify(ctx, result, o.signed.recovered)
	o.signed.recovered = nil // it would keep the state in memory
	var sums string
	if err == nil {
		sums, err = sumLines(o.dir.path(partialSeed))
	}
	if err != nil {
		return nil, nil, errors.Join(err, o.held.putAway(ctx, o.view, result))
	}
	o.held.drafted, o.held.body = nil, nil
	uncosigned, isBeingSaved := *c, o.held.saved != nil
	return c, start(func() error {
		err := o.dir.writePartial(&uncosigned, sums, result.findingsSaved)
		if !isBeingSaved {
			result.audit.Replay.State = nil // the seed and the findings were the last to need it
			returnMemory(result.audit.Replay)
		}
		return err
	}), nil
}

// certify writes the seed, and returns the certificate that lacks only its cosignatures.
func (o *openStep) certify(ctx context.Context, result *examined, recovered *state.State) (*certificate.Certificate, error) {
	if err := o.takeOffered(ctx, result.audit.Head.Tree); err != nil {
		return nil, err
	}
	if err := o.dir.writeChanged(finalFile, o.record.Marshal()); err != nil {
		return nil, err
	}
	// A record that came back from the cosigners has no proofs with it.
	proven := *o.record
	result.audit.Prove(o.view.chain.Current(), &proven)
	chain, err := o.view.chain.Extend(&proven)
	if err != nil {
		return nil, err
	}
	c, err := certificate.New(chain, result.audit.Head.Tree, result.audit.Replay.Quarantine)
	if err != nil {
		return nil, err
	}
	if result.audit.Findings.Unlisted > 0 {
		c.Quarantine, c.Unlisted = nil, result.audit.Findings.Quarantined
	}
	opening, err := certificate.Opening(o.record, c.Edge)
	if err != nil {
		return nil, err
	}
	signer, err := chain.Current().Signer(o.options.LogKey)
	if err != nil {
		return nil, err
	}
	c.Checkpoint = signer.Sign(opening)
	if note := result.audit.Head.Note; note != nil && note.Tree == o.record.Head {
		c.Cosigned = note
	}
	if o.held.dropChangedBody(); o.held.body == nil {
		if len(o.options.Deliver) == 0 {
			returnMemory(result.audit.Replay) // for the page cache
		}
		o.held.body = o.held.seed.begin(ctx, o.view.chain, o.record, result.audit)
	}
	return c, o.held.seed.finish(ctx, o.held.body, chain, recovered, opening)
}

// returnMemory gives the system back what a long replay no longer uses. On a virtual machine,
// the page cache and any replicas here fill pages that were just in use in a third of the
// time. See journal/finish.md.
func returnMemory(result *replay.Result) {
	if result.Size >= 1<<20 {
		go debug.FreeOSMemory()
	}
}

// cosign has the witnesses and mirrors cosign the certificate's checkpoint, which
// completes the recovery, once saved has returned.
func (o *openStep) cosign(ctx context.Context, c *certificate.Certificate, saved func() error) (*certificate.Verified, error) {
	chain, err := o.view.chain.Extend(c.Records...)
	if err != nil {
		return nil, err
	}
	if chain.Current().Number != o.record.Epoch {
		return nil, fmt.Errorf("the trust file is already at epoch %d, so the recovery in %s is out of date: give a new --dir", chain.Current().Number, o.dir)
	}
	offer := &opener{
		dir: o.dir, record: o.record, logKey: o.options.LogKey, addresses: o.view.addressesUnder(o.record),
		skipMirrors: o.view.sources.SkipMirrors, patience: o.options.patience(), client: o.view.client, log: o.log,
	}
	if c.Checkpoint, err = offer.cosignOpening(ctx, chain, c); err != nil {
		return nil, err
	}
	// Each of these is slow if the verdicts are many.
	var verified *certificate.Verified
	var file []byte
	var group errgroup.Group
	group.Go(saved)
	group.Go(func() error { return archive.PutCheckpoint(o.dir.path(partialSeed), c.Checkpoint.Bytes()) })
	group.Go(func() (err error) {
		verified, err = c.VerifyApart(o.view.chain, nil)
		return err
	})
	group.Go(func() (err error) {
		file, err = c.Marshal()
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if err := o.linkVerdicts(c); err != nil {
		return nil, err
	}
	if err := o.retireTriedRuling(); err != nil {
		return nil, err
	}
	if err := o.dir.write(CertificateFile, file); err != nil {
		return nil, err
	}
	// After the loss of its certificate, this recovery has a seed already.
	if delivery.Opened(o.dir.path(workdir.SeedDir), o.options.LogKey.Public()) {
		if err := os.RemoveAll(o.dir.path(workdir.SeedDir)); err != nil {
			return nil, err
		}
	}
	return verified, nil
}

// retireTriedRuling keeps the ruling of a certified record from holding up the next incident's recovery.
func (o *openStep) retireTriedRuling() error {
	tried, _ := audit.ReadTriedRuling(string(o.dir), false) // a damaged note is replaced
	if loss := tried.LostBy(o.view.drafts().rulingOf(o.record), o.view.chain.Effects()); len(loss) > 0 {
		o.log.Printf("WARNING: the signed record does not have the ruling that was last tried in %s. It goes without: %s. "+
			"If that is wanted, recover again with new keys, and a new ruling of only what the record lacks", o.dir, loss)
		return nil
	}
	return audit.ForgetTriedRulings(string(o.dir))
}

// replaceSeed gives a seed that was written again the checkpoint of the certificate that there is, and removes the damaged one.
func (o *openStep) replaceSeed(c *certificate.Certificate, saved func() error) error {
	if err := saved(); err != nil {
		return err
	}
	if err := archive.PutCheckpoint(o.dir.path(partialSeed), c.Checkpoint.Bytes()); err != nil {
		return err
	}
	if err := o.linkVerdicts(c); err != nil {
		return err
	}
	return os.RemoveAll(o.dir.path(workdir.SeedDir))
}

// linkVerdicts puts the seed's verdicts beside a certificate that is too short to list them.
func (o *openStep) linkVerdicts(c *certificate.Certificate) error {
	if c.Unlisted == 0 {
		return nil
	}
	verdicts := o.dir.path(CertificateFile + certificate.VerdictsSuffix)
	return cmp.Or(durable.Remove(verdicts), durable.Link(archive.QuarantinePath(o.dir.path(partialSeed)), verdicts))
}
