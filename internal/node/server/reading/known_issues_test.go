package reading_test

import (
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/servertest"
)

// See journal/bugs/whois-hides-pieces-of-a-split-record.md.
func TestKnownIssueWhoisRanksAPieceBehindALargerAssignment(t *testing.T) {
	r := servertest.Sample(t)
	r.Describe("BETA", entry.KindAssignment, "10.2.1.0/24", "netname", "MALL")
	r.Describe("BETA", entry.KindAssignment, "10.2.1.128/25", "netname", "WING")
	r.Do(&entry.RecordOp{
		Action:    entry.CodeEditRecord,
		Holder:    r.View().State.HoldersByHandle("BETA")[0],
		Name:      entry.Name{Kind: entry.KindAssignment, Range: servertest.Range("10.2.1.0/24")},
		Addresses: servertest.Range("10.2.1.128/28"),
		Fields:    entry.Fields{}.With("netname", "SHOP"),
	}, "BETA")
	_, text := protocols(t, r)
	switch got := text.listed(t, r, "-r 10.2.1.130"); {
	case slices.Equal(got, []string{"10.2.1.128 - 10.2.1.255 BETA"}):
		t.Skip("known issue: the smallest object is not the answer, but", got)
	case !slices.Equal(got, []string{"10.2.1.128 - 10.2.1.143 BETA"}):
		t.Errorf("got %q", got)
	}
}
