package feeds

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/state"
)

func TestARestartRemovesTheFeedsThatAKillLeftUnfinished(t *testing.T) {
	dir, elsewhere := t.TempDir(), t.TempDir()
	if err := os.Symlink(filepath.Join(elsewhere, "linked.json"), filepath.Join(dir, "slurm.json")); err != nil {
		t.Fatal(err)
	}
	begin := func(dir, name string) string {
		f, err := durable.Create(filepath.Join(dir, name), 0o644)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(f.Abort)
		return f.Name()
	}
	stays := map[string]bool{begin(dir, "vrp.json"): false, begin(dir, "delegations.zone"): false, begin(elsewhere, "linked.json"): false, begin(dir, "another-programs"): true}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		(&Live{Dir: dir}).Run(ctx, func() (*state.State, Source) { return nil, Source{} }, slog.New(slog.DiscardHandler))
	})
	for path, want := range stays {
		if _, err := os.Stat(path); (err == nil) != want {
			t.Errorf("%s should stay: %v; got %v", path, want, err)
		}
	}
}
