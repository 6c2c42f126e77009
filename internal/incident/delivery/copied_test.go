package delivery

import (
	"errors"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/state"
)

type logLines chan string

func (l logLines) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}

func TestASeedThatIsStillBeingCopiedIsWaitedFor(t *testing.T) {
	want := someState(t, 1)
	seed := writeSeed(t, want)
	whole, err := os.ReadFile(archive.StatePath(seed))
	check(t, errors.Join(err, os.Truncate(archive.StatePath(seed), int64(len(whole)/2))))
	var hasLog atomic.Bool
	l, key, _ := listen(t)
	lines, loaded := make(logLines, 100), make(chan *state.State, 1)
	r := Receiver{Seed: seed, Key: key, LogKey: logKey, Logger: slog.New(slog.NewTextHandler(lines, nil))}
	r.Check = func(string) error {
		if !hasLog.Load() {
			return errors.New("no log")
		}
		return nil
	}
	go func() {
		defer close(loaded)
		if s, err := r.Await(t.Context(), l); err == nil {
			loaded <- <-s
		}
	}()
	waitsFor := func(lack string) {
		for line := ""; !strings.Contains(line, lack); {
			select {
			case line = <-lines:
			case <-loaded:
				t.Fatalf("the wait ended with a seed that has %s", lack)
			}
		}
	}
	waitsFor("no log")
	hasLog.Store(true)
	waitsFor("state file is cut short")
	check(t, os.WriteFile(archive.StatePath(seed), whole, 0o644))
	if s := <-loaded; s == nil || s.Root() != want.Root() {
		t.Fatal("the state was not loaded")
	}
}
