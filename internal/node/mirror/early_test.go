package mirror

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/trusttest"
)

func TestEntriesThatTheVotesWaitForTakeOneTrip(t *testing.T) {
	t.Parallel()
	for name, overtake := range map[string]bool{"in order": false, "overtaking their checkpoint": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := setUpVoting(t)
			f.save([]byte("saved"))
			pending, uploaded := make(chan struct{}), make(chan struct{})
			notePending, noteUploaded := sync.OnceFunc(func() { close(pending) }), sync.OnceFunc(func() { close(uploaded) })
			patience := time.AfterFunc(time.Minute, noteUploaded)
			var uploads atomic.Int32
			mirror := f.mirror.Handler()
			f.handler.Store(new(http.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				switch {
				case r.URL.Path == addCheckpointPath && overtake:
					<-uploaded
				case r.URL.Path == addCheckpointPath:
					mirror.ServeHTTP(httptest.NewRecorder(), r)
					notePending()
					<-uploaded
					return
				case r.URL.Path == addEntriesPath:
					uploads.Add(1)
					defer noteUploaded()
					if !overtake {
						<-pending
					}
				}
				mirror.ServeHTTP(w, r)
			}))))
			must(t, f.leader.Log.Append([][]byte{[]byte("open")}))
			r, copied := f.round(), false
			r.Votes, r.AwaitsCopy = nil, func() bool { return true }
			r.Uploaded = func() { copied = f.mirror.archive.Log.Size() == f.leader.Log.Size() }
			if _, err := f.pusher.Push(t.Context(), r); !errors.Is(err, ErrNeedsVotes) || !copied {
				t.Errorf("the push ends with %v after %d uploads; the mirror has the round: %v", err, uploads.Load(), copied)
			}
			if !patience.Stop() {
				t.Error("the entries waited for the reply to their checkpoint")
			}
		})
	}
}

// An upload keeps its turn while it waits, and behind a proxy the leader shares its turns with every stranger.
func TestOnlyTheLogKeysUploadsWaitForTheirCheckpoint(t *testing.T) {
	f := setUpVoting(t)
	f.save([]byte("saved"))
	beyond := upload{f.signed().Origin, 1, 7}.append(nil)
	synctest.Test(t, func(t *testing.T) {
		handler := f.mirror.Handler()
		remote := archive.NewRemote(f.url, trusttest.Key("log-1"), &http.Client{Transport: inProcess{handler}}).For(f.mirror.config.Key.Public())
		// The first has no challenge to sign, and so is like a stranger's. Its reply brings one.
		for i, want := range []time.Duration{0, overtakenPatience} {
			began := time.Now()
			if _, err := remote.PostUnlimited(t.Context(), addEntriesPath, beyond); !hasStatus(err, http.StatusConflict) || time.Since(began) != want {
				t.Errorf("upload %d ends after %v, not %v: %v", i+1, time.Since(began), want, err)
			}
		}
	})
}

type inProcess struct{ http.Handler }

func (h inProcess) RoundTrip(r *http.Request) (*http.Response, error) {
	reply := httptest.NewRecorder()
	h.ServeHTTP(reply, r)
	resp := reply.Result()
	resp.Request = r
	return resp, nil
}
