package recovery_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/store/archive/segment"
)

func TestAMirrorThatDragsATailOfItsOwnIsNamedAndCanStillBeWaitedFor(t *testing.T) {
	dragTail(t, false)
}

func TestAMirrorThatDragsATailIsNamedWhileAnotherIsSilent(t *testing.T) {
	dragTail(t, true)
}

func dragTail(t *testing.T, anotherIsDown bool) {
	s := generateOld(t, "takeover", history.MinChanges)
	s.startWitnesses()
	head := s.witnessJunk("mirror0", junk(segment.ChunkSize-1-int(s.Head.Size), 0))
	s.startMirrors()
	setDown(anotherIsDown, s.mirrors[1])
	var prompt atomic.Bool
	s.lie(func(_ http.ResponseWriter, r *http.Request, path string) bool {
		if strings.HasPrefix(path, "tile/entries/") && !prompt.Load() {
			sleep.For(r.Context(), 5*time.Second) // 80 s for the tail
		}
		return false
	})
	url := s.options.Chain.Current().Config.Mirrors.Members[0].URL
	refusal, _ := s.refused(findings.MissingEntries)
	if refusal.GiveUp != nil || refusal.Cuts != nil || !strings.Contains(refusal.WayOn, "--source "+url) {
		t.Fatalf("it offers to give up %v, and says: %s", refusal.GiveUp, refusal.WayOn)
	}
	prompt.Store(true)
	s.options.Sources.Locations = append(s.options.Sources.Locations, url)
	s.recover()
	if _, v := s.certified(); v.Record.Head != head {
		t.Errorf("the head is %v, want %v", v.Record.Head, head)
	}
}
