package reading_test

import (
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/state"
)

// Records rank by their extents, as docs/spec/state.md says, and not by their pieces. Either order hides something: see journal/bugs/whois-hides-pieces-of-a-split-record.md.
func TestWhoisRanksAPieceByItsRecordAsALookupDoes(t *testing.T) {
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
	if got := text.listed(t, r, "-r 10.2.1.130"); !slices.Equal(got, []string{"10.2.1.128 - 10.2.1.255 BETA"}) {
		t.Errorf("the most specific object is %q", got)
	}
	a, err := r.View().State.Lookup(state.Query{Kind: state.QueryNumbers, Range: servertest.Range("10.2.1.130")})
	if err != nil || a.Records[0].Fields["netname"] != "WING" {
		t.Errorf("a lookup gives %+v, %v", a, err)
	}
	if got := text.listed(t, r, "-r -L 10.2.1.130"); !slices.Contains(got, "10.2.1.128 - 10.2.1.143 BETA") {
		t.Errorf("-L lacks the piece: %q", got)
	}
}
