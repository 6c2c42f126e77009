//go:build unix

package traffic

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"meridian.example/cadastre/internal/drill/promises"
	"meridian.example/cadastre/internal/trusttest"
)

// withOneUser returns a load that has not started.
func withOneUser(t *testing.T) *Load {
	replica := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(replica.Close)
	options := Options{Chain: trusttest.Found(t, trusttest.Founding(7, 5, 3)), Dir: t.TempDir()}
	l := &Load{options: options, recorder: promises.NewRecorder(), stop: func() {}}
	u, err := l.newUser("client", []string{replica.URL})
	if err != nil {
		t.Fatal(err)
	}
	l.roaming = []*user{u}
	return l
}

func TestALoadThatRunsOutOfFilesGivesNoVerdict(t *testing.T) {
	l := withOneUser(t)
	memories, _ := filepath.Glob(filepath.Join(l.roaming[0].options.Dir, "*"))
	if err := os.WriteFile(filepath.Join(memories[0], "head"), nil, 0o600); err != nil { // or a restart opens no file
		t.Fatal(err)
	}
	var usual syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual)
	if err = errors.Join(err, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: usual.Max})); err != nil {
		t.Fatal(err)
	}
	l.restartClient(t.Context(), rand.New(rand.NewPCG(1, 1)))
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual); err != nil {
		t.Fatal(err)
	}
	ended, end := context.WithCancel(t.Context())
	end()
	if err := l.Finish(ended, nil); !errors.Is(err, errOutOfFiles) {
		t.Errorf("it ends with %v", err)
	}
}
