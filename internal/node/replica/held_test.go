package replica

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/upkeep"
	"meridian.example/cadastre/internal/node/replica/holds"
	"meridian.example/cadastre/internal/node/replica/operator"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func (r *Replica) paused(epoch uint64) *api.Pause { return r.holdsCopy.Load().In(epoch).Pause }

// earlierPause is the command's body in release 0.7.0, where a pause ended with its epoch.
func earlierPause(epoch uint64) []byte {
	body, _ := json.Marshal(api.Pause{Epoch: epoch, Reason: "an alarm"})
	return body
}

func TestPauseOfAnEarlierReleaseOutlastsAnUpkeepButIsNotRevived(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	g.save(0, g.fresh())
	for i := range 3 {
		check(t, g.at(i).advancer.applyHolds(earlierPause(1)))
	}
	next := testKey("next log key")
	g.logKeys.Store(&[]*sig.PrivateKey{logKey, next})
	_, err := upkeep.Run(t.Context(), g.upkeepJob(func(c *trust.Config) { c.LogKey = next.Public() }))
	check(t, err)
	g.eventually("the epoch is served", func() bool { return g.at(0).View().Epoch == 2 })
	if p := g.at(0).paused(2); p == nil || p.Reason != "an alarm" {
		t.Fatalf("after the upkeep the pause is %v", p)
	}
	restarted := withOnlyHolds()                             // which no keeper's next edition can reach meanwhile
	check(t, restarted.advancer.applyHolds(earlierPause(1))) // as when a Raft log from before an upkeep of 0.7.0 is read again
	if p := restarted.paused(2); p != nil {
		t.Fatalf("a pause that had ended is back: %v", p)
	}
}

func TestASnapshotWithoutAPauseEndsAnEarlierOne(t *testing.T) {
	m := machine{withOnlyHolds()}
	pause := &api.Pause{Epoch: 3, Reason: "an alarm"}
	if err := m.Restore(t.Context(), appendList(nil, [][]byte{holdsCommand(&holds.Copy{Pause: pause, Lasting: true})})); err != nil {
		t.Fatal(err)
	}
	if got := m.paused(3); got == nil || got.Reason != pause.Reason || m.paused(4) == nil {
		t.Fatalf("epoch 3 has the pause %v, and epoch 4 %v", got, m.paused(4))
	}
	if err := m.Restore(t.Context(), appendList(nil, nil)); err != nil || m.paused(3) != nil {
		t.Errorf("the pause %v is left, with the error %v", m.paused(3), err)
	}
}

func (g *registry) pause(i int, paused bool) {
	g.t.Helper()
	c := g.operator(i, operatorKey)
	g.eventually("the operator's word is confirmed", func() bool {
		_, err := c.Pause(g.t.Context(), operator.Pausing{Paused: paused, Reason: "an alarm"})
		return err == nil
	})
}

// sale enrols a buyer, and returns its allocation.
func (g *registry) sale(numbers string) server.Submission {
	r, err := number.Parse(numbers)
	check(g.t, err)
	buyer := g.save(0, g.enrol("BUYER", entry.NewDocument(nil))).Change.ID()
	g.save(0, g.sign(&entry.AddNumbers{Range: r}))
	return g.sign(&entry.Transfer{From: entry.Pool, To: buyer, Range: r}, testKey("BUYER"))
}

// loseWithThreeReplicas has only replicas 2 to 4 commit what order does. The other two then go on with an empty third.
func (g *registry) loseWithThreeReplicas(order func(replica int)) {
	g.stop(0)
	g.stop(1)
	order(2)
	for i := 2; i < 5; i++ {
		g.stop(i)
	}
	g.wipe(2)
	for i := range 3 {
		g.start(i)
	}
}

func (g *registry) wantRefused(s server.Submission, reason string) {
	g.t.Helper()
	if got := g.refusal(s); !strings.Contains(got, reason) {
		g.t.Fatalf("the refusal is %q, and should say %q", got, reason)
	}
}

