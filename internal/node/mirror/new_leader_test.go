package mirror

import (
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
	empty, err := f.pusher.emptyUpload(f.round(), f.signed())
	must(t, err)
	var secondTrips atomic.Int32
	mirror := f.mirror.Handler()
	f.handler.Store(new(http.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		unsigned := r.URL.Path == addDocumentsPath && r.Header.Get("Authorization") == ""
		if unsigned || r.URL.Path == addEntriesPath && r.ContentLength != int64(len(empty)) {
			secondTrips.Add(1)
		}
		mirror.ServeHTTP(w, r)
	}))))
	f.pusher = newFeeder(to, trusttest.Key("log-1"), map[string]string{f.url: f.url}).Pusher
	if f.save(); secondTrips.Load() > 0 {
		t.Errorf("%d calls had to wait for others", secondTrips.Load())
	}
}
