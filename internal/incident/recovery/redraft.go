package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/trust"
)

// Signatures take days, and a refusal tells the team to look for more copies meanwhile. So a
// draft that gives anything up is compared with the sources again, before anybody here signs it.

// reconsider drops such a draft if more is held now. Once a trustee has signed, it can only warn.
func (r *recovery) reconsider(ctx context.Context) error {
	if err := r.dropExcluded(); err != nil {
		return err
	}
	if err := r.dropOutdated(ctx); err != nil {
		return err
	}
	record := r.Record
	if record == nil || !record.GivesUp() && record.Adopted.IsZero() {
		return nil
	}
	ruling := r.drafts.rulingOf(record)
	why, hasVerdicts := "", !record.Adopted.IsZero() && r.Search().HoldsVerdicts(ctx)
	var err error
	if hasVerdicts {
		why = "a source has the last recovery's own verdicts"
	} else if record.GivesUp() {
		why, err = r.Search().Outdated(ctx, record)
	}
	if why == "" || err != nil {
		return err
	}
	if r.isSigned(record) {
		r.Log.Printf("WARNING: the record has been signed, so it stays as it is, though now %s. Keep the sources: they are the only evidence of what is lost", why)
		return nil
	}
	if hasVerdicts {
		ruling.AdoptQuarantine = entry.Hash{}
		r.Ruling = &ruling
	}
	r.Record = nil
	r.redraft(record, "since "+why)
	return r.takeRuling()
}

// dropExcluded drops a draft whose head the answers exclude, which trustees refuse. An
// earlier release may have left one.
func (r *recovery) dropExcluded() error {
	record := r.Record
	if record == nil {
		return nil
	}
	_, err := ceremony.NewReview(record, r.Chain)
	if !errors.Is(err, trust.ErrExcluded) {
		return nil
	}
	if r.isSigned(record) {
		return fmt.Errorf("%s cannot get more signatures under this release: %w. If the trustees who have not signed it make a quorum, move it and its copies away, "+
			"run this again, and have those trustees sign the new draft. Otherwise have the rest sign it with the release that drafted it, and give their copies with --signed",
			r.dir.path(RecordFile), trust.ErrExcluded)
	}
	r.Record = nil
	r.redraft(record, "since the end of its head was never saved")
	return r.takeRuling()
}

// dropOutdated drops an unsigned draft unless this release is known to have worked it out. Another's may have
// a wrong root, or revive a forgery that nobody has seen, and a trustee who has signed it can sign no other.
func (r *recovery) dropOutdated(ctx context.Context) error {
	record := r.Record
	if record == nil || r.approved(record) {
		return nil
	}
	if d, err := r.drafts.readDecided(record); err == nil && d != nil && !d.isOutdated {
		return nil
	}
	if r.isSigned(record) {
		return r.checkBeforeKeysSign(ctx)
	}
	r.Log.Printf("working the record out again, since %s does not show that this release did", r.dir.path(decidedFile(record)))
	r.Record, r.outdated = nil, record
	r.inheritOptions(record)
	return r.takeRuling()
}

// checkBeforeKeysSign keeps keys at hand from giving a quorum to a Record with a wrong root. Trustees who sign apart have their own check.
func (r *recovery) checkBeforeKeysSign(ctx context.Context) error {
	if len(r.Signatures.AtHand) == 0 {
		return nil
	}
	result, err := r.examineFenced(ctx, r.Record.Fence)
	if err != nil {
		return err
	}
	r.drafted, r.draftDigest = result, r.Record.Digest()
	if refusal := result.Findings.Refusal; refusal != nil {
		return refusal
	}
	_, err = r.certifiedState(result)
	return err
}

// keepOutdatedDigest gives a new draft the version and answers of the outdated one, and the branches that those name, if the two differ in nothing else.
// Trustees may be signing that one, and a late answer is no reason to strand their copies.
func (r *recovery) keepOutdatedDigest(result *examined, record *trust.Record) error {
	if r.outdated == nil {
		return nil
	}
	same := *record
	if err := r.setVersion(result, &same, r.outdated.V2); err != nil {
		return err
	}
	same.Answers, same.Unsaved = r.outdated.Answers, r.outdated.Unsaved
	if len(record.Abandoned) > 0 && len(r.outdated.Abandoned) > 0 { // whether it is a cut at all must not differ
		same.Abandoned = r.outdated.Abandoned
	}
	if same.Digest() != r.outdated.Digest() {
		r.Log.Printf("the record has changed: destroy any copies of the old draft")
		return nil
	}
	if record.V2 && !same.V2 {
		r.Log.Printf("the next epoch stays of the old kind, since trustees may be signing that draft: if none is, delete %s and run again with all its options", r.dir.path(RecordFile))
	}
	*record = same
	result.Prove(r.Chain.Current(), record)
	return nil
}

// isSigned reports whether any trustee is known to have signed a record.
func (r *recovery) isSigned(record *trust.Record) bool {
	return len(record.Signatures) > 0 || slices.ContainsFunc(r.copies(), func(s trust.Statement) bool { return s.Digest() == record.Digest() })
}
