package client_test

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/server/servertest"
)

func TestLookupsGoOnAtTheStoredCheckpointWhileTheNextArrives(t *testing.T) {
	r := servertest.New(t)
	now := time.Now()
	r.Clock = func() time.Time { return now }
	r.Member("ALICE", "10.1.0.0/16")
	asked, held := make(chan struct{}), make(chan struct{})
	noteAsked, release := sync.OnceFunc(func() { close(asked) }), sync.OnceFunc(func() { close(held) })
	defer release()
	dir := t.TempDir()
	var moved atomic.Bool
	url := proxy(t, r.URL(), func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
		if req.URL.Query().Has("at") && moved.Load() {
			noteAsked()
		}
		if req.URL.Path == api.PathConsistency {
			<-held
		}
		return forward()
	})
	c := open(t, r.Trust, dir, url)
	stored := must(c.Refresh(t.Context())).Number

	r.Member("BOB", "10.2.0.0/16")
	moved.Store(true)
	var first sync.WaitGroup
	first.Go(func() {
		if _, err := c.Find(t.Context(), "10.2.0.1"); err != nil {
			t.Errorf("the lookup that met the new checkpoint: %v", err)
		}
	})
	<-asked
	if answer, err := c.Find(t.Context(), "10.2.0.1"); err != nil || answer.Head.Number != stored {
		t.Errorf("a lookup meanwhile: %+v, %v; want an answer at %s", answer, err, stored)
	}
	release()
	first.Wait()
	must(c.Refresh(t.Context())) // a second attempt may have answered that lookup
	next := must(c.Find(t.Context(), "10.2.0.1")).Head.Number
	if onDisk := open(t, r.Trust, dir, url).Head().Number; !stored.Less(next) || onDisk != next {
		t.Errorf("after %s, a lookup is at %s and the memory at %s", stored, next, onDisk)
	}

	r.Member("CAROL", "10.3.0.0/16")
	if last := must(c.Find(t.Context(), "10.3.0.1")).Head.Number; !next.Less(last) {
		t.Errorf("with nothing arriving, a lookup stayed at %s", last)
	}
}
