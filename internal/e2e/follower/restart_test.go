package follower

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/testenv"
)

func TestAKilledFollowerComesBackNoEarlierThanItHadServed(t *testing.T) {
	testenv.Slow(t)
	s := newScene(t)
	c := s.Client()
	s.Enrol(c, "EARLIER")
	s.awaitCurrent()
	old := site.Get(s.first.URL + "/log/checkpoint")
	stale := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		if q.URL.Path != "/log/checkpoint" {
			http.NotFound(w, q)
			return
		}
		_, _ = w.Write(old)
	}))
	defer stale.Close()
	s.Check(s.Stop(s.first)) // which stores that state
	s.Check(s.Start(t.Context(), s.first))
	s.Enrol(c, "LATER")
	s.awaitCurrent()
	served := s.newest()

	for _, n := range slices.Concat(s.Followers, s.Replicas, s.Mirrors) {
		s.Check(s.Kill(n))
	}
	// It may have stored its checkpoint since, as it does twice a minute.
	s.Check(archive.PutCheckpoint(s.first.Dir, old))
	s.flags = []string{"--from", stale.URL}
	s.Check(s.Start(t.Context(), s.first))
	if st := s.await(s.first, "serving", func(st api.Status) bool { return st.Serving }); st.Checkpoint != served {
		t.Errorf("it serves %s, after %s", st.Checkpoint, served)
	}
}
