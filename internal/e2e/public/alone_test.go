package public

import (
	"strings"
	"testing"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/testenv"
)

func TestAReplicaThatStartsAloneGivesRDAPOnlyOnceAMirrorAnswers(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	r := newScene(site.FoundWith(t, cluster.Options{Replicas: 1, Witnesses: 4, Quorum: 3}))
	r.StopReplicas()
	r.Check(r.Stop(r.Cosigners()...))
	r.Check(r.Start(t.Context(), r.Replicas...))
	r.Check(r.Wait(t.Context(), r.Replicas...))

	rdap := func() string { return string(site.Get(r.Replicas[0].RDAP + "/ip/100.71.0.1")) }
	if got := rdap(); !strings.Contains(got, "has reached no other node") {
		t.Errorf("alone, it answers %s", got)
	}
	r.Check(r.Start(t.Context(), r.Mirrors...))
	r.eventually("it answers, with the witnesses still down", func() bool { return strings.Contains(rdap(), "VICTIM") })
}
