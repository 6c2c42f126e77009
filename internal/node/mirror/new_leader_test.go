package mirror

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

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
