package provenlog

import (
	"fmt"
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
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/stored"
	"meridian.example/cadastre/internal/store/archive/tiles"
	"meridian.example/cadastre/internal/testenv"
)

// A keptLog is a log that an own copy holds.
type keptLog struct {
	*mirrors
	own Sources
}

func newKeptLog(t *testing.T, chunks int) keptLog {
	k := keptLog{newMirrors(t, chunks*stitch.ChunkSize), Sources{OwnCopy: filepath.Join(t.TempDir(), "copy")}}
	k.pass(t, k.open(t, k.own))
	return k
}

// among returns the log as the own copy and some nodes give it.
func (k keptLog) among(t *testing.T, nodes ...slowNode) *Log {
	var sources []stitch.Source
	for _, node := range nodes {
		log, err := tiles.Dial(t.Context(), "http://127.0.0.1/log", &http.Client{Transport: node})
		must(t, err)
		sources = append(sources, NewSource(t.Context(), &archive.Copy{Name: "http://127.0.0.1", Log: log}))
	}
	pool := stitch.NewPool(t.Context(), append(sources, newKeeper(k.own, nil))...)
	return NewLog(pool.Prove(uint64(len(k.entries)), merkle.RootOf(k.entries, 0, nil), stitch.Exhaustive), nil)
}

func TestSlowNodesDoNotDragOutTheSearchForWhatIsOnlyKept(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	const chunks = 4 // None may be decoded in a bubble, since the decoders' channels are shared with other tests.
	kept := newKeptLog(t, chunks)
	// Each node has time for only one chunk in a call. On the bubble's clock, a farther one overruns the cap.
	const near, far, farther = time.Millisecond, 8 * time.Second, 12 * time.Second
	for name, c := range map[string]struct {
		delays    []time.Duration
		isHurried bool
		// The first node is asked about at least and at most so many chunks.
		least, most int64
	}{
		"one is far":              {[]time.Duration{far, near, near}, false, 0, 1},
		"one of two is far":       {[]time.Duration{far, near}, false, 0, 1},
		"two of three are far":    {[]time.Duration{far, far, near}, false, 0, 1},
		"all are far":             {[]time.Duration{far}, false, chunks, chunks},
		"far, before a fence":     {[]time.Duration{far}, true, 1, chunks - 1},
		"past the cap":            {[]time.Duration{farther}, false, chunks, chunks},
		"past it, before a fence": {[]time.Duration{farther}, true, 0, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			var downloads atomic.Int64
			asked := make([]atomic.Int64, len(c.delays))
			var nodes []slowNode
			for i, delay := range c.delays {
				handler := kept.archive.Handler(nil)
				nodes = append(nodes, slowNode{http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if strings.Contains(r.URL.Path, "/entries/") {
						downloads.Add(1)
					} else if strings.Contains(r.URL.Path, tiles.HoldingPath) {
						asked[i].Add(1)
						r.URL.RawQuery = "count=1&" + r.URL.RawQuery
					}
					handler.ServeHTTP(w, r)
				}), delay})
			}
			log, search := kept.among(t, nodes...), (*Log).OnlyKept
			if c.isHurried {
				search = (*Log).SomeOnlyKept
			}
			downloads.Store(0)
			alone, err := search(log, t.Context(), log.Unshown())
			if asked := asked[0].Load(); err != nil || len(alone) > 0 || downloads.Load() > 0 || asked < c.least || asked > c.most {
				t.Errorf("%s: %d calls to the first node, %d downloads, and chunks %v are called only kept: %v", name, asked, downloads.Load(), alone, err)
			}
		})
	}
}

func TestOneSilentMirrorDoesNotHoldUpTheSearchForWhatIsOnlyKept(t *testing.T) {
	t.Parallel()
	if testenv.RanApart(t) {
		return
	}
	kept := newKeptLog(t, 1)
	whole := kept.archive.Handler(nil)
	var took time.Duration
	synctest.Test(t, func(t *testing.T) {
		silent := answeredAt(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }), whole, tiles.HoldingPath)
		log, began := kept.among(t, slowNode{silent, 0}, slowNode{whole, 0}, slowNode{whole, 0}), time.Now()
		_, err := log.OnlyKept(t.Context(), log.Unshown())
		must(t, err)
		took = time.Since(began)
	})
	if took > 3*time.Second {
		t.Errorf("it takes %v, beside two mirrors that answer at once", took)
	}
}

