package recovery

import (
	"context"
	"slices"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A record's signatures are part of the log, though not of its digest. So each copy of one record gives another
// opening, and cosigners vote for only one. Anybody can make such a copy, but only this recovery's log key signs an opening.

// finalFile is the record as it is offered. A trustee may yet add a signature to RecordFile.
const finalFile = RecordFile + ".final"

// finalCopy returns a record as this directory has offered it, or nil.
func (v *view) finalCopy(record *trust.Record) *trust.Record {
	final, _ := durable.Load(v.dir.path(finalFile), trust.ParseRecord) // the cosigners have it too
	if final == nil || final.Digest() != record.Digest() || !v.approved(final) {
		return nil
	}
	return final
}

// takeOffered gives the record, which is approved, the signatures with which any earlier run has offered it.
func (o *openStep) takeOffered(ctx context.Context, head certificate.Hashes) error {
	if o.dir.has(CertificateFile) { // the record is as that has it
		return nil
	}
	chain, err := o.view.chain.Extend(o.record)
	if err != nil {
		return err
	}
	c, err := certificate.New(chain, head, nil)
	if err != nil {
		return err
	}
	offers := cosigners.Offers(ctx, o.view.client, o.view.atNewAddresses(o.record, chain))
	if voted := mostVoted(o.record, offers, c.Edge); voted != nil {
		o.record.Signatures = voted.Signatures
	} else if held := heldByAtLeast(o.record.Config.Witnesses.Credible(), offers); held != nil && o.view.finalCopy(o.record) == nil {
		// Cosigners that have gone past the opening no longer show their votes for it.
		o.record.Signatures = goodSignatures(held)
	}
	return ctx.Err()
}

// mostVoted returns the copy whose opening has the most votes, which is own in a tie, or nil if none has any.
func mostVoted(own *trust.Record, offers []*cosigners.Offer, edge []checkpoint.Hash) (best *trust.Record) {
	copies, votes := []*trust.Record{own}, map[checkpoint.Tree]int{}
	for _, offer := range offers {
		votes[offer.Tree]++
		if !slices.ContainsFunc(copies, func(c *trust.Record) bool { return slices.Equal(c.Signatures, offer.Record.Signatures) }) {
			copies = append(copies, offer.Record)
		}
	}
	most := 0
	for _, record := range copies {
		if opening, err := certificate.Opening(record, edge); err == nil && votes[opening] > most {
			best, most = record, votes[opening]
		}
	}
	return best
}

// heldByAtLeast returns the commonest copy, if so many cosigners hold it.
func heldByAtLeast(least int, offers []*cosigners.Offer) (commonest *trust.Record) {
	for _, offer := range offers {
		holders := 0
		for _, other := range offers {
			if slices.Equal(offer.Record.Signatures, other.Record.Signatures) {
				holders++
			}
		}
		if holders >= least {
			commonest, least = offer.Record, holders+1
		}
	}
	return commonest
}

// goodSignatures returns those of a copy from elsewhere, without any that do not hold.
func goodSignatures(record *trust.Record) trust.Approvals {
	digest := record.Digest()
	return slices.DeleteFunc(slices.Clone(record.Signatures), func(a trust.Approval) bool { return !sig.Verify(a.Key, digest, a.Signature) })
}
