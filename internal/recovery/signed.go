package recovery

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/trust"
)

// draftsDir holds the ruling of every record ever drafted here, under the
// record's digest. Copies of an old draft may come back signed at any time.
const draftsDir = "drafts"

func draftFile(record *trust.Record) string {
	return filepath.Join(draftsDir, record.Digest().String()+".ruling")
}

// noteDraft saves the ruling that a record was drafted from.
func (r *recovery) noteDraft(record *trust.Record, ruling audit.Draft) error {
	file, err := json.Marshal(ruling)
	if err != nil {
		return err
	}
	if err := durable.MkdirAll(r.path(draftsDir), 0o755); err != nil {
		return err
	}
	if err := r.write(draftFile(record), file); err != nil {
		return err
	}
	return r.write(rulingFile, file)
}

func (r *recovery) has(name string) bool { return exists(r.Dir, name) }

// rulingOf returns the ruling that a record was drafted from. For a record that
// was drafted elsewhere, that is the ruling as the record itself has it.
func (r *recovery) rulingOf(record *trust.Record) (audit.Draft, error) {
	if r.has(draftFile(record)) {
		return durable.Load(r.path(draftFile(record)), audit.ParseDraft)
	}
	own, _ := durable.Load(r.path(RecordFile), trust.ParseRecord) // readDraft reports its damage
	if own != nil && own.Digest() == record.Digest() && r.has(rulingFile) {
		return durable.Load(r.path(rulingFile), audit.ParseDraft)
	}
	ruling := audit.DraftOf(record.Ruling)
	ruling.GiveUp = audit.GiveUp{Entries: provenlog.SpansOf(provenlog.Lost(record)), Branches: record.Abandoned}
	ruling.AdoptQuarantine = record.Adopted
	return ruling, nil
}

// approved reports whether a quorum of the trustees has signed a record.
func (r *recovery) approved(record *trust.Record) bool {
	closed := r.Chain.Epoch(record.Epoch - 1)
	return closed != nil && closed.Digest == record.Previous && closed.Config.Approved(record) == nil
}

// checkDrafted catches a draft that changed on disk, before a trustee's ledger is bound to it.
func (r *recovery) checkDrafted(record *trust.Record) error {
	if r.approved(record) || !r.has(draftsDir) || r.has(draftFile(record)) {
		return nil
	}
	return fmt.Errorf("%s is not a record that was drafted here, so it is damaged: delete it and run again, with any copies that were signed", r.path(RecordFile))
}

// signedRecords merges the copies of each record that trustees signed apart,
// with the signatures that own already has.
func (r *recovery) signedRecords(own *trust.Record) ([]*trust.Record, error) {
	var records []*trust.Record
	for _, s := range r.Signatures.Copies {
		signed, ok := s.(*trust.Record)
		if !ok || signed.Kind != trust.Recovery {
			continue
		}
		i := slices.IndexFunc(records, func(have *trust.Record) bool { return have.Digest() == signed.Digest() })
		if i < 0 {
			merged := *signed
			merged.Signatures = nil
			if own != nil && own.Digest() == signed.Digest() {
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
	own, _ := durable.Load(r.path(RecordFile), trust.ParseRecord) // a signed copy may replace a damaged one
	records, err := r.signedRecords(own)
	if err != nil || len(records) == 0 {
		return err
	}
	r.Learn(ctx)
	if own != nil && r.approved(own) {
		return nil
	}
	i := slices.IndexFunc(records, r.approved)
	if i < 0 {
		if i, err = r.wantedAgain(own, records); i < 0 || err != nil {
			return err
		}
	}
	record := records[i]
	if accepted := r.Chain.Epoch(record.Epoch); accepted != nil && accepted.Digest == record.Digest() {
		record = accepted.Record // its signatures are part of the log, so they cannot change now
	}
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
func (r *recovery) wantedAgain(own *trust.Record, records []*trust.Record) (int, error) {
	if own != nil {
		signed := len(own.Signatures) > 0 || slices.ContainsFunc(records, func(s *trust.Record) bool { return s.Digest() == own.Digest() })
		if what, err := r.changedOption(own); signed || what == "" {
			return -1, err
		}
	}
	return slices.IndexFunc(records, func(s *trust.Record) bool { return r.has(draftFile(s)) }), nil
}

// install writes a record, and the files that lead up to it, where they differ.
func (r *recovery) install(record *trust.Record) error {
	closed := r.Chain.UpTo(record.Epoch - 1)
	if err := closed.Current().CheckNext(record); err != nil {
		return err
	}
	ruling, err := r.rulingOf(record)
	if err != nil {
		return err
	}
	if err := r.noteDraft(record, ruling); err != nil {
		return err
	}
	for _, f := range []struct {
		name string
		data []byte
	}{{TrustFile, closed.Marshal()}, {FenceFile, record.Fence.Marshal()}, {RecordFile, trust.MarshalDraft(record)}} {
		if have, err := os.ReadFile(r.path(f.name)); err == nil && bytes.Equal(have, f.data) {
			continue
		}
		if err := r.write(f.name, f.data); err != nil {
			return err
		}
	}
	return nil
}

// checkStillOpen refuses to go on with a fence whose epoch another record has closed.
func (r *recovery) checkStillOpen(ctx context.Context) error {
	fenced, errTrust := durable.Load(r.path(TrustFile), trust.Parse)
	own, errRecord := durable.Load(r.path(RecordFile), trust.ParseRecord)
	order, errFence := durable.Load(r.path(FenceFile), trust.ParseFence)
	if err := cmp.Or(errTrust, errRecord, errFence); err != nil {
		return fmt.Errorf("%w. If that file is damaged, delete it and run again, with any copies that were signed", err)
	}
	if fenced == nil || fenced.ID() != r.Chain.ID() {
		return nil
	}
	if own == nil && (order == nil || fenced.Current().CheckFence(order) != nil) {
		return nil // nothing is decided yet, and the order will be drafted for the newest epoch
	}
	r.Learn(ctx)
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
		"This run has stopped nothing. If epoch %d needs a recovery too, give a new --dir; copy %s into it to keep the audit's progress",
		r.Dir, fenced, next.Number, newest, newest, r.path(audit.ProgressFile))
}
