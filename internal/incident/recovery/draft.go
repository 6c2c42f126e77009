package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/memberkeys"
	"meridian.example/cadastre/internal/incident/preflight"
	"meridian.example/cadastre/internal/incident/recheck"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// draftStep audits the fenced log, drafts the record that follows from it, and has the trustees sign that.
type draftStep struct {
	options  *Options
	dir      directory
	log      *progress.Log
	view     *view
	asked    *request
	held     *standby
	outcome  *Outcome
	fence    *fenced
	examiner *examiner

	// record is nil until it is drafted.
	record *trust.Record
}

// A signedRecord is one that a quorum of the trustees has signed.
type signedRecord struct {
	record *trust.Record
	// examined gives its roots, and recovered is its state. Both are nil if an earlier run has written the seed.
	examined  *examined
	recovered *state.State
}

func (p *pass) draftStep(fence *fenced) *draftStep {
	dir, log := p.view.dir, p.view.log
	return &draftStep{
		options: p.options, dir: dir, log: log, view: p.view, asked: p.asked, held: p.held, outcome: p.outcome, fence: fence,
		examiner: &examiner{options: p.options, dir: dir, log: log, view: p.view, asked: p.asked, held: p.held, outcome: p.outcome, fence: fence},
	}
}

func (d *draftStep) run(ctx context.Context) (*signedRecord, error) {
	if d.setRecord(d.fence.earlier.record); d.record != nil {
		if err := d.approveEarlier(ctx); err != nil {
			return nil, err
		}
	}
	result, err := d.examiner.run(ctx, d.record)
	if err != nil {
		return nil, err
	}
	recovered, err := d.signedState(ctx, result)
	if _, waits := errors.AsType[*ceremony.Waiting](err); waits {
		d.outcome.Recovered = recovered
		d.held.holdDraft(result, d.record)
		return nil, errors.Join(err, result.published())
	}
	if err != nil {
		return nil, errors.Join(err, d.held.putAway(ctx, d.view, result))
	}
	return &signedRecord{d.record, result, recovered}, nil
}

func (d *draftStep) setRecord(record *trust.Record) { d.record, d.outcome.Record = record, record }

// approveEarlier gathers the signatures on a record that an earlier run drafted. While they are lacking, that needs no audit.
func (d *draftStep) approveEarlier(ctx context.Context) error {
	if d.fence.earlier.isUnchecked {
		if err := d.checkBeforeKeysSign(ctx); err != nil {
			return err
		}
	}
	err := d.approveRecord()
	if err == nil {
		return nil
	}
	d.keepUnsavedOfOldDraft(ctx)
	if _, waits := errors.AsType[*ceremony.Waiting](err); waits {
		return cmp.Or(d.findRecovered(ctx), err)
	}
	return err
}

// signedState returns the state that the record certifies. If there is no record, it drafts one and gathers its signatures.
func (d *draftStep) signedState(ctx context.Context, result *examined) (*state.State, error) {
	if refusal := result.audit.Findings.Refusal; refusal != nil {
		return nil, refusal
	}
	if d.record != nil {
		return d.certifiedState(result)
	}
	recovered, err := d.draft(ctx, result)
	if err != nil {
		return nil, err
	}
	return recovered, d.approveRecord()
}

