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

// ChooseFence returns the order to gather signatures on. want is what the operator's options give now, and have is the
// order of an earlier run, or nil. Once a trustee is known to have signed an order it stays, since a fence must not wait on its wording.
func (from Signatures) ChooseFence(e *trust.Epoch, have, want *trust.Fence, log *progress.Log) *trust.Fence {
	if have == nil || have.Record != e.Digest {
		have = want
	}
	// A copy may come back after the proposal has changed, or to a new directory.
	for _, s := range from.Copies {
		if copied, ok := s.(*trust.Fence); ok && len(have.Signatures) == 0 && differsAtMostInProposal(copied, have) {
			have = new(*copied)
			have.Signatures = nil // Gather takes the good ones
			break
		}
	}
	if have.Digest() == want.Digest() {
		have.Briefing = want.Briefing // which a trustee's earlier release drops
		return have
	}
	isReworded := ReasonOf(have) != ReasonOf(want)
	signsAgain := func(t trust.Trustee) bool {
		return !isReworded && slices.ContainsFunc(from.AtHand, func(here Trustee) bool { return here.Key.Public() == t.Key })
	}
	isSigned := func(s trust.Statement) bool {
		return s.Digest() == have.Digest() && len(slices.DeleteFunc(e.Config.Signers(s), signsAgain)) > 0
	}
	isGiven := !isReworded && slices.ContainsFunc(from.Copies, func(s trust.Statement) bool { return s.Digest() == have.Digest() })
	switch {
	case isGiven || e.CheckFence(have) == nil || slices.ContainsFunc(slices.Concat([]trust.Statement{have}, from.Copies, from.Returned), isSigned):
		WarnOfUnusedReason(have, ReasonOf(want), log)
		return have
	case isReworded:
		log.Printf("drafting the fence again, with the new reason: destroy any copies of the old draft")
	default:
		log.Printf("drafting the fence again, with other words, since the proposal has changed")
	}
	return want
}

// WarnOfUnusedReason is for an order that has been signed. reason is what the operator gives now, if anything.
func WarnOfUnusedReason(order *trust.Fence, reason string, log *progress.Log) {
	if reason != "" && reason != ReasonOf(order) {
		log.Printf("WARNING: the reason %q is not used, since the fence has been signed with the reason %q", reason, ReasonOf(order))
	}
}

func differsAtMostInProposal(a, b *trust.Fence) bool {
	return a.Record == b.Record && a.Epoch == b.Epoch && a.Registry == b.Registry && ReasonOf(a) == ReasonOf(b)
}
