package client_test

import (
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
)

func TestOnlyAProvenAdoptionEndsTheDoubtAboutAnOldSetChange(t *testing.T) {
	r := servertest.NewUnder(t, rules.SetsVersion-1)
	at := servertest.Range("10.1.0.0/32")
	change := &client.Change{InDoubt: true, Change: r.Change(&entry.RecordOp{
		Action: entry.CodeCreateRecord, Holder: r.Member("ALICE", "10.1.0.0/16"), Name: entry.Name{Kind: entry.KindHolding, Range: at},
		Addresses: at, Fields: entry.Fields{}.With("as-set-page", "AS64500:AS-X"),
	}, "ALICE")}
	url := servertest.Serve(t, leader{r, func([]server.Submission) []server.Result {
		return []server.Result{{Outcome: api.Refused, Reason: "no", Final: true}}
	}}, server.Config{})
	expect := func(want api.Outcome) {
		t.Helper()
		c := open(t, r.Trust, t.TempDir(), url)
		must(c.Refresh(t.Context()))
		if _, err := c.Submit(t.Context(), change); client.OutcomeOf(err) != want {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	expect(api.Unknown)
	r.Recover(trusttest.AdoptSets)
	expect(api.Refused)
}
