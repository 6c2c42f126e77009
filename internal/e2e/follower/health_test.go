package follower

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
)

const irregularRoute = "198.18.1.0/24"

// demandTwoKeys enrols a holder whose routes need two keys. It returns an intruder's batch, with one route that has only one, and one that has both.
func (s *scene) demandTwoKeys() func(*intruder.Intruder) {
	c, second := s.Client(), sig.GenerateKey()
	id, key := s.Enrol(c, "ALPHA")
	site.Must(c.Do(s.Context(), &entry.AddNumbers{Range: site.Block("198.18.0.0/16")}, site.Keys{s.Registrar()}))
	s.Allocate(c, id, key, "198.18.0.0/16")
	site.Must(c.Do(s.Context(), &entry.AddContact{Holder: id, Contact: entry.Contact{Key: second.Public(), Roles: entry.RoleEdit}}, site.Keys{key}))
	site.Must(c.Do(s.Context(), &entry.SetFields{Holder: id, Fields: entry.Fields{}.With("routing-threshold", "2")}, site.Keys{key, second}))
	route := func(prefix, field string) entry.Op {
		name := entry.Name{Kind: entry.KindHolding, Range: site.Block(prefix)}
		return &entry.RecordOp{Action: entry.CodeCreateRecord, Holder: id, Name: name, Addresses: name.Range, Fields: entry.Fields{}.With(field, "max-length 24")}
	}
	return func(in *intruder.Intruder) {
		site.Must(in.Log(route(irregularRoute, "route-as64666"), site.Keys{second}))
		site.Must(in.Log(route("198.18.2.0/24", "route-as64500"), site.Keys{key, second}))
	}
}

func TestAFollowerFeedsNoRouteThatLacksADemandedKeyAndGoesOnFeedingOthers(t *testing.T) {
	testenv.Slow(t)
	s := newScene(t)
	logRoutes, feeds := s.demandTwoKeys(), s.first.Dir+"-feeds"
	s.flags = []string{"--feeds", feeds}
	s.restart(s.first, unharmed)
	lastTrue := s.retainNewest()
	s.StopReplicas()
	s.Forge(s.Disk, true, logRoutes)
	s.StartReplicas()
	for _, harm := range []func(string) error{nil, unharmed, os.RemoveAll} {
		if harm != nil {
			s.restart(s.first, func(dir string) error { s.Check(os.RemoveAll(feeds)); return harm(dir) })
		}
		s.await(s.first, "feeding the honest route", func(api.Status) bool {
			fed, _ := os.ReadFile(filepath.Join(feeds, "vrp.json"))
			if bytes.Contains(fed, []byte(irregularRoute)) {
				t.Fatalf("it feeds the route that one key of two signed:\n%s", fed)
			}
			return bytes.Contains(fed, []byte("198.18.2.0/24"))
		})
		s.awaitHeld(s.first, lastTrue, lastTrue.Size)
	}
	if text, status := s.Text("export", "--trust", s.Trust, "--format", "vrp"); status == 0 || !strings.Contains(text, "irregular change") {
		t.Errorf("an export exits with %d:\n%s", status, text)
	}
}

func TestARoundWithNoSealRaisesAnAlarmAndTakesNoKilledFollowerBack(t *testing.T) {
	testenv.Slow(t)
	s := newScene(t)
	id, key := s.Enrol(s.Client(), "EARLIER")
	s.awaitCurrent()
	old := site.Get(s.first.URL + "/log/checkpoint")
	s.Check(s.Stop(s.first)) // which stores that state
	s.Check(s.Start(t.Context(), s.first))
	s.Enrol(s.Client(), "LATER")
	s.awaitCurrent()
	served := s.newest()
	s.Check(s.Kill(s.first))
	s.Check(archive.PutCheckpoint(s.first.Dir, old)) // it may have stored a later one, as it does twice a minute
	s.StopReplicas()
	unsealed := s.ForgeUnsealed(func(in *intruder.Intruder) {
		site.Must(in.Log(&entry.SetFields{Holder: id, Fields: entry.Fields{}.With("descr", "valid")}, site.Keys{key}))
	})
	for _, n := range s.Witnesses {
		s.Check(s.Kill(n))
	}
	intruders := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		if q.URL.Path != "/log/checkpoint" {
			http.NotFound(w, q)
			return
		}
		_, _ = w.Write(unsealed.Bytes())
	}))
	defer intruders.Close()
	s.flags = []string{"--from", intruders.URL}
	s.Check(s.Start(t.Context(), s.first))
	for _, n := range s.Followers {
		st := s.await(n, "past the round", func(st api.Status) bool { return st.Serving && st.Checked.Through.Size == unsealed.Size })
		if st.Checkpoint != served || st.Alarm == nil {
			t.Errorf("%s serves %s after %s, with the alarm %v", n.Name, st.Checkpoint, served, st.Alarm)
		}
	}
}
