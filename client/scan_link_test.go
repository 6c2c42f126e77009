package client_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/testenv"
)

// The first tile takes longer than a replica is usually waited for. Whatever else is asked for meanwhile would share its link.
func TestALargeTileThatIsArrivingHasTheLinkToItself(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	r, alice := twoManagers(t)
	change := r.Change(assignment(alice, "10.1.0.0/24"), "ALICE")
	r.PadWith(600, make([]byte, entry.MaxSize/2))
	index := uint64(r.View().Tree.N)
	r.Forge(change, change)
	var tiles atomic.Int32
	var asked atomic.Bool
	ready := httptest.NewRecorder()
	relay(ready, r.URL(), httptest.NewRequest(http.MethodGet, "/log/tile/entries/000", nil))
	beside := make(chan int32, 1)
	link := http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		if strings.Contains(q.URL.Path, "/entries/") {
			tiles.Add(1)
		}
		if !strings.HasSuffix(q.URL.Path, "/entries/000") || asked.Swap(true) {
			relay(w, r.URL(), q)
			return
		}
		for range 10 {
			_, _ = io.CopyN(w, ready.Body, 512<<10)
			time.Sleep(300 * time.Millisecond)
		}
		beside <- tiles.Load() - 1
		_, _ = io.Copy(w, ready.Body)
	})
	options := client.Options{Dir: t.TempDir(), Replicas: serveTwice(t, link), Timeout: time.Minute}
	c := must(client.New(r.Trust, options))
	defer c.Close()
	head := must(c.Refresh(t.Context()))
	got, err := c.SearchLog(t.Context(), head, change, head.Tree.Size)
	if err != nil || !slices.Equal(got, []uint64{index}) {
		t.Fatalf("it found %v: %v", got, err)
	}
	if n := <-beside; n > 0 {
		t.Errorf("it asked for %d more tiles beside the first", n)
	}
}

func TestAReplicaThatSendsNoTileDoesNotHoldASearch(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	r, alice := twoManagers(t)
	change := r.Change(assignment(alice, "10.1.0.0/24"), "ALICE")
	r.Forge(change, change)
	var asked atomic.Bool
	frozenOnce := func(q *http.Request, forward func() (int, []byte)) (int, []byte) {
		if strings.Contains(q.URL.Path, "/entries/") && !asked.Swap(true) {
			<-t.Context().Done()
			return http.StatusBadGateway, nil
		}
		return forward()
	}
	c := open(t, r.Trust, t.TempDir(), proxy(t, r.URL(), frozenOnce), proxy(t, r.URL(), frozenOnce))
	head := must(c.Refresh(t.Context()))
	if got, err := c.SearchLog(t.Context(), head, change, head.Tree.Size); err != nil || len(got) != 1 {
		t.Errorf("it found %v: %v", got, err)
	}
}

func TestASearchKeepsWhatItReadBeforeATileThatWasRefused(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	r, alice := twoManagers(t)
	change := r.Change(assignment(alice, "10.1.0.0/24"), "ALICE")
	r.Pad(4 * 256)
	c := open(t, r.Trust, t.TempDir(), proxy(t, r.URL(), func(q *http.Request, forward func() (int, []byte)) (int, []byte) {
		if strings.HasSuffix(q.URL.Path, "/entries/002") {
			return http.StatusTooManyRequests, nil
		}
		return forward()
	}))
	head := must(c.Refresh(t.Context()))
	if _, err := c.SearchLog(t.Context(), head, change, head.Tree.Size); err == nil || strings.Contains(err.Error(), " 0 of ") {
		t.Errorf("the search ended with: %v", err)
	}
}

func TestOldSearchesDoNotPileUpInTheMemory(t *testing.T) {
	r, alice := twoManagers(t)
	dir := t.TempDir()
	c := open(t, r.Trust, dir, r.URL())
	search := func(block string) []string {
		change := r.Change(assignment(alice, block), "ALICE")
		r.Pad(1)
		head := must(c.Refresh(t.Context()))
		must(c.SearchLog(t.Context(), head, change, head.Tree.Size))
		return must(filepath.Glob(filepath.Join(dir, "*", "searches", "*")))
	}
	old, longAgo := search("10.1.0.0/24")[0], time.Now().AddDate(0, -2, 0)
	if err := os.Chtimes(old, longAgo, longAgo); err != nil {
		t.Fatal(err)
	}
	search("10.1.1.0/24")
	if kept := search("10.1.2.0/24"); len(kept) != 2 || slices.Contains(kept, old) {
		t.Errorf("the memory keeps %q, and the old search is %s", kept, old)
	}
}

func TestAReplicaThatSendsATileWithoutEndDoesNotHoldASearch(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	r, alice := twoManagers(t)
	change := r.Change(assignment(alice, "10.1.0.0/24"), "ALICE")
	r.Forge(change, change)
	var asked atomic.Bool
	endlessOnce := http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		if !strings.Contains(q.URL.Path, "/entries/") || asked.Swap(true) {
			relay(w, r.URL(), q)
			return
		}
		for t.Context().Err() == nil {
			_, _ = w.Write(make([]byte, 32<<10))
			time.Sleep(50 * time.Millisecond)
		}
	})
	c := open(t, r.Trust, t.TempDir(), serveTwice(t, endlessOnce)...)
	head := must(c.Refresh(t.Context()))
	if got, err := c.SearchLog(t.Context(), head, change, head.Tree.Size); err != nil || len(got) != 1 {
		t.Errorf("it found %v: %v", got, err)
	}
}

// relay answers q as target does.
func relay(w http.ResponseWriter, target string, q *http.Request) {
	reply := must(http.Get(target + q.URL.RequestURI())) //nolint:bodyclose // closed below
	defer reply.Body.Close()
	w.WriteHeader(reply.StatusCode)
	_, _ = io.Copy(w, reply.Body)
}

func serveTwice(t *testing.T, handler http.Handler) (urls []string) {
	for range 2 {
		replica := httptest.NewServer(handler)
		t.Cleanup(replica.Close)
		urls = append(urls, replica.URL)
	}
	return urls
}
