package recovery_test

import (
	"bytes"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/store/archive/segment"
)

func TestTheMonitorLeavesHugeEntriesToAnAudit(t *testing.T) {
	s, in, _ := breakIn(t)
	var deaf, flooded, audited atomic.Bool
	following, stopped := s.monitorSaying(func(line string) {
		if flooded.Load() && strings.Contains(line, "head: ") {
			audited.Store(true)
		}
	})
	<-following
	// The monitor hears no witness until the mirrors have it all.
	deaf.Store(true)
	for _, w := range s.witnesses {
		honest := *w.handler.Load()
		w.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if deaf.Load() && strings.HasSuffix(r.URL.Path, "/status") {
				panic(http.ErrAbortHandler)
			}
			honest.ServeHTTP(w, r)
		}))
	}
	junk := bytes.Repeat([]byte{0xff}, segment.MaxEntry)
	s.check(in.Raw(slices.Repeat([][]byte{junk}, segment.MaxHeld/segment.MaxEntry+2*segment.TileSize)...))
	s.save(in)
	flooded.Store(true)
	deaf.Store(false)
	s.wantAlarm(stopped, findings.AlarmForgery)
	if !audited.Load() {
		t.Error("it took them all into memory in one turn")
	}
}
