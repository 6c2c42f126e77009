package watch

import (
	"net/http"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
)

func TestNoLookupGoesBackBehindAnEventOfARoundWithNoSeal(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	r, alice, thief, now := aliceAndThief(t)
	dir, trailing := t.TempDir(), r.Clone().URL()
	clientOf := func(replica string, timeout time.Duration) *client.Client {
		c, err := client.New(r.Trust, client.Options{Dir: dir, Replicas: []string{replica}, Timeout: timeout})
		logtest.Must(t, err)
		t.Cleanup(c.Close)
		return c
	}
	steal(r, alice, thief, "10.1.5.0/24")
	size, epoch := r.View().Tree.N-1, r.Trust.Current()
	root, err := tlog.TreeHash(size, r)
	logtest.Must(t, err)
	unsealed := trusttest.Cosign(trusttest.Sign(epoch, checkpoint.Tree{Size: uint64(size), Root: root}), time.Now(), epoch.Config.Cosigners()...)
	options := Options{Once: true, Mirrors: []string{proxy(t, new(mirror).serve(t, r), func(w http.ResponseWriter, q *http.Request) bool {
		if q.URL.Path == "/log/checkpoint" {
			_, _ = w.Write(unsealed.Bytes())
		}
		return q.URL.Path == "/log/checkpoint"
	})}}
	options.Resume(now)
	end, err := Follow(t.Context(), clientOf(trailing, 0), "ALICE", options, func(Event) error { return nil })
	if err != nil || end.Next != uint64(size) {
		t.Fatalf("the watch is at entry %d of %d: %v", end.Next, size, err)
	}
	if a, err := clientOf(trailing, time.Second).Find(t.Context(), "10.1.5.0/24"); err == nil {
		t.Errorf("a lookup is answered at %s", a.Head.Number)
	}
	if _, err := clientOf(r.URL(), 0).Find(t.Context(), "10.1.5.0/24"); err != nil {
		t.Errorf("at the next seal: %v", err)
	}
}
