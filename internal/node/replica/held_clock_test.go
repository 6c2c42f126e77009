package replica

import (
	"net/http"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/node/replica/operator"
	"meridian.example/cadastre/internal/testenv"
)

func (g *registry) setWitnessesAhead(by time.Duration) {
	g.ahead.Store(&map[string]time.Duration{"w1": by, "w2": by, "w3": by, "w4": by})
}

func (g *registry) placeHold(what string, while time.Duration) (placed *api.Hold) {
	g.t.Helper()
	c := g.operator(0, operatorKey)
	g.eventually("the hold is confirmed", func() bool {
		held, err := c.Hold(g.t.Context(), operator.Holding{What: what, Reason: "a theft", For: while})
		placed = held.Hold
		return err == nil
	})
	return placed
}

// restartWithoutQuorum restarts a lone replica, whose leader then reaches the witnesses but gets nothing cosigned.
func (g *registry) restartWithoutQuorum(meanwhile func()) {
	g.stop(0)
	meanwhile()
	g.intercept.Store(new(func(_ string, r *http.Request) bool { return !shows(r) }))
	g.start(0)
}

func TestNewLeadersFastClockEndsNoHold(t *testing.T) {
	const ahead = -3 * time.Hour
	g := newRegistry(t, 1)
	g.setWitnessesAhead(ahead)
	sale := g.sale("AS7")
	g.placeHold("AS7", 2*time.Hour)
	g.restartWithoutQuorum(func() {})
	if late := g.placeHold("AS8", 2*time.Hour).Until.Sub(time.Now().Add(ahead + 2*time.Hour)); late.Abs() > time.Hour {
		t.Errorf("the new hold ends %v late", late)
	}
	g.eventually("the release is confirmed", func() bool {
		_, err := g.operator(0, operatorKey).Release(t.Context(), "AS8")
		return err == nil
	})
	if shown := g.at(0).holdsShown(); len(shown) != 1 {
		t.Errorf("the replica shows %v", shown)
	}
	g.silence()
	g.wantRefused(sale, "a theft")
}

func TestHoldThatANewLeaderWithASlowClockConfirmsIsInForce(t *testing.T) {
	g := newRegistry(t, 1)
	sale := g.sale("AS7")
	g.restartWithoutQuorum(func() { g.setWitnessesAhead(3 * time.Hour) })
	g.placeHold("AS7", 2*time.Hour)
	g.silence()
	g.wantRefused(sale, "a theft")
}

func TestALeaderThatWasSuspendedDatesNoHoldEarly(t *testing.T) {
	testenv.Slow(t)
	const slept = 3 * time.Hour
	g := newRegistry(t, 1)
	sale := g.sale("AS7")
	g.intercept.Store(new(func(_ string, r *http.Request) bool { return !shows(r) }))
	l := g.at(0).leader.Load()
	g.eventually("the leader gets no quorum", func() bool { _, problem := l.standing(); return problem != nil })
	// Every clock has moved on, but for the leader's monotonic one.
	g.setWitnessesAhead(slept)
	reading := *l.clocks.Load()
	reading.wall = reading.wall.Add(-slept)
	l.clocks.Store(&reading)
	g.placeHold("AS7", 2*time.Hour)
	g.silence()
	g.wantRefused(sale, "a theft")
}

// The dates on the witnesses' replies are not signed, and may come from proxies that share the leader's slow clock.
func TestUnsignedDatesPutNoHoldBeforeTheLastCosignedTime(t *testing.T) {
	const ahead = 3 * time.Hour
	g := newRegistry(t, 1)
	g.setWitnessesAhead(ahead)
	g.hold(g.save(0, g.fresh()))
	g.restartWithoutQuorum(func() { g.setWitnessesAhead(0) })
	if early := time.Now().Add(ahead + 2*time.Hour).Sub(g.placeHold("AS7", 2*time.Hour).Until); early > time.Hour {
		t.Errorf("the hold ends %v early", early)
	}
}

func TestFollowersFastClockHidesNoHold(t *testing.T) {
	g := newRegistry(t, 3)
	g.setWitnessesAhead(-3 * time.Hour)
	g.sale("AS7")
	g.placeHold("AS7", 2*time.Hour)
	for i := range 3 {
		g.eventually("every replica shows the hold", func() bool { return len(g.at(i).Status().Holds) == 1 })
	}
}

// Or else ended holds would fill the list, and get a new one refused.
func TestANewHoldDropsThoseThatHaveEnded(t *testing.T) {
	g := newRegistry(t, 1)
	g.placeHold("AS7", time.Hour)
	g.setWitnessesAhead(2 * time.Hour)
	g.save(0, g.fresh())
	g.eventually("the hold has ended", func() bool { return len(g.at(0).holdsShown()) == 0 })
	g.placeHold("AS8", time.Hour)
	if kept := g.at(0).holdsCopy.Load().Holds; len(kept) != 1 {
		t.Errorf("the list has %v", kept)
	}
}