// draft sets the record, and returns the state that it certifies.
func (d *draftStep) draft(ctx context.Context, result *examined) (*state.State, error) {
	config, pool, err := d.asked.checkNewKeys(result.audit.Replay)
	if err != nil {
		return nil, err
	}
	record := d.view.chain.Current().Draft(trust.Recovery, result.audit.Tree(), d.fence.order, result.answers)
	record.Config, record.Pool, record.Ruling = config, pool, result.audit.Findings.Ruling
	record.KeptIrregular = uint64(result.audit.Findings.Irregulars.Kept)
	record.Adopted = d.asked.nextRuling().AdoptQuarantine
	for _, h := range result.audit.Holes {
		record.Lost = append(record.Lost, trust.Hole{First: h.First(), End: h.End(), Hash: h.Hash})
	}
	var leftOut []checkpoint.Tree
	if result.audit.Head.IsCut {
		leftOut = result.audit.Head.Abandoned()
	}
	if result.audit.IsCut {
		for _, branch := range slices.Concat(leftOut, settle.DroppedByUpkeeps(d.view.chain, result.audit.Head.Tree), result.rivalHeads) {
			if !slices.Contains(record.Abandoned, branch) {
				record.Abandoned = append(record.Abandoned, branch)
			}
		}
	}
	record.Unsaved, record.Escrow = result.audit.Head.Unsaved, result.audit.Head.Escrow
	result.audit.Prove(d.view.chain.Current(), record)
	recovered := recheck.Recovered(result.audit.Replay.State, record)
	record.StateRoot, record.QuarantineRoot = recovered.Root(), result.audit.Findings.QuarantineRoot
	if err := d.listBases(result, record); err != nil {
		return nil, err
	}
	if err := d.setVersion(result, record, true); err != nil {
		return nil, err
	}
	if err := d.keepOutdatedDigest(result, record); err != nil {
		return nil, err
	}
	// Trustees at hand have the report, and writes are stopped meanwhile.
	if !d.options.isQuorumAtHand(d.view.chain) {
		read := result.audit.Head.Tree.NewReader().Entry
		if record.Briefing, err = ceremony.Brief(result.audit.Replay.Quarantine, result.audit.Findings.Quarantined, read, recovered); err != nil {
			return nil, err
		}
	}
	if err := preflight.CheckDraft(d.view.chain, record); err != nil {
		return nil, err
	}
	if err := d.dir.unsaved().keep(ctx, d.view.chain, result.audit, record); err != nil {
		return nil, err
	}
	// An old draft goes first, so that a crash cannot pair it with this ruling.
	if err := durable.Remove(d.dir.path(RecordFile)); err != nil {
		return nil, err
	}
	d.setRecord(record)
	if err := d.view.drafts().noteDraft(record, d.asked.nextRuling()); err != nil {
		return nil, err
	}
	return recovered, d.dir.write(decidedFile(record), result.decided)
}

// setVersion makes a draft of version 1, or gives it the lines that version 2 added.
func (d *draftStep) setVersion(result *examined, record *trust.Record, v2 bool) (err error) {
	if record.V2, record.Operators = v2, nil; v2 {
		record.Operators = d.asked.operators
	}
	record.VerdictIndex, err = recheck.VerdictIndex(result.audit.Replay.Ledger, d.view.chain, record, string(d.dir))
	return err
}

// keepOutdatedDigest gives a new draft the version and answers of the outdated one, and the branches that those name, if the two differ in nothing else.
// Trustees may be signing that one, and a late answer is no reason to strand their copies.
func (d *draftStep) keepOutdatedDigest(result *examined, record *trust.Record) error {
	outdated := d.fence.earlier.outdated
	if outdated == nil {
		return nil
	}
	same := *record
	if err := d.setVersion(result, &same, outdated.V2); err != nil {
		return err
	}
	if outdated.Version() < 3 {
		same.Edge, same.Bases = nil, nil
	}
	same.Answers, same.Unsaved = outdated.Answers, outdated.Unsaved
	if len(record.Abandoned) > 0 && len(outdated.Abandoned) > 0 { // whether it is a cut at all must not differ
		same.Abandoned = outdated.Abandoned
	}
	if same.Digest() != outdated.Digest() {
		d.log.Printf("the record has changed: destroy any copies of the old draft")
		return nil
	}
	if record.V2 && !same.V2 {
		d.log.Printf("the next epoch stays of the old kind, and takes no writes until an upkeep, since trustees may be signing that draft: if none is, delete %s and run again with all its options", d.dir.path(RecordFile))
	}
	*record = same
	result.audit.Prove(d.view.chain.Current(), record)
	return nil
}

// certifiedState returns the state that the record certifies, and fails unless its roots are those of the audit.
func (d *draftStep) certifiedState(result *examined) (*state.State, error) {
	recovered := recheck.Recovered(result.audit.Replay.State, d.record)
	if recovered.Root() != d.record.StateRoot || result.audit.Findings.QuarantineRoot != d.record.QuarantineRoot {
		return nil, fmt.Errorf("the roots in %s do not follow from the log, so it will not be used: unless an earlier release drafted it on workers, find out who changed that file. "+
			"If no quorum has signed it, move it and its copies away. The options that it was drafted with go with it, so run this again with all of them, "+
			"such as --ruling, --irregular, --roster and --replica, and have the other trustees sign the new draft", d.dir.path(RecordFile))
	}
	return recovered, nil
}

