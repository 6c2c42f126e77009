package runbook

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/exporter"
	"meridian.example/cadastre/internal/found"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func TestAnExportFollowsAnUpkeepThatMovedEveryCopy(t *testing.T) {
	r := small(t)
	roster := strings.ReplaceAll(found.PresentRoster(r.Founding), "127.0.0.1", "localhost")
	r.Check(os.WriteFile(r.path("roster"), []byte(roster), 0o644))
	replica := site.Must(sig.ReadKeyFile(r.Replicas[0].Key)).Public().String() + "@" + r.Replicas[0].Peer
	args := []string{"operator", "upkeep", "--trust", r.Trust, "--dir", t.TempDir(), "--roster", r.path("roster"), "--key", r.Keys.Operator, "--replica", replica}
	for _, key := range r.Keys.Trustees[:3] {
		args = append(args, "--trustee-key", key)
	}
	r.says(0, "is open", args...)

	// Of the nodes that the reader knows, only the witnesses are left.
	r.Enrol(r.Client(), "MEMBER")
	r.Enrol(r.Client(), "OTHER") // a mirror's checkpoint may be a round old
	r.Check(r.Wait(t.Context(), r.Mirrors...))
	r.StopReplicas()
	gone := httptest.NewServer(http.NotFoundHandler())
	defer gone.Close()
	old := trust.Addresses{Replicas: []string{gone.URL}, Cosigners: map[string]string{}}
	for _, mirror := range r.Founding.Current().Config.Mirrors.Members {
		old.Cosigners[mirror.Name] = gone.URL
	}
	log, err := exporter.Open(t.Context(), r.Founding.WithAddresses(old), nil, nil)
	r.Check(err)
	if _, view, err := log.Export(t.Context(), checkpoint.Number{}); err != nil || view.Checkpoint.Epoch != 2 {
		t.Errorf("the export is at %s: %v", view.Checkpoint, err)
	}
}
