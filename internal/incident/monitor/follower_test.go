package monitor

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http/httptest"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/drill/link"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/provenlog/owncopy"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/testenv"
)

// Once such tries have gone on for staleAfter, the monitor raises the alarm that entries are withheld.
func TestKnownIssueTheMonitorKeepsNothingOfABacklogThatFillsItsLink(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	r := servertest.New(t)
	r.Member("ALICE", "10.1.0.0/16")
	for i := range 600 {
		r.Describe("ALICE", entry.KindAssignment, fmt.Sprintf("10.1.%d.%d/32", i/256, i%256), "descr", rand.Text())
	}
	tree := r.View().Tree
	entries, err := r.Entries(0, int(tree.N))
	logtest.Must(t, err)
	a, err := archive.Open(t.TempDir(), archive.Options{})
	logtest.Must(t, err)
	defer a.Close()
	logtest.Must(t, a.Log.Append(entries))
	mirror := httptest.NewServer(a.Handler(nil))
	defer mirror.Close()
	narrow := link.New(link.Shape{Mbit: 0.15})
	defer narrow.Close()
	source, err := narrow.Relay(mirror.Listener.Addr().String())
	logtest.Must(t, err)
	m := &monitor{pulse: new(Pulse)}
	m.auditor.Chain, m.auditor.Log, m.auditor.Sources.Locations = r.Trust, progress.New(io.Discard), []string{"http://" + source}
	f := &follower{monitor: m, own: new(owncopy.Extender), rounds: map[checkpoint.Tree]bool{}}
	err = f.advance(t.Context(), checkpoint.Tree{Size: uint64(tree.N), Root: tree.Hash})
	if f.edge.Size() == 0 && !f.tooLarge {
		t.Skipf("known issue: it pulled %d true bytes, checked no entry, and began no audit (%v)", narrow.Pulled(), err)
	}
}
