package follower

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/testenv"
)

func TestAFollowerNeverServesARobbery(t *testing.T) {
	testenv.Slow(t)
	s := newScene(t)
	oldDisk := s.keepDisk(s.second)
	s.Enrol(s.Client(), "BEFORE")
	lastTrue := s.retainNewest()
	loot := s.Rob()
	stolen, index := loot.Stolen[0], loot.Verdicts[0].Index
	for _, block := range loot.Stolen {
		if strings.HasPrefix(block.Range.String(), "10.") {
			stolen = block
		}
	}
	address := stolen.Range.Family.Format(stolen.Range.First)
	if holder := s.HolderOf(s.Client(), address); holder == stolen.Handle {
		t.Fatalf("the replica does not serve the theft of %s", address)
	}

	for _, n := range s.Followers {
		s.awaitHeld(n, lastTrue, index)
		for protocol, answer := range s.answers(n, address) {
			if !strings.Contains(answer, stolen.Handle) || !strings.Contains(answer, api.AlarmWarning(index)) {
				t.Errorf("%s's %s answer:\n%s", n.Name, protocol, answer)
			}
		}
		if text := s.succeed("history", "--trust", s.Trust, "--replica", n.URL, address); strings.Contains(text, loot.Thief) || !strings.Contains(text, "ALARM") {
			t.Errorf("%s's history:\n%s", n.Name, text)
		}
		s.awaitFeed(n, stolen.Handle, "ALARM: the registry", loot.Thief)
		if health := string(site.Get(n.URL + api.PathHealth)); health != api.HealthAlarm {
			t.Errorf("%s's health is %q", n.Name, health)
		}
	}

	for name, harm := range inOrder(map[string]func(string) error{
		"CRASH": unharmed, "OLD": oldDisk, "EMPTY": os.RemoveAll,
		"NO-ALARMS":      func(dir string) error { return os.Remove(filepath.Join(dir, workdir.AlarmsFile)) },
		"REPLICAS-STATE": func(dir string) error { return archive.CopyState(s.Disk, dir) },
	}) {
		s.restart(s.second, harm)
		s.awaitHeld(s.second, lastTrue, index)
		s.Enrol(s.Client(), name)
		newest := s.newest()
		s.await(s.second, "following past the alarm", func(st api.Status) bool { return st.Checked.Through == newest })
		if holder := s.HolderOf(s.clientOf(s.second), address); holder != stolen.Handle {
			t.Errorf("%s: the follower gives %s to %s", name, address, holder)
		}
	}

	s.Recover(0, "--source", s.Disk)
	s.Serve()
	s.awaitCurrent()
	s.restart(s.second, os.RemoveAll)
	s.awaitCurrent()
	for _, n := range s.Followers {
		if a := site.Must(s.clientOf(n).Find(t.Context(), "EMPTY")); a.Holder == nil {
			t.Errorf("%s lacks an honest change from after the alarm", n.Name)
		}
		for protocol, answer := range s.answers(n, address) {
			if !strings.Contains(answer, stolen.Handle) || strings.Contains(answer, "raised an alarm") {
				t.Errorf("%s's %s answer after the recovery:\n%s", n.Name, protocol, answer)
			}
		}
		s.await(n, "serving the certificate and the verdicts", func(api.Status) bool {
			return isServed(n.URL+"/certificates/2") && isServed(n.URL+api.PathHistory+"?q="+address)
		})
		s.awaitFeed(n, stolen.Handle, "UNDONE: Transfer "+stolen.Range.String()+" from "+stolen.Handle+" to "+loot.Thief, "ALARM")
	}
	if log := string(site.Must(os.ReadFile(s.first.Log))); strings.Count(log, "checking the whole log") != 1 {
		t.Errorf("the legitimate state was not the recovered one:\n%s", log)
	}
}

func isServed(url string) bool {
	resp, err := http.Get(url)
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	return resp.StatusCode == http.StatusOK
}

func TestAFalseSealHoldsAFollowerThoughNoChangeIsForged(t *testing.T) {
	testenv.Slow(t)
	s := newScene(t)
	s.Enrol(s.Client(), "BEFORE")
	lastTrue := s.retainNewest()
	s.StopReplicas()
	in := site.Must(intruder.Break(s.Disk, s.Founding, s.LogKey))
	s.Check(in.Raw(entry.Seal(entry.Hash{1})))
	site.Must(in.CosignEverywhere(t.Context(), site.Must(in.Seal())))
	s.Check(in.Close())
	s.StartReplicas()
	for _, n := range s.Followers {
		s.awaitHeld(n, lastTrue, lastTrue.Size)
	}
	s.restart(s.first, unharmed)
	s.awaitHeld(s.first, lastTrue, lastTrue.Size)
}

func TestAFollowerUndoesWhatARulingVoids(t *testing.T) {
	testenv.Slow(t)
	s := newScene(t)
	c := s.Client()
	holder, key := s.Enrol(c, "THIEF")
	theft := s.Allocate(c, holder, key, "10.200.0.0/24")
	s.awaitCurrent()
	if got := s.HolderOf(s.clientOf(s.second), "10.200.0.1"); got != "THIEF" {
		t.Fatalf("what a stolen key signed validly is not served: the holder is %s", got)
	}
	s.Recover(0, "--ruling", s.Ruling(fmt.Sprintf(`{"void": [{"index": %d}]}`, theft.Index)))
	s.StopReplicas()
	s.await(s.second, "warning of the fence", func(api.Status) bool {
		return strings.Contains(string(site.Get(s.second.RDAP+"/ip/10.200.0.1")), "The trustees have fenced epoch 1")
	})
	s.Serve()
	s.awaitCurrent()
	if got, want := s.HolderOf(s.clientOf(s.second), "10.200.0.1"), s.HolderOf(s.Client(), "10.200.0.1"); got != want || got == "THIEF" {
		t.Errorf("after the recovery the follower's holder is %s, and the replica's %s", got, want)
	}
}
