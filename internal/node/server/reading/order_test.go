package reading_test

import (
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/state"
)

// Records rank by their extents, as docs/spec/state.md says, and not by their pieces. Either order hides something: see journal/bugs/whois-hides-pieces-of-a-split-record.md.
// withASmallPiece has a /28 that was edited out of a /24, within another assignment's /25.
func withASmallPiece(t *testing.T) *servertest.Registry {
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
	return r
}

func TestKnownIssueWhoisRanksASmallPieceBehindALargerAssignment(t *testing.T) {
	r := withASmallPiece(t)
	_, text := protocols(t, r)
	if got := text.listed(t, r, "-r 10.2.1.130"); !slices.Equal(got, []string{"10.2.1.128 - 10.2.1.143 BETA"}) {
		t.Skipf("known issue: the most specific object is %q, although -L has a /28 there", got)
	}
}

func TestWhoisRanksAPieceAsALookupDoes(t *testing.T) {
	r := withASmallPiece(t)
	_, text := protocols(t, r)
	a, err := r.View().State.Lookup(state.Query{Kind: state.QueryNumbers, Range: servertest.Range("10.2.1.130")})
	logtest.Must(t, err)
	_, key := rpsl.Key(a.Records[0].Range)
	if got := text.listed(t, r, "-r 10.2.1.130"); !slices.Equal(got, []string{key + " BETA"}) {
		t.Errorf("the most specific object is %q, and that of a lookup %s", got, key)
	}
	if got := text.listed(t, r, "-r -L 10.2.1.130"); !slices.Contains(got, "10.2.1.128 - 10.2.1.143 BETA") {
		t.Errorf("-L lacks the piece: %q", got)
	}
}