func TestNoNodesWordHidesThatOnlyTheOwnCopyHasAChunk(t *testing.T) {
	t.Parallel()
	kept := newKeptLog(t, 1)
	whole, lost := kept.archive.Handler(nil), http.StripPrefix("/log", tiles.Handler(entriesLost{kept.archive.Log}, nil))
	liar := answeredAt(whole, lost, "/held/", ".p/1")
	// This one gives the answer that was true while it had the chunk.
	replaying := answeredAt(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.URL.RawQuery = fmt.Sprintf("nonce=%x&%s", [32]byte{}, r.URL.RawQuery)
		whole.ServeHTTP(w, r)
	}), liar, tiles.HoldingPath)
	old := func(node http.Handler) http.Handler {
		return answeredAt(http.NotFoundHandler(), node, tiles.HoldingPath)
	}
	// This one has another encoding of the chunk, and lets nobody download it.
	recoded := answeredAt(http.StripPrefix("/log", tiles.Handler(struct{ logstore.Source }{kept.archive.Log}, nil)), lost, tiles.HoldingPath)
	for name, c := range map[string]struct {
		nodes []http.Handler
		alone int
	}{
		"a lone node lies":             {[]http.Handler{liar}, 1},
		"one of three lies":            {[]http.Handler{liar, lost, lost}, 1},
		"all lie":                      {[]http.Handler{liar, liar, replaying}, 1},
		"liars pass for old nodes":     {[]http.Handler{old(liar), old(liar)}, 1},
		"one has it":                   {[]http.Handler{lost, replaying, whole}, 0},
		"one stores it otherwise":      {[]http.Handler{recoded}, 0},
		"a node with no proofs has it": {[]http.Handler{lost, old(whole)}, 0},
	} {
		var nodes []slowNode
		for _, node := range c.nodes {
			nodes = append(nodes, slowNode{node, 0})
		}
		log := kept.among(t, nodes...)
		if alone, err := log.OnlyKept(t.Context(), log.Unshown()); len(alone) != c.alone || err != nil {
			t.Errorf("%s: chunks %v are called only kept: %v", name, alone, err)
		}
	}
}

func TestAFingerprintDoesNotVouchForADirectoryThatWasDamagedSince(t *testing.T) {
	t.Parallel()
	m, fingerprints := newMirrors(t, stitch.ChunkSize+1), stored.NewFingerprints()
	must(t, m.archive.Log.Seal())
	m.nodes = nil
	open := func() *Log {
		log := m.open(t, Sources{Locations: []string{m.archive.Dir}})
		log.Fingerprints = fingerprints
		return log
	}
	must(t, open().ProveRest(t.Context()))
	if root, _ := open().ChunkHash(0); !fingerprints.Has(root) || len(open().NotInDirectories(t.Context(), []uint64{0})) > 0 {
		t.Error("a whole chunk was not found by its fingerprint")
	}
	logtest.Flip(t, filepath.Join(archive.LogDir(m.archive.Dir), segment.Name(0)), 0.9)
	if len(open().NotInDirectories(t.Context(), []uint64{0})) == 0 {
		t.Error("a damaged chunk is called whole")
	}
}

// answeredAt sends the requests with any of these marks to one handler, and the rest to another.
func answeredAt(marked, rest http.Handler, marks ...string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if slices.ContainsFunc(marks, func(mark string) bool { return strings.Contains(r.URL.Path, mark) }) {
			marked.ServeHTTP(w, r)
		} else {
			rest.ServeHTTP(w, r)
		}
	})
}

// entriesLost is a log that has only its hashes left.
type entriesLost struct{ logstore.Source }

func (entriesLost) Read(_ uint64, count int, _ *segment.Buffer) ([][]byte, error) {
	return make([][]byte, count), logstore.ErrUnavailable
}
