package mirror

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"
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
