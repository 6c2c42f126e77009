package replica

import (
	"net/http"
	"os"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/node/replica/health"
	"meridian.example/cadastre/internal/testenv"
)

// A replica with a full disk does so at each restart of its Raft session.
func TestRestoringTheSameSnapshotIsNoSignOfLife(t *testing.T) {
	g := newRegistry(t, 1)
	g.hold(g.save(0, g.fresh()))
	r := g.detach(0)
	snapshot, err := machine{r}.Snapshot()
	check(t, err)
	before := r.published.Load()
	check(t, machine{r}.Restore(t.Context(), snapshot))
	if r.published.Load() != before {
		t.Error("it takes its own old checkpoint for news, and so would ask nobody for a fence")
	}
}

// reportsOfWrites returns what each of a replica's reports says of writes.
func (g *registry) reportsOfWrites(i int) map[string]bool {
	c, err := client.New(g.chain, client.Options{Replicas: []string{"http://" + g.public[i]}, Timeout: 10 * time.Second})
	check(g.t, err)
	defer c.Close()
	status, body := g.getPublic(i, api.PathHealth+"?"+api.HealthWrites)
	return map[string]bool{
		"/healthz?writes":         status == http.StatusOK && string(body) == "ok\n",
		"cadastre_writes_refused": g.at(i).Status().Problem == "",
		"cadastre status":         c.Status(g.t.Context()).Problem == "",
	}
}

func TestEveryReportOfWritesAgreesWithAProbe(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	for name, c := range map[string]struct {
		fault func(*registry)
		saved bool
	}{
		"no fault":          {func(*registry) {}, true},
		"an outdated epoch": {nil, false},
		"a slow clock in the quorum": {func(g *registry) {
			g.silence("w1")
			g.ahead.Store(&map[string]time.Duration{"w2": -time.Hour})
			shown := g.at(0).View()
			g.eventually("the note that readers get is old", func() bool { return g.at(0).published.Load().Unrenewed(time.Now()) > 3*health.QuietAfter })
			if g.at(0).View().Tree != shown.Tree {
				g.t.Fatal("the log has not been idle")
			}
		}, true},
		"too few witnesses": {func(g *registry) { g.silence("w1", "w2") }, false},
		"a fence":           {func(g *registry) { g.fenceForRotation() }, false},
		"witnesses that cosign and keep the holds from a new leader": {func(g *registry) {
			g.intercept.Store(new(func(_ string, r *http.Request) bool { return r.URL.Path != "/holds" }))
			g.restart(0, 1, 2)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			var g *registry
			if c.fault == nil {
				g = newOldRegistry(t, 3)
			} else {
				g = newRegistry(t, 3)
				g.hold(g.save(0, g.fresh()))
			}
			g.leading()
			probe := g.fresh()
			if c.fault != nil {
				c.fault(g)
			}
			// Every report says no for a moment after a start, so the leader must have refused first, and the replica must know it.
			g.eventually("the fault shows", func() bool {
				l := g.at(g.leading()).leader.Load()
				return c.saved || l != nil && l.closedTo(nil, nil) != nil
			})
			for i := range 3 {
				g.eventually("every report is right", func() bool {
					if r := g.at(i); r.View() == nil || r.raftStatus().Leader == 0 {
						return false
					}
					for _, ok := range g.reportsOfWrites(i) {
						if ok != c.saved {
							return false
						}
					}
					return true
				})
			}
			if c.saved {
				g.save(0, probe)
			} else if result := g.submit(0, probe); result.Outcome == api.Saved {
				t.Error("the probe was saved")
			}
		})
	}
}

func TestOldDisksThatReachOnlyEachOtherAnswerNoRDAPOrWHOIS(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	stopAll := func() {
		for i := range 3 {
			g.stop(i)
		}
	}
	stopAll()
	old := []string{t.TempDir(), t.TempDir(), t.TempDir()}
	for i := range old {
		check(t, os.CopyFS(old[i], os.DirFS(g.data(i))))
		g.start(i)
	}
	saved := g.save(0, g.fresh())
	g.save(0, g.fresh()) // which shows the mirror that the first is saved
	stopAll()
	g.silence("w1", "w2", "w3", "w4", "mirror")
	for i := range old {
		g.wipe(i)
		check(t, os.Rename(old[i], g.data(i)))
		g.start(i)
	}
	for i := range old {
		g.eventually("it serves proven answers", func() bool { return g.at(i).View() != nil })
		if !g.at(i).readiness.isAlone() {
			t.Errorf("replica %d would show its old state to readers who cannot tell", i+1)
		}
	}
	g.silence("w1", "w2", "w3", "w4")
	g.hold(saved)
	for i := range old {
		g.eventually("the mirror's word is enough", func() bool { return !g.at(i).readiness.isAlone() })
	}
}
