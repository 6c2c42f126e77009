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

// finalCopy returns Record as this directory has offered it, or nil.
func (r *recovery) finalCopy() *trust.Record {
	final, _ := durable.Load(r.dir.path(finalFile), trust.ParseRecord) // the cosigners have it too
	if final == nil || final.Digest() != r.Record.Digest() || !r.approved(final) {
		return nil
	}
	return final
}

// takeOffered gives Record, which is approved, the signatures with which any earlier run has offered it.
func (r *recovery) takeOffered(ctx context.Context, head certificate.Hashes) error {
	if r.dir.has(CertificateFile) { // Record is as that has it
		return nil
	}
	chain, err := r.Chain.Extend(r.Record)
	if err != nil {
		return err
	}
	c, err := certificate.New(chain, head, nil)
	if err != nil {
		return err
	}
	offers := cosigners.Offers(ctx, r.Client, r.atNewAddresses(chain))
	if voted := mostVoted(r.Record, offers, c.Edge); voted != nil {
		r.Record.Signatures = voted.Signatures
	} else if held := heldByAtLeast(r.Record.Config.Witnesses.Credible(), offers); held != nil && r.finalCopy() == nil {
		// Cosigners that have gone past the opening no longer show their votes for it.
		r.Record.Signatures = goodSignatures(held)
	}
	return ctx.Err()
}

// isOutvoted reports whether the cosigners have voted for another opening than that of a certificate.
func (r *recovery) isOutvoted(ctx context.Context, c *certificate.Certificate) bool {
	chain, err := r.Chain.Extend(c.Records...)
	if err != nil || chain.Current().Number != r.Record.Epoch {
		return false // open says what is wrong
	}
	voted := mostVoted(r.Record, cosigners.Offers(ctx, r.Client, r.atNewAddresses(chain)), c.Edge)
	return voted != nil && voted != r.Record
}

// mostVoted returns the copy whose opening has the most votes, which is own in a tie, or nil if none has any.
func mostVoted(own *trust.Record, offers []*cosigners.Offer, edge []checkpoint.Hash) (best *trust.Record) {
	copies, votes := []*trust.Record{own}, map[checkpoint.Tree]int{}
	for _, o := range offers {
		votes[o.Tree]++
		if !slices.ContainsFunc(copies, func(c *trust.Record) bool { return slices.Equal(c.Signatures, o.Record.Signatures) }) {
			copies = append(copies, o.Record)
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
	for _, o := range offers {
		holders := 0
		for _, other := range offers {
			if slices.Equal(o.Record.Signatures, other.Record.Signatures) {
				holders++
			}
		}
		if holders >= least {
			commonest, least = o.Record, holders+1
		}
	}
	return commonest
}

// goodSignatures returns those of a copy from elsewhere, without any that do not hold.
func goodSignatures(record *trust.Record) trust.Approvals {
	digest := record.Digest()
	return slices.DeleteFunc(slices.Clone(record.Signatures), func(a trust.Approval) bool { return !sig.Verify(a.Key, digest, a.Signature) })
}
