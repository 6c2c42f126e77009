package follower

import (
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/fetch/fetchtest"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/tiles/fartest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func noteOf(chain *trust.Chain, tree checkpoint.Tree) []byte {
	e := chain.Current()
	return trusttest.Cosign(trusttest.Sign(e, tree), time.Now(), e.Config.Cosigners()...).Bytes()
}

func TestAFarFollowerKeepsAFeedThatFillsItsLink(t *testing.T) {
	chain, link := outageChain(t), fetchtest.New(20e6/8)
	synctest.Test(t, func(t *testing.T) {
		entries := slices.Repeat([][]byte{make([]byte, 250)}, 8000) // four seconds of the peak
		var edge merkle.Edge
		for _, e := range entries {
			edge.Append(merkle.Leaf(e))
		}
		note := noteOf(chain, checkpoint.Tree{Size: edge.Size(), Root: edge.Root()})
		backlog := api.Rounds{Checkpoint: note, Entries: entries}.Marshal()
		link.Spares = func(q *http.Request) bool { return q.URL.Path != api.PathRounds }
		u := startUpstreams(t, chain, link.Client(http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
			switch q.URL.Path {
			case api.PathRounds:
				_, _ = w.Write(backlog)
			case "/log/checkpoint":
				_, _ = w.Write(note)
			default:
				http.NotFound(w, q)
			}
		})).Transport)
		if o := u.next(t.Context(), cosigned{}, merkle.Edge{}); o == nil || o.entries == nil {
			t.Errorf("it gave up after %d bytes, which came at the link's full rate", link.Bytes.Load())
		}
	})
}

func TestAFarFollowerCatchesUp(t *testing.T) {
	chain := outageChain(t)
	fartest.Run(t, func(t *testing.T, w *fartest.World) func() uint64 {
		w.Mux.HandleFunc("/log/checkpoint", func(reply http.ResponseWriter, _ *http.Request) { _, _ = reply.Write(noteOf(chain, w.Newest())) })
		w.Mux.HandleFunc(api.PathRounds, func(reply http.ResponseWriter, q *http.Request) {
			after, _ := strconv.ParseUint(q.FormValue("after"), 10, 64)
			for w.Newest().Size <= after && sleep.For(q.Context(), fartest.Round/5) {
			}
			tip := w.Newest()
			entries, _ := w.Log.Read(after, int(tip.Size-after), new(segment.Buffer))
			_, _ = reply.Write(api.Rounds{Checkpoint: noteOf(chain, tip), Entries: entries}.Marshal())
		})
		u := newUpstreams(Config{Trust: chain, From: w.Nodes, Logger: slog.New(slog.DiscardHandler)}, chain, w.Web, nil)
		u.turn = 0
		go u.keepPolling(t.Context())
		var at cosigned
		var edge merkle.Edge
		return func() uint64 {
			if o := u.next(t.Context(), at, edge); o != nil {
				for _, e := range o.entries {
					edge.Append(merkle.Leaf(e))
				}
				if edge.Size() == o.note.Size {
					at = o.cosigned
				}
			}
			return at.number.Size
		}
	})
}

// It answers at once, with true entries, but never as many as another upstream has shown.
func TestAFeedThatTrailsIsNotFollowed(t *testing.T) {
	chain := outageChain(t)
	synctest.Test(t, func(t *testing.T) {
		entries := [][]byte{{1}}
		old := api.Rounds{Checkpoint: noteOf(chain, checkpoint.Tree{Size: 1, Root: merkle.Leaf(entries[0])}), Entries: entries}.Marshal()
		newest := noteOf(chain, checkpoint.Tree{Size: 2})
		u := startUpstreams(t, chain, fetchtest.New(1<<20).Client(http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
			_, _ = w.Write(map[string][]byte{api.PathRounds: old, "/log/checkpoint": newest}[q.URL.Path])
		})).Transport)
		u.awaitNewer(t.Context(), cosigned{})
		if o := u.next(t.Context(), cosigned{}, merkle.Edge{}); o == nil || o.number.Size != 2 {
			t.Errorf("it goes on to %+v, though size 2 has been shown", o)
		}
	})
}
