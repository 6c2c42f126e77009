package provenlog

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/testenv"
)

// The test runs itself again, as the process that is frozen while it reads from this URL.
const frozenReads = "CADASTRE_TEST_FROZEN_READS"

func TestANodeIsNotBlamedForTimeInWhichThisProcessStoodStill(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	if url := os.Getenv(frozenReads); url != "" {
		copies := Sources{Locations: []string{url}, Patient: true}.OpenAround(t.Context(), nil)
		if _, unread := copies.Opened[0].NewReader()(0, 10); unread {
			t.Errorf("unread: %v", copies.Unread())
		}
		return
	}
	a, err := archive.Open(t.TempDir(), archive.Options{})
	must(t, err)
	defer a.Close()
	must(t, a.Log.Append(logtest.Tiny(0, 0, 10)))
	handler, asked := a.Handler(nil), make(chan struct{})
	var again atomic.Bool
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "/tile/entries/") && !again.Swap(true) {
			close(asked)
			<-r.Context().Done() // as if the reply lost its race with the deadline
			return
		}
		handler.ServeHTTP(w, r)
	}))
	defer node.Close()
	var output strings.Builder
	reader := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	reader.Env, reader.Stdout, reader.Stderr = append(os.Environ(), frozenReads+"="+node.URL), &output, &output
	must(t, reader.Start())
	ended := make(chan error, 1)
	go func() { ended <- reader.Wait() }()
	select {
	case <-asked:
	case err := <-ended:
		t.Fatalf("it asked for no entries: %v\n%s", err, &output)
	}
	must(t, reader.Process.Signal(syscall.SIGSTOP))
	time.Sleep(stallTime + time.Second)
	if err := errors.Join(reader.Process.Signal(syscall.SIGCONT), <-ended); err != nil {
		t.Errorf("%v\n%s", err, &output)
	}
}
