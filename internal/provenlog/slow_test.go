package provenlog

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/tiles"
)

// A slowNode begins each reply at once, and ends one with entries after a delay.
type slowNode struct {
	handler http.Handler
	delay   time.Duration
}

func (n slowNode) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	n.handler.ServeHTTP(w, httptest.NewRequestWithContext(r.Context(), r.Method, r.URL.String(), nil))
	body := io.Reader(w.Body)
	if strings.Contains(r.URL.Path, "/entries/") || strings.Contains(r.URL.Path, tiles.HoldingPath) {
		body = io.MultiReader(body, pause{r.Context(), n.delay})
	}
	return &http.Response{StatusCode: w.Code, Header: w.Header(), Request: r, Body: io.NopCloser(body)}, nil
}

type pause struct {
	ctx   context.Context
	delay time.Duration
}

func (p pause) Read([]byte) (int, error) {
	if !sleep.For(p.ctx, p.delay) {
		return 0, p.ctx.Err()
	}
	return 0, io.EOF
}

func TestTileThatAlwaysTakesLongIsReadThoughALiarTrickles(t *testing.T) {
	t.Parallel()
	entries := logtest.Tiny(0, 0, 256)
	a, err := archive.Open(t.TempDir(), archive.Options{})
	must(t, err)
	defer a.Close()
	must(t, a.Log.Append(entries))
	const slow, never = 100 * time.Second, 1000 * time.Hour
	for name, c := range map[string]struct {
		delays []time.Duration
		read   bool
		within time.Duration // on the bubble's clock
	}{
		"alone":         {[]time.Duration{slow}, true, 4 * slow}, // the tile is read for the proof, and for its entries
		"behind a liar": {[]time.Duration{never, slow}, true, 6 * slow},
		"only a liar":   {[]time.Duration{never}, false, 3 * longestTile},
	} {
		synctest.Test(t, func(t *testing.T) {
			var sources []stitch.Source
			for _, delay := range c.delays {
				log, err := tiles.Dial(t.Context(), "http://127.0.0.1/log", &http.Client{Transport: slowNode{a.Handler(nil), delay}})
				must(t, err)
				sources = append(sources, NewSource(t.Context(), &archive.Copy{Name: "http://127.0.0.1", Log: log}))
			}
			began := time.Now()
			tree := stitch.NewPool(t.Context(), sources...).Prove(256, merkle.RootOf(entries, 0, nil), stitch.Exhaustive)
			read := tree != nil && slices.EqualFunc(tree.NewReader().Chunk(0).Entries, entries, bytes.Equal)
			if took := time.Since(began); read != c.read || took > c.within {
				t.Errorf("%s: read: %t, after %v", name, read, took)
			}
		})
	}
}

func TestScanReadsATileThatAlwaysTakesLong(t *testing.T) {
	t.Parallel()
	entries := logtest.Tiny(0, 0, 256)
	for i := range entries { // The tile has 2 MB, so 100 s is a fair time for it.
		entries[i] = append(entries[i], make([]byte, 8<<10)...)
	}
	a, err := archive.Open(t.TempDir(), archive.Options{})
	must(t, err)
	defer a.Close()
	must(t, a.Log.Append(entries))
	for delay, want := range map[time.Duration]stitch.Outcome{100 * time.Second: stitch.True, 1000 * time.Hour: stitch.Unread} {
		synctest.Test(t, func(t *testing.T) {
			var sources []stitch.Source
			for _, delay := range []time.Duration{0, delay} {
				log, err := tiles.Dial(t.Context(), "http://127.0.0.1/log", &http.Client{Transport: slowNode{a.Handler(nil), delay}})
				must(t, err)
				sources = append(sources, NewSource(t.Context(), &archive.Copy{Name: "http://127.0.0.1", Log: log}))
			}
			began := time.Now()
			tree := stitch.NewPool(t.Context(), sources...).Prove(256, merkle.RootOf(entries, 0, nil), stitch.Exhaustive)
			if got, took := tree.NewReader().Scan(1, 0), time.Since(began); got != want || took > 3*longestTile {
				t.Errorf("with a delay of %v: outcome %v, after %v", delay, got, took)
			}
		})
	}
}

func TestScanReadsASmallTileThatTricklesIfNoOtherSourceHasIt(t *testing.T) {
	t.Parallel()
	entries := logtest.Tiny(0, 0, 256)
	a, err := archive.Open(t.TempDir(), archive.Options{})
	must(t, err)
	defer a.Close()
	must(t, a.Log.Append(entries))
	synctest.Test(t, func(t *testing.T) {
		log, err := tiles.Dial(t.Context(), "http://127.0.0.1/log", &http.Client{Transport: slowNode{a.Handler(nil), 100 * time.Second}})
		must(t, err)
		pool := stitch.NewPool(t.Context(), NewSource(t.Context(), &archive.Copy{Name: "http://127.0.0.1", Log: log}))
		if got := pool.Prove(256, merkle.RootOf(entries, 0, nil), stitch.Exhaustive).NewReader().Scan(0, 0); got != stitch.True {
			t.Errorf("the outcome is %v", got)
		}
	})
}

func TestAScansBisectionGivesACopyThatTricklesOneMoreTry(t *testing.T) {
	t.Parallel()
	entries := logtest.Tiny(0, 0, 3000)
	a, err := archive.Open(t.TempDir(), archive.Options{})
	must(t, err)
	defer a.Close()
	must(t, a.Log.Append(entries))
	synctest.Test(t, func(t *testing.T) {
		var sources []stitch.Source
		for _, delay := range []time.Duration{0, 1000 * time.Hour} {
			log, err := tiles.Dial(t.Context(), "http://127.0.0.1/log", &http.Client{Transport: slowNode{a.Handler(nil), delay}})
			must(t, err)
			sources = append(sources, NewSource(t.Context(), &archive.Copy{Name: "http://127.0.0.1", Log: log}))
		}
		began := time.Now() // on the bubble's clock
		got := stitch.NewPool(t.Context(), sources...).Prove(3000, merkle.RootOf(entries, 0, nil), stitch.Exhaustive).PatientDeparture(1)
		if took := time.Since(began); got.Exact || got.Rewritten || took > stallTime+tiles.RequestTimeout {
			t.Errorf("it found %+v after %v", got, took)
		}
	})
}

func TestASourceThatTricklesDoesNotHoldUpAScan(t *testing.T) {
	t.Parallel()
	entries := logtest.Tiny(0, 0, 256)
	a, err := archive.Open(t.TempDir(), archive.Options{})
	must(t, err)
	defer a.Close()
	must(t, a.Log.Append(entries))
	var took time.Duration
	synctest.Test(t, func(t *testing.T) {
		var sources []stitch.Source
		for _, delay := range []time.Duration{1000 * time.Hour, 0} {
			log, err := tiles.Dial(t.Context(), "http://127.0.0.1/log", &http.Client{Transport: slowNode{a.Handler(nil), delay}})
			must(t, err)
			sources = append(sources, NewSource(t.Context(), &archive.Copy{Name: "http://127.0.0.1", Log: log}))
		}
		began := time.Now()
		reader := stitch.NewPool(t.Context(), sources...).Prove(256, merkle.RootOf(entries, 0, nil), stitch.Exhaustive).NewReader()
		if outcome := reader.Scan(0, 0); outcome != stitch.Unread {
			t.Errorf("the outcome is %v", outcome)
		}
		took = time.Since(began)
	})
	if took > time.Minute {
		t.Errorf("it takes %v, beside a source that has everything at once", took)
	}
}
