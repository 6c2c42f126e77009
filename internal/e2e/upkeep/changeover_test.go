package upkeep

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/trust"
)

func TestAnOlderRegistryChangesOverAtAnUpkeepAndIsThenKeptUpAndRecovered(t *testing.T) {
	s := site.FoundOldKind(t)
	upkeep := func(more ...string) (*trust.Chain, string) {
		out, status := s.Upkeep(more...)
		if status != 0 {
			return nil, out
		}
		return site.Must(trust.Parse(site.Must(os.ReadFile(s.Trust)))), out
	}
	s.Enrol(s.Client(), "BEFORE")
	s.Check(s.Stop(s.Mirrors[2]))
	if chain, out := upkeep("--newest-rules"); chain != nil || !strings.Contains(out, "not upgraded: "+s.Mirrors[2].Name) {
		t.Fatalf("with a mirror down: %s", out)
	}
	s.Check(s.Start(t.Context(), s.Mirrors[2]))
	s.Check(s.Wait(t.Context(), s.Mirrors[2]))
	if chain, out := upkeep("--newest-rules"); chain == nil || !chain.Current().Escrows() {
		t.Fatalf("with every node up: %s", out)
	}
	s.Enrol(s.Client(), "BETWEEN")

	roster, _ := s.Text("trust", "roster", s.Trust)
	path := filepath.Join(t.TempDir(), "roster")
	s.Check(os.WriteFile(path, []byte(roster+"\nreplica "+s.Mock("127.0.0.1:0", http.NotFound)+"\n"), 0o644))
	if chain, out := upkeep("--roster", path); chain == nil || chain.Current().Record.Escrow == nil {
		t.Fatalf("an upkeep in the new kind: %s", out)
	}
	s.StopReplicas()
	if r := s.Recover(0); r.Quarantined != 0 || s.Verify(0, "--log", s.Seed()).GivesUp {
		t.Fatalf("%+v", r)
	}
}
