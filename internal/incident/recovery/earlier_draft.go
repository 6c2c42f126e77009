package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/trust"
)

// An earlierDraft is what earlier runs have left for the Draft step.
type earlierDraft struct {
	// record is the draft to go on with, or nil if a new one is needed.
	record *trust.Record
	// isUnchecked says that a trustee has signed record, and that this release is not known to have worked it out.
	isUnchecked bool
	// outdated is an unsigned draft that was dropped for that reason, or nil.
	outdated *trust.Record
	// accepted is the record that follows the fenced epoch, if the cosigners have one.
	accepted *trust.Record
	// isGivenUp says that this run is to replace an unsigned draft.
	isGivenUp bool
}

// A draftReview decides whether the record that an earlier run drafted still stands.
type draftReview struct {
	dir    directory
	log    *progress.Log
	view   *view
	asked  *request
	copies *signedCopies

	kept earlierDraft
}

func (d *draftReview) run(ctx context.Context) (earlierDraft, error) {
	err := d.readDraft()
	if err == nil {
		err = d.reconsider(ctx)
	}
	return d.kept, err
}

// readDraft keeps the record that was drafted before, unless nobody has signed it
// and the options now ask for another.
func (d *draftReview) readDraft() error {
	record, err := durable.Load(d.dir.path(RecordFile), trust.ParseRecord)
	if err != nil {
		return err
	}
	if record != nil {
		if err := d.checkDrafted(record); err != nil {
			return err
		}
		what := d.asked.changedOption(record)
		// A signed record need not name an operator, whom a node can be given as KEY@EPOCH. So only a draft is held to them.
		if what == "" && record.V2 && len(d.asked.operators) > 0 && !slices.Equal(d.asked.operators, record.Operators) {
			what = "operators' keys"
		}
		// Nor need it drop a base that an earlier run named, since the next record can.
		if what == "" && d.asked.bases.Drop.IsIgnoredBy(record) {
			what = otherBases
		}
		if d.copies.isSigned(record) {
			d.kept.record = record
			return d.asked.checkUnchanged(record)
		}
		if what == "" {
			d.kept.record = record
			return d.asked.checkRuling(d.view.drafts().rulingOf(record))
		}
		d.redraft(record, "with the new "+what)
	}
	return d.asked.checkDraftable()
}

// checkDrafted catches a draft that changed on disk, before a trustee's ledger is bound to it.
func (d *draftReview) checkDrafted(record *trust.Record) error {
	if d.view.approved(record) || !d.dir.has(draftsDir) || d.dir.has(draftFile(record)) {
		return nil
	}
	return fmt.Errorf("%s is not a record that was drafted here, so it is damaged: delete it and run again, with any copies that were signed", d.dir.path(RecordFile))
}

// redraft gives up an unsigned draft for a new one.
func (d *draftReview) redraft(record *trust.Record, why string) {
	d.log.Printf("drafting the record again, %s: destroy any copies of the old draft", why)
	d.kept.isGivenUp = true
	d.asked.inheritOptions(record)
}

// Signatures take days, and a refusal tells the team to look for more copies meanwhile. So a
// draft that gives anything up is compared with the sources again, before anybody here signs it.

// reconsider drops such a draft if more is held now. Once a trustee has signed, it can only warn.
func (d *draftReview) reconsider(ctx context.Context) error {
	if err := d.dropExcluded(); err != nil {
		return err
	}
	if err := d.dropOutdated(); err != nil {
		return err
	}
	record := d.kept.record
	if record == nil || !record.GivesUp() && record.Adopted.IsZero() {
		return nil
	}
	why, hasVerdicts := "", !record.Adopted.IsZero() && d.view.search().HoldsVerdicts(ctx)
	var err error
	if hasVerdicts {
		why = "a source has the last recovery's own verdicts"
	} else if record.GivesUp() {
		why, err = d.view.search().Outdated(ctx, record)
	}
	if why == "" || err != nil {
		return err
	}
	if d.copies.isSigned(record) {
		d.log.Printf("WARNING: the record has been signed, so it stays as it is, though now %s. Keep the sources: they are the only evidence of what is lost", why)
		return nil
	}
	d.kept.record, d.asked.hasVerdicts = nil, hasVerdicts
	d.redraft(record, "since "+why)
	return d.asked.checkDraftable()
}

// dropExcluded drops a draft whose head the answers exclude, which trustees refuse. An
// earlier release may have left one.
func (d *draftReview) dropExcluded() error {
	record := d.kept.record
	if record == nil {
		return nil
	}
	_, err := ceremony.NewReview(record, d.view.chain)
	if !errors.Is(err, trust.ErrExcluded) {
		return nil
	}
	if d.copies.isSigned(record) {
		return fmt.Errorf("%s cannot get more signatures under this release: %w. If the trustees who have not signed it make a quorum, move it and its copies away, "+
			"run this again, and have those trustees sign the new draft. Otherwise have the rest sign it with the release that drafted it, and give their copies with --signed",
			d.dir.path(RecordFile), trust.ErrExcluded)
	}
	d.kept.record = nil
	d.redraft(record, "since the end of its head was never saved")
	return d.asked.checkDraftable()
}

// dropOutdated drops an unsigned draft unless this release is known to have worked it out. Another's may have
// a wrong root, or revive a forgery that nobody has seen, and a trustee who has signed it can sign no other.
func (d *draftReview) dropOutdated() error {
	record := d.kept.record
	if record == nil || d.view.approved(record) {
		return nil
	}
	if d, err := d.view.drafts().readDecided(record); err == nil && d != nil && !d.isOutdated {
		return nil
	}
	if d.copies.isSigned(record) {
		d.kept.isUnchecked = true
		return nil
	}
	d.log.Printf("working the record out again, since %s does not show that this release did", d.dir.path(decidedFile(record)))
	d.kept.record, d.kept.outdated = nil, record
	d.asked.inheritOptions(record)
	return d.asked.checkDraftable()
}
