package formats

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// watchSet has one registry, and a directory for each release that watched MEMBER there up to entry 7.
// In it are the position that the release printed and, from 0.8.0 on, what it kept in --state.
const watchSet = "testdata/watch"

func resumeEveryWatch(t *testing.T) {
	dir := t.TempDir()
	check(t, os.CopyFS(dir, os.DirFS(watchSet)))
	t.Chdir(dir)
	replica, mirror := serveArchive(t, "replica")
	resume := func(flag, from string) {
		ctx, stop := context.WithTimeout(t.Context(), 5*time.Minute) // it only ends a watch that misses the last entry
		cmd := exec.CommandContext(ctx, binary, "watch", "MEMBER", "--json", "--trust", "trust", "--memory", t.TempDir(),
			"--replica", replica, "--mirror", mirror, flag, from)
		cmd.Stderr = t.Output()
		lines := json.NewDecoder(must(cmd.StdoutPipe()))
		check(t, cmd.Start())
		got := eventsUpTo(13, lines)
		stop()
		_ = cmd.Wait() // it was killed
		if want := []string{"7 foreign=false", "12 foreign=true", "13 foreign=true"}; !slices.Equal(got, want) {
			t.Errorf("with %s %s, the events are %q, and not %q", flag, from, got, want)
		}
	}
	resume("--from", "7") // releases up to 0.3.0 printed only an index
	for _, path := range must(filepath.Glob("v*/printed")) {
		resume("--from", strings.TrimSpace(string(must(os.ReadFile(path)))))
	}
	for _, path := range must(filepath.Glob("v*/positions")) {
		resume("--state", filepath.Dir(path))
	}
}

func eventsUpTo(last uint64, lines *json.Decoder) (events []string) {
	for {
		var event struct {
			Index   uint64
			Foreign bool
		}
		if err := lines.Decode(&event); err != nil {
			return append(events, err.Error())
		}
		if event.Index != 0 { // else it says which contacts the watch believes
			events = append(events, fmt.Sprintf("%d foreign=%t", event.Index, event.Foreign))
		}
		if event.Index >= last {
			return events
		}
	}
}

// A stoppedReplica answers readers from an archive, which stays as it is.
type stoppedReplica struct {
	server.LogReader
	noWrites
	view *server.View
}

type noWrites struct{ server.Backend }

func (r *stoppedReplica) View() *server.View { return r.view }
func (*stoppedReplica) Status() api.Status   { return api.Status{} }
func (*stoppedReplica) Stalled() bool        { return false }

func serveArchive(t *testing.T, dir string) (replica, mirror string) {
	a := must(archive.Open(dir, archive.Options{Trust: must(trust.Parse(must(os.ReadFile("trust"))))}))
	t.Cleanup(func() { check(t, a.Close()) })
	snapshot := must(os.Open(archive.StatePath(dir)))
	defer snapshot.Close()
	view := must(server.NewView(a.Log, a.Chain(), must(checkpoint.Parse(a.Checkpoint())), must(state.ReadSnapshot(snapshot)), nil))
	files := httptest.NewServer(a.Handler(func(sig.PublicKey) bool { return false }))
	t.Cleanup(files.Close)
	return servertest.Serve(t, &stoppedReplica{LogReader: server.LogReader{Log: a.Log}, view: view}, server.Config{}), files.URL
}
