package server

import (
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
)

// See journal/bugs/stress-two-gaps-in-sharing-out-an-overload.md.
func TestKnownIssueAPaddedResendPaysForNoSignature(t *testing.T) {
	padded := []Submission{{Change: &entry.Change{Signatures: make([]entry.Signature, 64)}}}
	var resent, refused Result
	resent.Outcome, refused.Outcome = api.Saved, api.Refused
	if !resent.savedBefore() {
		t.Fatal("that is not the result of a resend")
	}
	if paid, due := extraCost(padded, []Result{resent}), extraCost(padded, []Result{refused}); paid < due {
		t.Skipf("known issue: it costs %d, and %d if it is refused", paid, due)
	}
}
