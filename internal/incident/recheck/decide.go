package recheck

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/baselist"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// A Decision is what a trustee's own machine makes of a record.
type Decision struct {
	// Audit is that of the record's head, and StateRoot the root that it gives the new epoch.
	Audit     *audit.Result
	StateRoot entry.Hash
	// FalseRoots says which of the record's roots do not follow from the log, and Faults what else is amiss.
	FalseRoots []string
	Faults     Faults
}

// Wrong returns every reason not to sign the record. With none, it is right.
func (d *Decision) Wrong() []string { return slices.Concat(d.FalseRoots, d.Faults.Wrong) }

// A WrongRecord is the error for a record that is found wrong before its roots are recomputed.
type WrongRecord struct{ Reason string }

func (w *WrongRecord) Error() string { return w.Reason }

// Review reads a record against a's Chain, which it then sets to end just before that record.
// The record may be signed and published already, and is still checked from the epoch before.
func Review(a *audit.Auditor, record *trust.Record) (*ceremony.Review, error) {
	review, err := ceremony.NewReview(record, a.Chain)
	if errors.Is(err, trust.ErrExcluded) {
		return nil, &WrongRecord{err.Error()}
	}
	if err != nil {
		return nil, err
	}
	a.Chain = a.Chain.UpTo(record.Epoch - 1)
	return review, nil
}

// Decide recomputes a record that has passed Review. Any error but a *WrongRecord means that it could not.
func Decide(ctx context.Context, a *audit.Auditor, record *trust.Record) (*Decision, error) {
	r, err := ExamineRecord(ctx, a, record)
	if refusal, ok := errors.AsType[*findings.Refusal](err); ok && refusal.Cause == findings.FalseAdoption {
		return nil, &WrongRecord{refusal.Reason}
	}
	if err != nil {
		return nil, err
	}
	d := &Decision{Audit: r, Faults: FaultsOf(a, r, record), StateRoot: Recovered(r.Replay.State, record).Root()}
	if d.StateRoot != record.StateRoot {
		d.FalseRoots = append(d.FalseRoots, fmt.Sprintf("the log gives the state root %s, and the record has %s", d.StateRoot, record.StateRoot))
	}
	if f := r.Findings; f.QuarantineRoot != record.QuarantineRoot {
		d.FalseRoots = append(d.FalseRoots, fmt.Sprintf("the log gives %d verdicts with the root %s, and the record has %s",
			f.Quarantined, f.QuarantineRoot, record.QuarantineRoot))
	}
	wrongIndex, err := CheckVerdictIndex(r.Replay.Ledger, a.Chain, record, a.Dir)
	if err != nil {
		return nil, err
	}
	if wrongIndex != "" {
		d.FalseRoots = append(d.FalseRoots, wrongIndex)
	}
	if base := r.Findings.Base; base != nil && len(d.FalseRoots) > 0 && !baselist.StandsBy(record, base.BaseID) {
		d.Faults.Warnings = append(d.Faults.Warnings, "the record leaves out the base from which this check started, so it may be that base which is false: check again with --from-start")
	}
	if r := ruling.RefuseVoidedCopies(record.Ruling, r.Replay); r != nil {
		d.Faults.Wrong = append(d.Faults.Wrong, r.Reason)
	}
	if r := ruling.RefuseUnexceptedPages(r.Findings); r != nil { // 0.12.0 drafted such records, and its notices tell of the loss
		d.Faults.Warnings = append(d.Faults.Warnings, r.Reason)
	}
	if err := CheckNewKeys(r.Replay, record.Config.LogKey, record.Pool); err != nil {
		d.Faults.Wrong = append(d.Faults.Wrong, err.Error())
	}
	for _, name := range a.Sources.SkipMirrors {
		d.Faults.Warnings = append(d.Faults.Warnings, "you left out the copy of "+name+", so this check cannot tell whether the record gives up saved entries that only that mirror holds")
	}
	return d, nil
}

// CompareRuling adds a warning unless the record's ruling is what the draft that the trustees agreed on comes to, at its head.
// which says in words what draft that is. It reports whether the two are the same.
func (d *Decision) CompareRuling(ctx context.Context, a *audit.Auditor, record *trust.Record, which string, read func() (ruling.Draft, error)) (isSame bool) {
	var want rules.Ruling
	agreed, err := read()
	if err == nil {
		want, err = a.RulingUnder(ctx, d.Audit, agreed)
	}
	if err != nil {
		d.Faults.Warnings = append(d.Faults.Warnings, fmt.Sprintf("its ruling cannot be compared with the one that %s, so read it again: %v", which, err))
	} else if new(ruling.DraftOf(want)).Digest() != new(ruling.DraftOf(record.Ruling)).Digest() {
		d.Faults.Warnings = append(d.Faults.Warnings, "its ruling is not the one that "+which+", so read it again")
	} else {
		isSame = true
	}
	return isSame
}
