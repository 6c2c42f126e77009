package replica

import (
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
)

func TestALeaderTellsTwoContactsApartBehindTheRegistrarsSignature(t *testing.T) {
	g := newRegistry(t, 1)
	holder := g.save(0, g.enrol("ALICE", entry.NewDocument(nil))).Change.ID()
	g.save(0, g.sign(&entry.AddContact{Holder: holder, Contact: entry.Contact{Key: testKey("second").Public(), Roles: entry.RoleEdit}}, testKey("ALICE")))
	var drafts []server.Submission
	for i, contact := range []string{"ALICE", "ALICE", "second", "ALICE", "second"} {
		s := g.sign(&entry.SetFields{Holder: holder, Fields: entry.NewFields(map[string]string{"name": strings.Repeat("x", i+1)})}, testKey(contact))
		slices.Reverse(s.Change.Signatures)
		drafts = append(drafts, s)
	}
	const conflict = "changed the same object"
	var results []server.Result
	g.eventually("one request is judged", func() bool {
		results = g.at(0).Submit(t.Context(), drafts[:3])
		return !slices.ContainsFunc(results, func(r server.Result) bool { return r.Outcome == api.Unknown || r.Retry })
	})
	if results[0].Outcome != api.Saved || results[1].Outcome != api.Saved || !strings.Contains(results[2].Reason, conflict) {
		t.Errorf("in one request, the refusals are %q, %q and %q", results[0].Reason, results[1].Reason, results[2].Reason)
	}
	g.restart(0)
	g.wantRefused(drafts[4], conflict)
	g.save(0, drafts[3])
}
