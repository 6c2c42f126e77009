package sources

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/progress"
)

// A lateNode does not open while it is away, which ends once a recovery says that it waits.
type lateNode struct {
	*standby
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
	switch text := string(line); {
	case strings.Contains(text, "waiting for"), strings.Contains(text, "writes stop now"):
		n.isAway.Store(false)
	case strings.Contains(text, "hashing "+n.ownCopy()):
		n.isAway.Store(true)
	}
	return len(line), nil
}

func TestWhatALateNodeHoldsIsNotPutInTheSeed(t *testing.T) {
	s := standBy(t)
	a := s.auditor(from(s.node.url))
	a.Purpose = audit.ForOperator
	must(a.Run(t.Context()))
	s.node.mu.Lock()
	late := &lateNode{standby: s, archive: s.node.archive}
	late.isAway.Store(true)
	s.node.archive, s.options.Log, s.options.Signatures = late, progress.New(late), s.trustees()
	s.node.mu.Unlock()
	if must(recovery.Run(t.Context(), s.options)); s.seedHoldsFirstChunk(workdir.SeedDir) {
		t.Error("the seed carries a chunk that the node holds")
	}
}
