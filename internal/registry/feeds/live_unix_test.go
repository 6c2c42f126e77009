//go:build unix

package feeds

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/state"
)

func TestAFileThatHangsHoldsUpNothingElse(t *testing.T) {
	live, w := &Live{Dir: t.TempDir()}, newWorld("10.0.0.0/8")
	var newest atomic.Pointer[state.State]
	await := func(what string, holds func() bool) {
		t.Helper()
		for began := time.Now(); !holds(); time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatal("still waiting until", what)
			}
		}
	}
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		live.Run(ctx, func() (*state.State, Source) {
			return newest.Load(), Source{Checkpoint: checkpoint.Number{Epoch: 1, Size: 1}}
		}, slog.New(slog.DiscardHandler))
	})
	await("it has started", func() bool { return !live.IsAhead() })
	pipe := filepath.Join(live.Dir, "slurm.json")
	if err := syscall.Mkfifo(pipe, 0o600); err != nil {
		t.Fatal(err)
	}
	defer func() {
		stop()
		reader, _ := os.OpenFile(pipe, os.O_RDWR, 0) // which lets the write end
		running.Wait()
		reader.Close()
	}()
	for _, origin := range []string{"64666", "64500"} {
		w.apply(w.create(1, block("10.0.0.0/8"), "route-as"+origin, "max-length 8"))
		newest.Store(w.State)
		await("vrp.json has AS"+origin, func() bool {
			file, _ := os.ReadFile(filepath.Join(live.Dir, "vrp.json"))
			return strings.Contains(string(file), origin)
		})
	}
	var feed *Feed
	await("it answers, as it does not just after a stall", func() bool { feed = live.Current(); return feed != nil })
	if ended := feed.AppendPrefixes(nil, 64666); len(ended) > 0 {
		t.Error("queries still give", ended)
	}
	await("it reports the file", func() bool { return strings.HasSuffix(live.Problem(time.Now().Add(lateAfter)), ": slurm.json") })
	newest.Store(nil)
	await("it stops answering", func() bool { return live.Current() == nil })
}
