package sources

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/workdir"
)

// A lateNode does not open while it is away, which ends once a recovery says that it waits.
type lateNode struct {
	archive http.Handler
	isAway  atomic.Bool
}

func (n *lateNode) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if n.isAway.Load() && strings.HasSuffix(r.URL.Path, "/extent") {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	n.archive.ServeHTTP(w, r)
}

func (n *lateNode) Write(line []byte) (int, error) {
	if text := string(line); strings.Contains(text, "waiting for") || strings.Contains(text, "writes stop now") {
		n.isAway.Store(false)
	}
	return len(line), nil
}

// The node is no mirror, and so is about to be shut down.
func TestWhatALateNodeHoldsIsPutInTheSeedOnlyOnceWritesResume(t *testing.T) {
	s := standBy(t)
	a := s.auditor(from(s.node.url))
	a.Purpose = audit.ForOperator
	must(a.Run(t.Context()))
	s.node.mu.Lock()
	late := &lateNode{archive: s.node.archive}
	late.isAway.Store(true)
	s.node.archive, s.options.Log, s.options.Signatures = late, progress.New(late), s.trustees()
	s.node.mu.Unlock()
	isLight := false
	s.options.Opened = func(*recovery.Outcome) { isLight = !s.seedHoldsFirstChunk(workdir.SeedDir) }
	if must(recovery.Run(t.Context(), s.options)); !isLight {
		t.Error("writes waited for a chunk that the node holds")
	}
	if !s.seedHoldsFirstChunk(workdir.SeedDir) {
		t.Error("the new nodes cannot get the chunk once the old one is gone")
	}
}
