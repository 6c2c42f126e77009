package member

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
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/registry/precheck"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
)

// A command that runs beside this one can save a later change, which ends the note.
func TestAnUnknownChangeIsNotedThoughItsNoteWentWhileItWasSent(t *testing.T) {
	r := servertest.New(t)
	alice := r.Member("ALICE", "10.1.0.0/16")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	s := submission{cmd: new(cobra.Command), request: entry.Hash{1}, file: filepath.Join(t.TempDir(), "unknown.change")}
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
	if ended, ok := errors.AsType[writeError](err); !ok || ended.ExitCode() != output.StatusUnknown {
		t.Fatalf("it ends with: %v", err)
	}
	if noted, err := s.client.Pending().Find(s.request); noted == nil {
		t.Errorf("the same command would make a second change: %v", err)
	}
}

// lacking returns a client whose replica has none of some paths.
func lacking(t *testing.T, r *servertest.Registry, paths ...string) *client.Client {
	replica, err := url.Parse(r.URL())
	if err != nil {
		t.Fatal(err)
	}
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if slices.ContainsFunc(paths, func(path string) bool { return strings.HasPrefix(req.URL.Path, path) }) {
			http.NotFound(w, req)
			return
		}
		httputil.NewSingleHostReverseProxy(replica).ServeHTTP(w, req)
	}))
	t.Cleanup(front.Close)
	return clientOf(t, r, front.URL)
}

func clientOf(t *testing.T, r *servertest.Registry, replica string) *client.Client {
	c, err := client.New(r.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{replica}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

func submitDraft(t *testing.T, c *client.Client, change *client.Change) error {
	cmd := new(cobra.Command)
	cmd.SetContext(t.Context())
	cmd.SetOut(io.Discard)
	s := submission{cmd: cmd, client: c, change: change, request: change.ID(), file: filepath.Join(t.TempDir(), "draft")}
	return s.run(precheck.StillWanted(cmd.Context(), cmd.ErrOrStderr(), c, client.Bundle{change}, false)[0])
}

func TestASavedDraftIsNotCalledAWipeWhenHistoriesFail(t *testing.T) {
	testenv.Slow(t)
	r := servertest.New(t)
	alice := r.Member("ALICE", "10.1.0.0/16")
	name := entry.Name{Kind: entry.KindAssignment, Range: servertest.Range("10.1.0.0/24")}
	key := trusttest.Key("second").Public()
	for _, ops := range [][2]entry.Op{{
		&entry.RecordOp{Action: entry.CodeCreateRecord, Holder: alice, Name: name, Addresses: name.Range},
		&entry.RecordOp{Action: entry.CodeEditRecord, Holder: alice, Name: name, Addresses: name.Range, Fields: entry.Fields{}.With("phone", "1")},
	}, {
		&entry.AddContact{Holder: alice, Contact: entry.Contact{Key: key, Roles: entry.RoleEdit}},
		&entry.AddContact{Holder: alice, Contact: entry.Contact{Key: key, Roles: entry.AllRoles}},
	}} {
		saved := &client.Change{Change: r.Change(ops[0], "ALICE"), Keeps: true}
		r.Do(ops[0], "ALICE")
		r.Do(ops[1], "ALICE")
		c := lacking(t, r, api.PathHistory)
		if err := submitDraft(t, c, saved); err != nil {
			t.Errorf("%s, which is saved: %v", ops[0], err)
		}
		unsent := &client.Change{Change: r.Change(ops[0], "ALICE"), Keeps: true}
		if err := submitDraft(t, c, unsent); err == nil || !strings.Contains(err.Error(), "--replace") {
			t.Errorf("%s, which is new: %v", ops[0], err)
		}
		if err := submitDraft(t, lacking(t, r, api.PathHistory, "/log/"), saved); err == nil || strings.Contains(err.Error(), "--replace") {
			t.Errorf("%s, with no log to read: %v", ops[0], err)
		}
	}
}

// Release 0.6.0 leaves the note out of a file that it signs.
func TestADraftKeepsFieldsIfAnyOfItsCopiesSaysSo(t *testing.T) {
	r := servertest.New(t)
	change := r.Change(&entry.AddNumbers{Range: servertest.Range("11.0.0.0/8")})
	noted, stripped := filepath.Join(t.TempDir(), "noted"), filepath.Join(t.TempDir(), "stripped")
	for _, path := range []string{noted, stripped} {
		if err := os.WriteFile(path, (&client.Change{Change: change, Keeps: path == noted}).Marshal(), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for _, paths := range [][]string{{noted, stripped}, {stripped, noted}} {
		if merged, err := readDraft(paths...); err != nil || !merged.Bundle[0].Keeps {
			t.Errorf("with %s first, the note is lost (%v)", paths[0], err)
		}
	}
}
