package recovery

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// approved reports whether a quorum of the trustees has signed a record.
func (r *recovery) approved(record *trust.Record) bool {
	closed := r.Chain.Epoch(record.Epoch - 1)
	return closed != nil && closed.Digest == record.Previous && closed.Config.Approved(record) == nil
}

// checkDrafted catches a draft that changed on disk, before a trustee's ledger is bound to it.
func (r *recovery) checkDrafted(record *trust.Record) error {
	if r.approved(record) || !r.dir.has(draftsDir) || r.dir.has(draftFile(record)) {
		return nil
	}
	return fmt.Errorf("%s is not a record that was drafted here, so it is damaged: delete it and run again, with any copies that were signed", r.dir.path(RecordFile))
}

// signedHere picks the records that were drafted in this directory, and that a trustee has signed.
// The inbox also has the copies of earlier incidents, and whatever else was put there.
func (r *recovery) signedHere(returned []trust.Statement) []trust.Statement {
	fenced, _ := durable.Load(r.dir.path(TrustFile), trust.Parse) // checkStillOpen reports its damage
	trustees := &cmp.Or(fenced, r.Chain).Current().Config
	return slices.DeleteFunc(slices.Clone(returned), func(s trust.Statement) bool {
		record, ok := s.(*trust.Record)
		return !ok || !r.dir.has(draftFile(record)) || len(trustees.Signers(record)) == 0
	})
}

// copies are all that trustees are known to have signed apart.
func (r *recovery) copies() []trust.Statement { return slices.Concat(r.Signatures.Copies, r.returned) }

// signedRecords merges the copies of each record that trustees signed apart,
// with the signatures that own already has.
func (r *recovery) signedRecords(own *trust.Record) ([]*trust.Record, error) {
	var records []*trust.Record
	for _, s := range r.copies() {
		signed, ok := s.(*trust.Record)
		if !ok || signed.Kind != trust.Recovery {
			continue
		}
		i := slices.IndexFunc(records, func(have *trust.Record) bool { return have.Digest() == signed.Digest() })
		if i < 0 {
			merged := *signed
			merged.Signatures = nil
			if own != nil && own.Digest() == signed.Digest() {
				merged = *own // whose briefing may hold signatures on the members' order
				merged.Signatures = slices.Clone(own.Signatures)
			}
			i, records = len(records), append(records, &merged)
		}
		if err := trust.Merge(records[i], signed); err != nil {
			return nil, err
		}
	}
	return records, nil
}

// adoptSigned makes a record that was signed apart this directory's own, whatever
// has been drafted here since. Its signers will sign no other for the epoch, so
// writes would otherwise stay stopped.
func (r *recovery) adoptSigned(ctx context.Context) error {
	own, _ := durable.Load(r.dir.path(RecordFile), trust.ParseRecord) // a signed copy may replace a damaged one
	records, err := r.signedRecords(own)
	if err != nil || len(records) == 0 {
		return err
	}
	r.learn(ctx)
	if own != nil && r.approved(own) {
		return nil
	}
	i := slices.IndexFunc(records, r.approved)
	if i < 0 {
		i = r.wantedAgain(own, records)
	}
	if i < 0 {
		return nil
	}
	record := records[i]
	r.passOverRival(ctx, record)
	if err := r.checkNoRival(record.Epoch-1, record); err != nil {
		return err
	}
	if err := r.checkUnchanged(record); err != nil {
		return err
	}
	return r.install(record)
}

// wantedAgain finds, among records that lack a quorum, an earlier draft that the
// options ask for in place of own. It returns -1 if there is none.
func (r *recovery) wantedAgain(own *trust.Record, records []*trust.Record) int {
	if own != nil {
		signed := len(own.Signatures) > 0 || slices.ContainsFunc(records, func(s *trust.Record) bool { return s.Digest() == own.Digest() })
		if signed || r.changedOption(own) == "" {
			return -1
		}
	}
	// A signature fixes the latest draft, even if its file is gone. Any older one was given up, and must be asked for.
	if latest := slices.IndexFunc(records, func(s *trust.Record) bool { return s.Digest() == r.intent.Draft }); latest >= 0 {
		return latest
	}
	return slices.IndexFunc(records, func(s *trust.Record) bool {
		return r.dir.has(draftFile(s)) && r.changedOption(s) == "" && r.checkIntended(r.drafts.rulingOf(s)) == nil
	})
}

