package assign

import (
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/sig"
)

func TestASyncPrunesNothingForARowThatNeedsTheRegistrar(t *testing.T) {
	r := servertest.New(t)
	r.Member("ALICE", "10.1.0.0/16")
	c := must(client.New(r.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{r.URL()}}))
	defer c.Close()
	plan := func(row string, signers ...sig.PublicKey) (*Plan, error) {
		return Compare(t.Context(), c, "alice", must(Parse([]byte("range,status,netname\n"+row))), Options{Prune: true, Signers: signers})
	}
	alice, registrar := trusttest.Key("ALICE"), trusttest.Key("registrar")
	results := must(plan("10.1.6.0/24,ASSIGNED PI,OLD", registrar.Public())).Apply(t.Context(), c, alice, registrar)
	if _, err := plan("10.1.6.0/23,ASSIGNED PI,WIDER", alice.Public()); err == nil || !strings.Contains(err.Error(), "line 2: an assignment that gives its status") {
		t.Errorf("got %v", err)
	}
	results = append(results, must(plan("10.1.6.0/24,ASSIGNED PI,RENAMED")).Apply(t.Context(), c, alice)...)
	results = append(results, must(plan("10.1.6.0/23,ASSIGNED PI,WIDER", registrar.Public())).Apply(t.Context(), c, alice, registrar)...)
	if len(results) != 4 || slices.ContainsFunc(results, func(r client.Result) bool { return r.Err != nil }) {
		t.Errorf("got %+v", results)
	}
}
