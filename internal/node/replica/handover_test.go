package replica

import (
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"sync"
	"testing"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/testenv"
)

func TestLeaderWhoseArchiveIsSlowHandsOver(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	slow := g.at(g.leading())
	if slow.archiveDisk.Disk().Last == 0 {
		t.Fatal("storing a round was not timed")
	}
	slow.archiveDisk.Start() // a write that hangs, while Raft's log is as quick as ever
	g.eventually("another replica leads", func() bool { return g.at(g.leading()) != slow })
}

// A plain ping keeps at most two calls open, and the pool may hold two dead connections.
func TestAFollowerThatShowsItsReachTriesBeyondThePoolsConnections(t *testing.T) {
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	replicas := []*running{g.at(0), g.at(1), g.at(2)}
	var mu sync.Mutex
	calls := map[string]int{} // by cosigner
	third := make(chan struct{})
	tried := sync.OnceFunc(func() { close(third) })
	defer tried()
	dead := &httptrace.ClientTrace{GetConn: func(host string) {
		mu.Lock()
		calls[host]++
		if calls[host] == 3 {
			tried()
		}
		mu.Unlock()
		<-third
	}}
	req := httptest.NewRequestWithContext(httptrace.WithClientTrace(t.Context(), dead), http.MethodPost, "/", nil)
	go func() {
		for i := 0; sleep.For(t.Context(), 10*time.Millisecond); i++ { // One declines if it leads, or is unfit to.
			w := httptest.NewRecorder()
			replicas[i%3].handover.serveReach(w, req)
			if w.Code == http.StatusOK {
				return
			}
		}
	}()
	g.eventually("a third call is made beside two that hang", func() bool {
		select {
		case <-third:
			return true
		default:
			return false
		}
	})
}

// In a flood every reply is slow to reach the leader, whoever sends it.
func TestLeaderThatIsAsSlowToHearAFollowerAsTheCosignersKeepsTheLead(t *testing.T) {
	testenv.Slow(t)
	const lag = 3 * time.Second
	mux := http.NewServeMux()
	mux.HandleFunc(reachPath, func(w http.ResponseWriter, r *http.Request) {
		sleep.For(r.Context(), lag)
		writeJSON(w, time.Millisecond)
	})
	g := withStandIn(t, mux)
	g.intercept.Store(new(func(_ string, r *http.Request) bool {
		return r.URL.Path != "/healthz" || sleep.For(r.Context(), lag+time.Second)
	}))
	if heir := g.at(0).handover.nearerCosigners(t.Context(), t.Context()); heir != 0 {
		t.Errorf("it would hand over to replica %d", heir)
	}
}