// install writes a record, and the files that lead up to it, where they differ.
func (r *recovery) install(record *trust.Record) error {
	closed := r.Chain.UpTo(record.Epoch - 1)
	if err := closed.Current().CheckNext(record); err != nil {
		return err
	}
	if err := r.drafts.noteDraft(record, r.drafts.rulingOf(record)); err != nil {
		return err
	}
	for _, f := range []struct {
		name string
		data []byte
	}{{TrustFile, closed.Marshal()}, {FenceFile, record.Fence.Marshal()}, {RecordFile, trust.MarshalDraft(record)}} {
		if err := r.dir.writeChanged(f.name, f.data); err != nil {
			return err
		}
	}
	return nil
}

// checkStillOpen refuses to go on with a fence whose epoch another record has closed.
func (r *recovery) checkStillOpen(ctx context.Context) error {
	fenced, errTrust := durable.Load(r.dir.path(TrustFile), trust.Parse)
	own, errRecord := durable.Load(r.dir.path(RecordFile), trust.ParseRecord)
	order, errFence := durable.Load(r.dir.path(FenceFile), trust.ParseFence)
	if err := cmp.Or(errTrust, errRecord, errFence); err != nil {
		return fmt.Errorf("%w. If that file is damaged, delete it and run again, with any copies that were signed", err)
	}
	if fenced == nil || fenced.ID() != r.Chain.ID() {
		return nil
	}
	if own == nil && (order == nil || fenced.Current().CheckFence(order) != nil) {
		return nil // nothing is decided yet, and the order will be drafted for the newest epoch
	}
	r.learn(ctx)
	r.passOverRival(ctx, own)
	if own == nil {
		if dropped, err := r.dropIdleFence(ctx, fenced.Current()); dropped || err != nil {
			return err
		}
	}
	if next := r.Chain.Epoch(fenced.Current().Number + 1); next != nil {
		r.accepted = next.Record
	}
	return r.checkNoRival(fenced.Current().Number, own)
}

// checkNoRival fails if Chain goes on from an epoch by another record than own, which may be nil.
func (r *recovery) checkNoRival(fenced uint64, own *trust.Record) error {
	next := r.Chain.Epoch(fenced + 1)
	if next == nil || own != nil && next.Digest == own.Digest() {
		return nil
	}
	newest := r.Chain.Current().Number
	return fmt.Errorf("the recovery in %s is of epoch %d, which is closed: another record has opened epoch %d, and the registry is in epoch %d. "+
		"Or that record is only signed, and no quorum of witnesses says that it holds this one instead. "+
		"This run has stopped nothing. If epoch %d needs a recovery too, give a new --dir; copy %s into it to keep the audit's progress",
		r.Dir, fenced, next.Number, newest, newest, r.dir.path(workdir.ProgressFile))
}

// SignedRecord returns the record in a recovery's directory that has this log key and any signature, or nil.
func SignedRecord(dir string, logKey sig.PublicKey) *trust.Record {
	for _, name := range []string{finalFile, RecordFile} {
		record, _ := durable.Load(filepath.Join(dir, name), trust.ParseRecord) // Run deals with damage
		if record != nil && record.Config.LogKey == logKey && len(record.Signatures) > 0 {
			return record
		}
	}
	return nil
}

// approveRecord gathers a quorum's signatures on Record. takeOffered has the last word on which they are.
func (r *recovery) approveRecord() error {
	if final := r.finalCopy(); final != nil {
		r.Record.Signatures = final.Signatures
	} else if r.accepted != nil && r.accepted.Digest() == r.Record.Digest() && !r.approved(r.Record) {
		r.Record.Signatures = goodSignatures(r.accepted)
	}
	return r.approve(r.Record, RecordFile)
}
