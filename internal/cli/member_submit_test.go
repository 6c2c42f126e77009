package cli

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/server/servertest"
)

// A command that runs beside this one can save a later change, which ends the note.
func TestAnUnknownChangeIsNotedThoughItsNoteWentWhileItWasSent(t *testing.T) {
	r := servertest.New(t)
	alice := r.Member("ALICE", "10.1.0.0/16")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	s := sending{cmd: new(cobra.Command), request: entry.Hash{1}, file: filepath.Join(t.TempDir(), "unknown.change")}
	s.cmd.SetContext(ctx)
	s.cmd.SetOut(io.Discard)
	replica, err := url.Parse(r.URL())
	if err != nil {
		t.Fatal(err)
	}
	var lose sync.Once
	front := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if req.URL.Path != api.PathSubmit {
			httputil.NewSingleHostReverseProxy(replica).ServeHTTP(w, req)
			return
		}
		lose.Do(func() {
			if err := os.Remove(s.client.Pending().Path(s.request)); err != nil {
				t.Error(err)
			}
			cancel()
		})
		panic(http.ErrAbortHandler)
	}))
	s.client, err = client.New(r.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{"http://" + front.Listener.Addr().String()}})
	if err != nil {
		t.Fatal(err)
	}
	defer s.client.Close()
	name := entry.Name{Kind: entry.KindAssignment, Range: servertest.Range("10.1.0.0/24")}
	s.change = &client.Change{Change: r.Change(&entry.RecordOp{Action: entry.CodeCreateRecord, Holder: alice, Name: name, Addresses: name.Range}, "ALICE")}
	front.Start()
	defer front.Close()

	err = s.run(nil)
	if ended, ok := errors.AsType[writeError](err); !ok || ended.ExitCode() != statusUnknown {
		t.Fatalf("it ends with: %v", err)
	}
	if noted, err := s.client.Pending().Find(s.request); noted == nil {
		t.Errorf("the same command would make a second change: %v", err)
	}
}