// approveRecord gathers a quorum's signatures on the record. takeOffered has the last word on which they are.
func (d *draftStep) approveRecord() error {
	accepted := d.fence.earlier.accepted
	if final := d.view.finalCopy(d.record); final != nil {
		d.record.Signatures = final.Signatures
	} else if accepted != nil && accepted.Digest() == d.record.Digest() && !d.view.approved(d.record) {
		d.record.Signatures = goodSignatures(accepted)
	}
	err := approve(d.view, &d.options.Signatures, d.record, RecordFile)
	if _, waits := errors.AsType[*ceremony.Waiting](err); waits {
		return cmp.Or(d.asked.proposeRecord(d.options, d.record), err)
	}
	return err
}

// checkBeforeKeysSign keeps keys at hand from giving a quorum to a record with a wrong root. Trustees who sign apart have their own check.
func (d *draftStep) checkBeforeKeysSign(ctx context.Context) error {
	if len(d.options.Signatures.AtHand) == 0 {
		return nil
	}
	result, err := d.examiner.run(ctx, d.record)
	if err != nil {
		return err
	}
	d.held.holdDraft(result, d.record)
	if refusal := result.audit.Findings.Refusal; refusal != nil {
		return refusal
	}
	_, err = d.certifiedState(result)
	return err
}

// keepUnsavedOfOldDraft makes the copy for a draft of a release up to 0.6.0, which made none.
func (d *draftStep) keepUnsavedOfOldDraft(ctx context.Context) {
	decided, _ := d.view.drafts().readDecided(d.record) // one that cannot be read counts as old
	if dirs, _ := d.dir.unsaved().list(); len(dirs) > 0 || decided != nil && !decided.isOutdated {
		return
	}
	s, err := d.view.search().Pin(ctx, cosigners.Heard{}, d.record)
	if err == nil {
		err = d.dir.unsaved().keep(ctx, d.view.chain, &audit.Result{Standing: s, Log: new(provenlog.Log)}, d.record)
	}
	if err != nil {
		d.log.Printf("WARNING: the end of the record's head could not be copied, so keep every mirror's disk: %v", err)
	}
}

// findRecovered sets Outcome.Recovered for a record that was drafted earlier, if the order on members' keys needs it. A kill
// may have come before that state was saved, or an audit may have replaced it. It is then replayed under the record.
func (d *draftStep) findRecovered(ctx context.Context) (err error) {
	if d.outcome.Recovered, err = memberkeys.StateFor(string(d.dir), d.options.Members, d.record); err == nil {
		return nil
	}
	result, err := d.examineDraft(ctx)
	if err == nil {
		d.outcome.Recovered, err = d.certifiedState(result)
	}
	return err
}

// examineDraft returns the audit of a record that is not yet signed, and holds it.
func (d *draftStep) examineDraft(ctx context.Context) (*examined, error) {
	result, err := d.examiner.run(ctx, d.record)
	if err != nil {
		return nil, err
	}
	if err := result.published(); err != nil {
		return nil, err
	}
	if refusal := result.audit.Findings.Refusal; refusal != nil {
		return nil, refusal
	}
	d.held.holdDraft(result, d.record)
	return result, nil
}

// beginSeed writes what it can of the seed while the record waits for signatures, unless that has begun.
func (d *draftStep) beginSeed(ctx context.Context) error {
	if d.held.body != nil {
		return nil
	}
	result, err := d.examineDraft(ctx)
	if err != nil {
		return err
	}
	d.held.seed.prepare(ctx, result.audit.Replay.State)
	d.held.seed.prepareFiles(ctx, d.view.chain, result.audit)
	d.held.body = d.held.seed.begin(ctx, d.view.chain, d.record, result.audit)
	d.held.bodySums = d.held.seed.sumAhead(d.held.body)
	d.held.saved = start(func() error { return result.audit.Save(string(d.dir)) })
	return nil
}
