package follower

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/store/archive"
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

func TestAFollowerThatIsKilledInAnAlarmKeepsItsLastTrueSeal(t *testing.T) {
	testenv.Slow(t)
	s := newScene(t)
	s.await(s.first, "past its first save", func(api.Status) bool {
		_, err := os.Stat(archive.StatePath(s.first.Dir))
		return err == nil
	})
	s.Enrol(s.Client(), "BEFORE")
	lastTrue := s.retainNewest()
	s.StopReplicas()
	in := site.Must(intruder.Break(s.Disk, s.Founding, s.LogKey))
	s.Check(in.Raw(entry.Seal(entry.Hash{1})))
	site.Must(in.CosignEverywhere(t.Context(), site.Must(in.Seal())))
	s.Check(in.Close())
	s.StartReplicas()
	s.awaitHeld(s.first, lastTrue, lastTrue.Size)
	for _, n := range s.Witnesses {
		s.Check(s.Kill(n))
	}
	loseState := func(dir string) error { return os.Remove(archive.StatePath(dir)) }
	for _, harm := range []func(string) error{unharmed, loseState} {
		s.restart(s.first, harm)
		if st := s.await(s.first, "serving", func(st api.Status) bool { return st.Serving }); st.Checkpoint != lastTrue {
			t.Errorf("it serves %s, after %s", st.Checkpoint, lastTrue)
		}
	}
}

func TestAFollowerThatIsKilledAfterARecoveryDoesNotServeWhatWasVoided(t *testing.T) {
	testenv.Slow(t)
	s := newScene(t)
	c := s.Client()
	holder, key := s.Enrol(c, "THIEF")
	theft := s.Allocate(c, holder, key, "10.200.0.0/24")
	lastTrue := s.retainNewest()
	s.StopReplicas()
	s.Forge(s.Disk, true, func(in *intruder.Intruder) { s.Check(in.Raw(entry.Seal(entry.Hash{1}))) })
	s.StartReplicas()
	s.awaitHeld(s.first, lastTrue, lastTrue.Size)
	oldDisk := s.keepDisk(s.first)
	s.Recover(0, "--ruling", s.Ruling(fmt.Sprintf(`{"void": [{"index": %d}]}`, theft.Index)))
	s.Serve()
	s.awaitCurrent()

	s.Check(s.Kill(slices.Concat(s.Followers, s.Replicas, s.Mirrors)...))
	// A loss of power spares only what is synced at once: the records, and the last checkpoint that was served.
	shownPath := filepath.Join(s.first.Dir, "shown")
	records, shown := archive.ReadRecords(s.first.Dir), site.Must(os.ReadFile(shownPath))
	for i, record := range [][]byte{records[1], []byte("damaged")} {
		if i > 0 {
			s.Check(s.Kill(s.first))
		}
		s.Check(oldDisk(s.first.Dir))
		s.Check(archive.PutRecord(s.first.Dir, 2, record))
		s.Check(os.WriteFile(shownPath, shown, 0o644))
		s.Check(s.Start(t.Context(), s.first))
		looks := 0
		s.await(s.first, "past its start", func(st api.Status) bool {
			if st.Serving {
				t.Fatalf("with the record %.7q, it serves %s", record, st.Checkpoint)
			}
			if st.Checked != nil {
				looks++
			}
			return looks == 100
		})
	}
	s.startUpstreams()
	s.Check(s.Start(t.Context(), s.second))
	s.awaitCurrent()
}

// saveUnpublished kills the followers, saves a round, and kills the replica before the mirrors are likely to have its note.
func (s *scene) saveUnpublished() checkpoint.Number {
	s.Enrol(s.Client(), "EARLIER")
	s.awaitCurrent()
	for _, n := range s.Followers {
		s.Check(s.Kill(n))
	}
	c := s.Client()
	s.Enrol(c, "LAST")
	s.Check(s.Kill(s.Replicas[0]))
	return c.Head().Number
}

func TestAFollowerReachesAFencedEpochsLastRound(t *testing.T) {
	testenv.Slow(t)
	s := newScene(t)
	last := s.saveUnpublished()
	order, cosigners := s.Founding.Current().Fence("recovery"), cosign.NewClient(nil)
	defer cosigners.Close()
	for _, key := range s.Trustees() {
		order.Sign(key)
	}
	for _, w := range s.Founding.Current().Config.Witnesses.Members {
		site.Must(cosigners.Fence(t.Context(), w, s.Founding, order))
	}
	s.Check(s.Start(t.Context(), s.first))
	s.await(s.first, "at "+last.String(), func(st api.Status) bool { return st.Serving && st.Checkpoint == last })
}

func TestAFollowerWithALostDirectoryAnswersNoEarlierThanItsFeeds(t *testing.T) {
	testenv.Slow(t)
	s := newScene(t)
	last, feeds := s.saveUnpublished(), s.first.Dir+"-feeds"
	s.Check(os.RemoveAll(s.first.Dir))
	s.Check(os.Mkdir(feeds, 0o700))
	s.Check(os.WriteFile(filepath.Join(feeds, "delegations.zone"), []byte("; checkpoint "+last.String()+"\n"), 0o600))
	s.flags = []string{"--feeds", feeds}
	s.Check(s.Start(t.Context(), s.first))
	if st := s.await(s.first, "serving", func(st api.Status) bool { return st.Serving }); st.Checkpoint != last {
		t.Errorf("it serves %s, with feeds of %s", st.Checkpoint, last)
	}
}
