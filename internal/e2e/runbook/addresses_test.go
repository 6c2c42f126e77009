package runbook

import (
	"os"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/trust"
)

func (r *rehearsal) move(moved trust.Addresses) {
	r.Trust = r.path("moved.trust")
	r.Check(os.WriteFile(r.Trust, r.Founding.WithAddresses(moved).Marshal(), 0o644))
}

func (r *rehearsal) publishedAddresses() trust.Addresses {
	return site.Must(trust.Parse(site.Must(os.ReadFile(r.file("public.trust"))))).Addresses()
}

func TestARecoveryGoesByTheURLsThatItSignsAndNotByOlderAddresses(t *testing.T) {
	r := small(t)
	moved := trust.Addresses{Cosigners: map[string]string{}}
	var edits []string
	for _, m := range r.Founding.Current().Config.Mirrors.Members {
		moved.Cosigners[m.Name] = "http://127.0.0.1:1"
		edits = append(edits, m.URL, strings.Replace(m.URL, "127.0.0.1", "localhost", 1))
	}
	r.move(moved)
	r.JSON(0, r.withRoster(r.roster(edits...), "--source", r.Replicas[0].Dir)...)
	if got := r.publishedAddresses(); len(got.Cosigners) > 0 {
		t.Errorf("it publishes the addresses %v", got)
	}
}

func TestNewReplicasAreNotSentToAnAddressThatALearntEpochReplaced(t *testing.T) {
	r := small(t)
	r.move(trust.Addresses{Replicas: []string{"http://127.0.0.1:1"}})
	r.Recover(0, "--replica", "http://127.0.0.1:2")
	r.NewAttempt("second")
	out, status := r.Text(r.withNewKeys(r.path("keys-3"))...)
	for _, want := range []string{"--listen 127.0.0.1:2 ", "replica --trust " + r.file("public.trust"), "this release or a later one"} {
		if status != 0 || !strings.Contains(out, want) {
			t.Errorf("status %d, and no %q in:\n%s", status, want, out)
		}
	}
	if got := r.publishedAddresses(); len(got.Replicas) > 0 {
		t.Errorf("it publishes the addresses %v", got)
	}
}
