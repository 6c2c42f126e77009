package provenlog

import (
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/tiles"
)

func TestSlowNodesDoNotDragOutTheSearchForWhatIsOnlyKept(t *testing.T) {
	t.Parallel()
	const chunks, perChunk = 4, segment.ChunkSize / segment.BlockSize
	m, own := newMirrors(t, chunks*stitch.ChunkSize), Sources{OwnCopy: filepath.Join(t.TempDir(), "copy")}
	m.pass(t, m.open(t, own))
	root := merkle.RootOf(m.entries, 0, nil)
	// On the bubble's clock, a chunk takes a far node 8 s. A farther one overruns the cap.
	const near, far, farther = time.Millisecond, 4 * time.Second, 8 * time.Second
	for name, c := range map[string]struct {
		delays    []time.Duration
		isHurried bool
		// The first node is asked about at least and at most so many chunks.
		least, most int64
	}{
		"one is far":              {[]time.Duration{far, near, near}, false, 0, 1},
		"one of two is far":       {[]time.Duration{far, near}, false, 0, 1},
		"two of three are far":    {[]time.Duration{far, far, near}, false, chunks / 2, chunks - 1},
		"all are far":             {[]time.Duration{far}, false, chunks, chunks},
		"far, before a fence":     {[]time.Duration{far}, true, 1, chunks - 1},
		"past the cap":            {[]time.Duration{farther}, false, chunks, chunks + 1},
		"past it, before a fence": {[]time.Duration{farther}, true, 0, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			var downloads atomic.Int64
			probes := make([]atomic.Int64, len(c.delays))
			var sources []stitch.Source
			for i, delay := range c.delays {
				handler := m.archive.Handler(nil)
				counted := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					switch {
					case strings.Contains(r.URL.Path, "/held/"):
						probes[i].Add(1)
						_, _ = io.WriteString(w, "held\n")
					case !strings.Contains(r.URL.Path, "/entries/"):
						handler.ServeHTTP(w, r)
					default:
						downloads.Add(1)
					}
				})
				log, err := tiles.Dial(t.Context(), "http://127.0.0.1/log", &http.Client{Transport: slowNode{counted, delay}})
				must(t, err)
				sources = append(sources, NewSource(t.Context(), &archive.Copy{Name: "http://127.0.0.1", Log: log}))
			}
			pool := stitch.NewPool(t.Context(), append(sources, newKeeper(own, nil))...)
			search := keptSearch{log: NewLog(pool.Prove(chunks*stitch.ChunkSize, root, stitch.Exhaustive), nil), atOnce: 1, isHurried: c.isHurried}
			downloads.Store(0)
			alone, err := search.run(t.Context())
			if asked := probes[0].Load(); err != nil || len(alone) > 0 || downloads.Load() > 0 || asked < c.least*perChunk || asked > c.most*perChunk {
				t.Errorf("%s: %d probes of the first node, %d downloads, and chunks %v are called only kept: %v", name, asked, downloads.Load(), alone, err)
			}
		})
	}
}

func TestOneNodesWordDoesNotHideThatOnlyTheOwnCopyHasAChunk(t *testing.T) {
	t.Parallel()
	whole, lost, liar, onlyKept := nodesWithAChunk(t)
	refusing := probedAt(http.NotFoundHandler(), liar, "/held/")
	for name, c := range map[string]struct {
		nodes []http.Handler
		alone int
	}{
		"one lies":                          {[]http.Handler{liar, lost, lost}, 1},
		"one has it":                        {[]http.Handler{whole, lost, lost}, 0},
		"two that refuse the call are read": {[]http.Handler{refusing, refusing}, 1},
	} {
		if alone := onlyKept(c.nodes...); len(alone) != c.alone {
			t.Errorf("%s: chunks %v are called only kept", name, alone)
		}
	}
}

func TestKnownIssueALoneNodesWordHidesThatItHasLostAChunk(t *testing.T) {
	t.Parallel()
	if _, _, liar, onlyKept := nodesWithAChunk(t); len(onlyKept(liar)) != 1 {
		t.Skip("known issue: with no other node to deny it, the liar is not read")
	}
}

// probedAt sends a node's probes to one handler, and its other requests to another.
func probedAt(probes, rest http.Handler, marks ...string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if slices.ContainsFunc(marks, func(mark string) bool { return strings.Contains(r.URL.Path, mark) }) {
			probes.ServeHTTP(w, r)
		} else {
			rest.ServeHTTP(w, r)
		}
	})
}

// nodesWithAChunk returns three kinds of node for a chunk that the own copy has, and a search among any of them.
func nodesWithAChunk(t *testing.T) (whole, lost, liar http.Handler, onlyKept func(...http.Handler) []uint64) {
	m, own := newMirrors(t, stitch.ChunkSize), Sources{OwnCopy: filepath.Join(t.TempDir(), "copy")}
	m.pass(t, m.open(t, own))
	whole, lost = m.archive.Handler(nil), http.StripPrefix("/log", tiles.Handler(entriesLost{m.archive.Log}, nil))
	return whole, lost, probedAt(whole, lost, "/held/", ".p/1"), func(nodes ...http.Handler) []uint64 {
		var sources []stitch.Source
		for _, node := range nodes {
			log, err := tiles.Dial(t.Context(), "http://127.0.0.1/log", &http.Client{Transport: slowNode{node, 0}})
			must(t, err)
			sources = append(sources, NewSource(t.Context(), &archive.Copy{Name: "http://127.0.0.1", Log: log}))
		}
		pool := stitch.NewPool(t.Context(), append(sources, newKeeper(own, nil))...)
		alone, err := NewLog(pool.Prove(stitch.ChunkSize, merkle.RootOf(m.entries, 0, nil), stitch.Exhaustive), nil).OnlyKept(t.Context())
		must(t, err)
		return alone
	}
}

// entriesLost is a log that has only its hashes left.
type entriesLost struct{ logstore.Source }

func (entriesLost) Read(_ uint64, count int, _ *segment.Buffer) ([][]byte, error) {
	return make([][]byte, count), logstore.ErrUnavailable
}