func TestPauseOutlastsTheThreeReplicasThatHeldIt(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 5)
	sale := g.sale("AS7")
	g.loseWithThreeReplicas(func(i int) { g.pause(i, true) })
	g.wantRefused(sale, "an alarm")
	g.start(3)
	g.start(4)
	for i := range 5 {
		g.eventually("every replica tells of the pause", func() bool { return g.at(i).Status().Paused != nil })
	}
	g.wantRefused(sale, "an alarm")
}

func TestResumedPauseDoesNotComeBackWithOldReplicas(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 5)
	sale := g.sale("AS7")
	g.pause(0, true)
	g.eventually("the first two have the pause", func() bool { return g.at(0).paused(1) != nil && g.at(1).paused(1) != nil })
	g.loseWithThreeReplicas(func(i int) { g.pause(i, false) })
	g.save(0, sale)
}

func TestLeaderAdmitsNothingUntilItHasHeardOfTheHolds(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	sale := g.sale("AS7")
	g.pause(0, true)
	g.stop(0)
	check(t, os.RemoveAll(filepath.Join(g.data(0), "raft")))
	g.intercept.Store(new(func(_ string, r *http.Request) bool { return r.URL.Path != "/holds" }))
	g.start(0)
	g.eventually("the leader says why it refuses", func() bool {
		result := g.submit(0, sale)
		if result.Outcome == api.Saved {
			t.Fatal("the sale was saved")
		}
		return result.Retry && strings.Contains(result.Reason, holds.ErrUnheard.Error())
	})
	g.silence()
	g.wantRefused(sale, "an alarm")
}

func TestPauseWithNoQuorumOfWitnessesIsInForceAndNotConfirmed(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	sale := g.sale("AS7")
	g.silence("w1", "w2")
	if _, err := g.operator(0, operatorKey).Pause(t.Context(), operator.Pausing{Paused: true, Reason: "an alarm"}); err == nil {
		t.Fatal("a pause that two of four witnesses have was confirmed")
	}
	g.silence()
	g.wantRefused(sale, "an alarm")
}

// While witnesses are away the lead keeps changing, so no leader may last long enough to say what became of a pause.
func TestOperatorWhoseTimeRunsOutIsToldThatTheOrderMayBeInForce(t *testing.T) {
	g := newRegistry(t, 1)
	r := g.at(g.leading())
	ctx, runOut := context.WithCancel(t.Context())
	defer runOut()
	reply := httptest.NewRecorder()
	r.operatorCalls.atLeader(func(context.Context, *leader, []byte) ([]byte, error) {
		runOut()
		return nil, holds.ErrEnded
	})(reply, httptest.NewRequestWithContext(ctx, http.MethodPost, operator.PathPause, nil))
	if !strings.Contains(reply.Body.String(), "may have taken effect") {
		t.Fatalf("the reply is %q", reply.Body)
	}
}

func TestHoldOutlastsAnUpkeepAndEndsByTheWitnessesClocks(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	sale := g.sale("AS7")
	c := g.operator(0, operatorKey)
	g.eventually("the hold is confirmed", func() bool {
		_, err := c.Hold(t.Context(), operator.Holding{What: "holder:buyer", Reason: "a dispute", For: time.Hour})
		return err == nil
	})
	next := testKey("next log key")
	g.logKeys.Store(&[]*sig.PrivateKey{logKey, next})
	_, err := upkeep.Run(t.Context(), g.upkeepJob(func(c *trust.Config) { c.LogKey = next.Public() }))
	check(t, err)
	for i := range 3 {
		g.stop(i)
		check(t, os.RemoveAll(filepath.Join(g.data(i), "raft")))
	}
	for i := range 3 {
		g.start(i)
	}
	g.wantRefused(sale, "a dispute")
	g.ahead.Store(&map[string]time.Duration{"w1": 2 * time.Hour, "w2": 2 * time.Hour, "w3": 2 * time.Hour, "w4": 2 * time.Hour})
	g.eventually("the hold ends", func() bool { return g.refusal(sale) == "" })
}

// withOnlyHolds returns a replica that can apply commands about the holds, and nothing else.
func withOnlyHolds() *Replica {
	r := new(Replica)
	r.advancer = &advancer{holdsCopy: &r.holdsCopy}
	return r
}
