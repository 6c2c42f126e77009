package recovery

import (
	"cmp"
	"context"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// signedCopies are the statements that trustees are known to have signed apart.
type signedCopies struct {
	dir   directory
	view  *view
	asked *request
	all   []trust.Statement
}

// newSignedCopies takes all that were given by name. Of those in the inbox it takes the records that were drafted in this
// directory, and that a trustee has signed. The inbox also has the copies of earlier incidents, and whatever else was put there.
func newSignedCopies(given ceremony.Signatures, v *view, asked *request) *signedCopies {
	fenced, _ := durable.Load(v.dir.path(TrustFile), trust.Parse) // checkStillOpen reports its damage
	trustees := &cmp.Or(fenced, v.chain).Current().Config
	returned := slices.DeleteFunc(slices.Clone(given.Returned), func(s trust.Statement) bool {
		record, ok := s.(*trust.Record)
		return !ok || !v.dir.has(draftFile(record)) || len(trustees.Signers(record)) == 0
	})
	return &signedCopies{dir: v.dir, view: v, asked: asked, all: slices.Concat(given.Copies, returned)}
}

// isSigned reports whether any trustee is known to have signed a record.
func (c *signedCopies) isSigned(record *trust.Record) bool {
	return len(record.Signatures) > 0 || slices.ContainsFunc(c.all, func(s trust.Statement) bool { return s.Digest() == record.Digest() })
}

// adopt makes a record that was signed apart this directory's own, whatever
// has been drafted here since. Its signers will sign no other for the epoch, so
// writes would otherwise stay stopped.
func (c *signedCopies) adopt(ctx context.Context) error {
	own, _ := durable.Load(c.dir.path(RecordFile), trust.ParseRecord) // a signed copy may replace a damaged one
	records, err := c.signedRecords(own)
	if err != nil || len(records) == 0 {
		return err
	}
	c.view.learn(ctx)
	if own != nil && c.view.approved(own) {
		return nil
	}
	i := slices.IndexFunc(records, c.view.approved)
	if i < 0 {
		i = c.wantedAgain(own, records)
	}
	if i < 0 {
		return nil
	}
	record := records[i]
	c.view.passOverRival(ctx, record)
	if err := c.view.checkNoRival(record.Epoch-1, record); err != nil {
		return err
	}
	if err := c.asked.checkUnchanged(record); err != nil {
		return err
	}
	return c.view.drafts().install(c.view.chain, record)
}

// signedRecords merges the copies of each record that trustees signed apart,
// with the signatures that own already has.
func (c *signedCopies) signedRecords(own *trust.Record) ([]*trust.Record, error) {
	var records []*trust.Record
	for _, s := range c.all {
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

// wantedAgain finds, among records that lack a quorum, an earlier draft that the
// options ask for in place of own. It returns -1 if there is none.
func (c *signedCopies) wantedAgain(own *trust.Record, records []*trust.Record) int {
	if own != nil {
		signed := len(own.Signatures) > 0 || slices.ContainsFunc(records, func(s *trust.Record) bool { return s.Digest() == own.Digest() })
		if signed || c.asked.changedOption(own) == "" {
			return -1
		}
	}
	// A signature fixes the latest draft, even if its file is gone. Any older one was given up, and must be asked for.
	if latest := slices.IndexFunc(records, func(s *trust.Record) bool { return s.Digest() == c.asked.intent.Draft }); latest >= 0 {
		return latest
	}
	return slices.IndexFunc(records, func(s *trust.Record) bool {
		return c.dir.has(draftFile(s)) && c.asked.changedOption(s) == "" && c.asked.checkRuling(c.view.drafts().rulingOf(s)) == nil
	})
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
