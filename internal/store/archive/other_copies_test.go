package archive

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/internal/crypto/merkle"
)

func TestASourceThatWasOutOfReachOnceIsOpenedAgain(t *testing.T) {
	t.Parallel()
	old, keys := history(t)
	mount := filepath.Join(t.TempDir(), "mount")
	a := open(t, t.TempDir(), Options{})
	must(t, a.SetCopies([]string{mount}))
	must(t, a.Log.Adopt(skeleton(t, old, old.Log.Size())))
	maintain(t, a, func() bool { return a.Incomplete() > 0 })
	if _, err := a.Document(keys[0]); err == nil {
		t.Fatal("a document came from a directory that is not there")
	}

	must(t, os.Symlink(old.Dir, mount))
	if _, err := a.Document(keys[0]); err != nil {
		t.Errorf("once the directory is there: %v", err)
	}
	maintain(t, a, func() bool { return holds(a, keys[1]) })
}

func TestARecordThatANodeFailsToSendIsNotTheEndOfItsChain(t *testing.T) {
	t.Parallel()
	a := open(t, t.TempDir(), Options{})
	must(t, PutRecord(a.Dir, 1, founded(t).Files()[0]))
	for _, failing := range []string{"", recordsPath + "2"} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == failing {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			a.Handler(nil).ServeHTTP(w, r)
		}))
		c, err := OpenCopy(t.Context(), node.URL, nil)
		must(t, err)
		if records, err := c.AllRecords(); len(records) != 1 || (err != nil) != (failing != "") {
			t.Errorf("with %q failing, it has %d records: %v", failing, len(records), err)
		}
		node.Close()
	}
}

func TestCatchUpEndsWithItsContext(t *testing.T) {
	t.Parallel()
	ctx, stop := context.WithCancel(t.Context())
	silent := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		stop()
		<-r.Context().Done()
	}))
	defer silent.Close()
	a := open(t, t.TempDir(), Options{Peers: []string{silent.URL}})
	if err := a.CatchUp(ctx, 10, merkle.Hash{}, nil); !errors.Is(err, context.Canceled) {
		t.Errorf("it ended with: %v", err)
	}
}
