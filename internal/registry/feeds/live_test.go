package feeds

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/state"
)

func TestNoRestartTakesTheFilesBack(t *testing.T) {
	dir, w, random := t.TempDir(), newWorld("10.0.0.0/8"), rand.New(rand.NewPCG(1, 1))
	synctest.Test(t, func(t *testing.T) {
		restartAt := func(from Source, want checkpoint.Number) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			live := &Live{Dir: dir}
			live.Run(ctx, func() (*state.State, Source) { return w.State, from }, slog.New(slog.DiscardHandler))
			for name, says := range map[string]string{"vrp.json": `"` + want.String() + `"`, "delegations.zone": " " + want.String() + "\n"} {
				if file, _ := os.ReadFile(filepath.Join(dir, name)); !strings.Contains(string(file), says) {
					t.Fatalf("after a start at %s, %s is not of %s:\n%s", from.Checkpoint, name, want, file)
				}
			}
			if answers := live.Current() != nil; answers != (from.Checkpoint == want) {
				t.Fatalf("at %s, with files of %s, it answers queries: %v", from.Checkpoint, want, answers)
			}
		}
		var newest checkpoint.Number
		for i := range uint64(20) {
			at := checkpoint.Number{Epoch: 1 + random.Uint64N(1+i/10), Size: 1 + random.Uint64N(100)}
			if newest.Less(at) {
				newest = at
			}
			restartAt(Source{Checkpoint: at, Cosigned: time.Now()}, newest)
		}
		refounded := checkpoint.Number{Epoch: 1, Size: 1}
		restartAt(Source{Checkpoint: refounded, Cosigned: time.Now().Add(time.Hour)}, refounded)
	})
}
