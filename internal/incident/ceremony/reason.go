package ceremony

import (
	"fmt"
	"slices"
	"strings"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/trust"
)

// A fence's reason may end by naming a proposal, with namedBytes of its digest. Every answer of a fenced registry quotes that.
const (
	proposalMark = " (proposal "
	namedBytes   = 16
)

// ReasonNaming returns the reason for the fence of a proposal.
func ReasonNaming(reason string, proposal trust.Hash) string {
	return fmt.Sprintf("%s%s%x)", reason, proposalMark, proposal[:namedBytes])
}

// ReasonOf returns the reason that people gave for a fence, without the name of any proposal.
func ReasonOf(f *trust.Fence) string {
	at := len(f.Reason) - len(proposalMark+")") - 2*namedBytes
	if at >= 0 && strings.HasPrefix(f.Reason[at:], proposalMark) && strings.HasSuffix(f.Reason, ")") {
		return f.Reason[:at]
	}
	return f.Reason
}

// WithReason returns a drafted order to fence e, with the reason that the operator gives now, if any.
// Once a trustee is known to have signed the order it stays, since a fence must not wait on its wording.
func (from Signatures) WithReason(e *trust.Epoch, order *trust.Fence, reason string, log *progress.Log) *trust.Fence {
	if reason == "" || reason == order.Reason {
		return order
	}
	isSigned := func(s trust.Statement) bool { return s.Digest() == order.Digest() && len(e.Config.Signers(s)) > 0 }
	if slices.ContainsFunc(slices.Concat([]trust.Statement{order}, from.Copies, from.Returned), isSigned) {
		log.Printf("WARNING: the reason %q is not used, since the fence has been signed with the reason %q", reason, order.Reason)
		return order
	}
	log.Printf("drafting the fence again, with the new reason: destroy any copies of the old draft")
	return e.Fence(reason)
}
