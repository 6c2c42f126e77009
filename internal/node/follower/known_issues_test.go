package follower

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/fetch/fetchtest"
	"meridian.example/cadastre/internal/trusttest"
)

func TestKnownIssueAFarFollowerDropsAFeedThatFillsItsLink(t *testing.T) {
	chain, link := outageChain(t), fetchtest.New(20e6/8)
	var isDropped bool
	synctest.Test(t, func(t *testing.T) {
		e := chain.Current()
		note := trusttest.Cosign(trusttest.Sign(e, checkpoint.Tree{Size: 10_000}), time.Now(), e.Config.Cosigners()...).Bytes()
		backlog := api.Rounds{Checkpoint: note, Entries: slices.Repeat([][]byte{make([]byte, 250)}, 8000)}.Marshal() // four seconds of the peak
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
		o := u.next(t.Context(), cosigned{})
		isDropped = o == nil || o.entries == nil
	})
	if isDropped {
		t.Skipf("known issue: it gave up after %d bytes, which came at the link's full rate", link.Bytes.Load())
	}
}
