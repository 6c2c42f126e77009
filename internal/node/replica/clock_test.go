package replica

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/testenv"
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
	g.intercept.Store(new(func(_ string, r *http.Request) bool { return !shows(r) }))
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
	stalled := clockReading{at: now, earliest: now.Add(-time.Minute), latest: now.Add(time.Second)}
	if got := stalled.correct(now); !got.Equal(now) {
		t.Errorf("the time is off by %v", got.Sub(now))
	}
}

// restartWithFirstRoundHeld restarts a lone replica, and holds up its calls to the cosigners until release.
func (g *registry) restartWithFirstRoundHeld() (_ *leader, release func()) {
	g.stop(0)
	held, release := context.WithCancel(g.t.Context())
	g.intercept.Store(new(func(_ string, r *http.Request) bool {
		if shows(r) {
			<-held.Done()
		}
		return true
	}))
	g.start(0)
	return g.at(g.leading()).leader.Load(), release
}

func TestNewLeaderJudgesNoTransferByItsOwnClock(t *testing.T) {
	const day = 24 * time.Hour
	for name, c := range map[string]struct {
		ahead, expires time.Duration // of the witnesses' clocks and of the sale, by the leader's clock
		lapsed         bool
	}{
		"the leader is behind": {2 * day, day, true},
		"the leader is ahead":  {-2 * day, -day, false},
	} {
		t.Run(name, func(t *testing.T) {
			g := newRegistry(t, 1)
			g.ahead.Store(&map[string]time.Duration{"w1": c.ahead, "w2": c.ahead, "w3": c.ahead, "w4": c.ahead})
			r, err := number.Parse("AS7")
			check(t, err)
			acme := g.holding("ACME", entry.NewDocument(nil), r).Change.ID()
			sale := g.sign(&entry.Transfer{From: acme, To: entry.Pool, Range: r, Expires: uint64(time.Now().Add(c.expires).Unix())}, testKey("ACME"))

			// The next leader's first round waits until that leader has had the sale for a while.
			l, release := g.restartWithFirstRoundHeld()
			time.AfterFunc(300*time.Millisecond, release)
			d := decideAlone(t.Context(), l.decideParcel, attempt{}, []server.Submission{sale})[0]
			if d.Retry { // a starved machine may have held the round for too long
				d.Reason = g.refusal(sale)
			}
			if c.lapsed && !strings.Contains(d.Reason, "lapsed") || !c.lapsed && d.Reason != "" {
				t.Errorf("the answer is %+v", d)
			}
		})
	}
}

func TestTimeThatARoundWaitedForTheMirrorCounts(t *testing.T) {
	testenv.Slow(t)
	const ahead, wait = 48 * time.Hour, 3 * time.Second
	g := newRegistry(t, 1)
	g.ahead.Store(&map[string]time.Duration{"w1": ahead, "w2": ahead, "w3": ahead, "w4": ahead})
	g.hold(g.save(0, g.fresh()))
	g.stop(0)
	g.silence("mirror")
	g.start(0)
	g.leading()
	time.Sleep(wait) // the witnesses have signed, and their timestamps grow old
	g.silence()
	var l *leader
	g.eventually("a leader has its quorum", func() bool {
		l = g.at(0).leader.Load()
		return l != nil && l.proven.Load()
	})
	// A timestamp is rounded down, and takes a moment to arrive.
	if behind := time.Now().Add(ahead).Sub(l.witnessedNow()); behind >= wait {
		t.Errorf("the leader is %v behind the witnesses", behind)
	}
}
