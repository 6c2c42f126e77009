package replica

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
)

func TestWitnessesClocksDecideWhetherATransferHasLapsed(t *testing.T) {
	const day = 24 * time.Hour
	for name, c := range map[string]struct {
		ahead   map[string]time.Duration
		expires time.Duration // by the leader's clock
		lapsed  bool
	}{
		"the leader is behind":  {map[string]time.Duration{"w1": 2 * day, "w2": 2 * day, "w3": 2 * day}, day, true},
		"the leader is ahead":   {map[string]time.Duration{"w1": -2 * day, "w2": -2 * day, "w3": -2 * day}, -day, false},
		"one witness is ahead":  {map[string]time.Duration{"w1": 2 * day}, day, false},
		"one witness is behind": {map[string]time.Duration{"w1": -2 * day}, -day, true},
	} {
		t.Run(name, func(t *testing.T) {
			g := newRegistry(t, 1)
			g.ahead.Store(&c.ahead)
			g.silence("w4") // so that every checkpoint has w1's line
			r, err := number.Parse("AS7")
			check(t, err)
			acme := g.holding("ACME", entry.NewDocument(nil), r).Change.ID()
			sale := &entry.Transfer{From: acme, To: entry.Pool, Range: r, Expires: uint64(time.Now().Add(c.expires).Unix())}
			why := g.refusal(g.sign(sale, testKey("ACME")))
			if c.lapsed && !strings.Contains(why, "lapsed") || !c.lapsed && why != "" {
				t.Errorf("the answer is %q", why)
			}
		})
	}
}

func TestTimeThatPassedWhileTheReplicasWereDownCounts(t *testing.T) {
	g := newRegistry(t, 1)
	g.ahead.Store(&map[string]time.Duration{"w1": -time.Hour, "w2": -time.Hour, "w3": -time.Hour, "w4": -time.Hour})
	g.hold(g.save(0, g.fresh()))
	g.hold(g.save(0, g.fresh()))
	g.stop(0)
	g.ahead.Store(nil)
	g.intercept.Store(new(func(_ string, r *http.Request) bool { return !strings.HasSuffix(r.URL.Path, "/add-checkpoint") }))
	g.start(0)
	g.eventually("the replica leads", func() bool {
		l := g.at(0).leader.Load()
		if l != nil && time.Since(l.witnessedNow()) > time.Hour/2 {
			t.Fatalf("the leader takes it to be %v", l.witnessedNow())
		}
		return l != nil
	})
}

func TestOldTimestampsOfAStalledRoundDoNotPutARightClockBack(t *testing.T) {
	now := time.Now()
	stalled := clockReading{witnessed: now.Add(-time.Minute), asked: now.Add(-time.Minute), answered: now}
	if got := stalled.correct(now); !got.Equal(now) {
		t.Errorf("the time is off by %v", got.Sub(now))
	}
}
