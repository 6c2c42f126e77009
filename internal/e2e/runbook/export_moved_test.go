package runbook

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/registry/exporter"
	"meridian.example/cadastre/internal/registry/found"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// renameEveryNode runs an upkeep that gives each node another URL.
func (r *rehearsal) renameEveryNode() {
	roster := strings.ReplaceAll(found.PresentRoster(r.Founding), "127.0.0.1", "localhost")
	r.Check(os.WriteFile(r.path("roster"), []byte(roster), 0o644))
	replica := site.Must(sig.ReadKeyFile(r.Replicas[0].Key)).Public().String() + "@" + r.Replicas[0].Peer
	args := []string{"operator", "upkeep", "--trust", r.Trust, "--dir", r.TempDir(), "--roster", r.path("roster"), "--key", r.Keys.Operator, "--replica", replica}
	for _, key := range r.Keys.Trustees[:3] {
		args = append(args, "--trustee-key", key)
	}
	r.says(0, "is open", args...)
}

func TestAnExportFollowsAnUpkeepThatMovedEveryCopy(t *testing.T) {
	r := small(t)
	r.renameEveryNode()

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

func TestADroppedCopyIsNotExportedOnceTheWitnessesHavePassedIt(t *testing.T) {
	r := small(t)
	r.Enrol(r.Client(), "EARLIER")
	r.StopReplicas()
	dropped := r.Clone(r.Disk)
	r.StartReplicas()
	r.renameEveryNode()
	r.Enrol(r.Client(), "MEMBER")
	r.Enrol(r.Client(), "OTHER")
	r.Check(r.Stop(slices.Concat(r.Replicas, r.Mirrors)...))

	a := site.Must(archive.Open(dropped, archive.Options{Trust: r.Founding}))
	defer a.Close()
	stale := httptest.NewServer(a.Handler(func(sig.PublicKey) bool { return false }))
	defer stale.Close()
	_, err := exporter.Open(t.Context(), r.Founding.WithAddresses(trust.Addresses{Replicas: []string{stale.URL}}), nil, nil)
	if err == nil || !strings.Contains(err.Error(), "the witnesses") {
		t.Errorf("got %v", err)
	}
	if _, err := exporter.Open(t.Context(), r.Founding, []string{stale.URL}, nil); err != nil {
		t.Errorf("it is refused as a source too: %v", err)
	}
}

func TestAnExportHasTheRoundThatTheOnlyReplicaSavedLast(t *testing.T) {
	r := small(t)
	c := r.Client()
	r.Enrol(c, "EARLIER")
	r.Enrol(c, "LAST")
	r.Check(r.Kill(r.Replicas...)) // before the mirrors are likely to have its note
	log := site.Must(exporter.Open(t.Context(), r.Founding, nil, nil))
	if _, view, err := log.Export(t.Context(), checkpoint.Number{}); err != nil || view.Checkpoint != c.Head().Number {
		t.Errorf("the export is at %s, and %s is saved: %v", view.Checkpoint, c.Head().Number, err)
	}
}

func TestAReplayDoesNotGoBehindTheCheckpointInItsMemory(t *testing.T) {
	r := small(t)
	r.Enrol(r.Client(), "EARLIER")
	r.StopReplicas()
	old := r.Clone(r.Disk)
	r.StartReplicas()
	c := r.Client()
	r.Enrol(c, "LAST")
	replay := func(flags flagset.Replay) error {
		cmd := new(cobra.Command)
		cmd.SetContext(t.Context())
		flags.Trust, flags.Memory = r.Trust, filepath.Dir(c.Dir())
		_, _, err := flags.Run(cmd, checkpoint.Number{}, func(exporter.Past, exporter.View) error { return nil })
		return err
	}
	if err := replay(flagset.Replay{Sources: []string{old}, AsClient: true}); err == nil || !strings.Contains(err.Error(), "has seen") {
		t.Errorf("a client's replay of an old copy ends with %v", err)
	}
	r.Check(replay(flagset.Replay{Sources: []string{old}})) // which is asked for as it is
	r.Check(replay(flagset.Replay{}))
}
