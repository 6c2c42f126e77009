package mirror

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func TestNewLeaderNeedsOneTripForARoundThatTheMirrorHasCosigned(t *testing.T) {
	t.Parallel()
	f := setUpVoting(t)
	f.save([]byte("saved"))
	evidence, _ := f.evidence()
	_, err := f.try(evidence)
	must(t, err)

	to := trust.Cosigner{Key: f.config.Key.Public(), URL: f.url}
	warmChallenges.Delete(f.url) // an earlier test may have had this port
	Warm(t.Context(), nil, trust.Group{Members: []trust.Cosigner{to}})
	for began, warm := time.Now(), false; !warm && time.Since(began) < time.Minute; time.Sleep(time.Millisecond) {
		_, warm = warmChallenges.Load(f.url)
	}
	var secondTrips atomic.Int32
	uploaded, upload := context.WithTimeout(t.Context(), time.Minute)
	defer upload()
	mirror := f.mirror.Handler()
	f.handler.Store(new(http.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == addEntriesPath {
			upload()
		}
		<-uploaded.Done() // No reply comes before the entries.
		if r.URL.Path == addDocumentsPath && r.Header.Get("Authorization") == "" || !errors.Is(uploaded.Err(), context.Canceled) {
			secondTrips.Add(1)
		}
		mirror.ServeHTTP(w, r)
	}))))
	f.pusher = newFeeder(to, trusttest.Key("log-1"), map[string]string{f.url: f.url}).Pusher
	if f.save(); secondTrips.Load() > 0 {
		t.Errorf("%d calls had to wait for others", secondTrips.Load())
	}
}

// The votes wait for the documents, so a challenge that the mirror has forgotten would cost each waiting change two trips.
func TestALookRenewsTheChallengeOfAMirrorThatHasRestarted(t *testing.T) {
	t.Parallel()
	f := setUpVoting(t)
	f.save([]byte("saved"))
	to := trust.Cosigner{Key: f.config.Key.Public(), URL: f.url}
	warmChallenge(t.Context(), f.url)
	f.restart(func() {})
	_, err := Look(t.Context(), nil, to, f.signed().Origin, 0, checkpoint.Hash{})
	must(t, err)

	var uploads atomic.Int32
	mirror := *f.handler.Load()
	f.handler.Store(new(http.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == addDocumentsPath {
			uploads.Add(1)
		}
		mirror.ServeHTTP(w, r)
	}))))
	pack, _ := packOfOne(t)
	_, err = newFeeder(to, trusttest.Key("log-1"), map[string]string{f.url: f.url}).remote.PostUnlimited(t.Context(), addDocumentsPath, pack)
	if err != nil || uploads.Load() != 1 {
		t.Errorf("the documents took %d calls: %v", uploads.Load(), err)
	}
}
