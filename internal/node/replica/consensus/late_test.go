package consensus

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
)

func TestNodeWhoseWitnessesAnswerLateFollowsTheLeaderThatWasElectedMeanwhile(t *testing.T) {
	testenv.Slow(t)
	g := newTestGroup(t, 5)
	g.stop(0, 1, 2, 3, 4)
	g.witnessesDown.Store(true)
	for i := range 4 {
		g.start(i)
	}
	late, asked := g.nodes[0], make(chan struct{}, 1)
	g.beforeWitnessed.Store(new(func(ctx context.Context, l *list) {
		if l == late.list {
			asked <- struct{}{}
			<-ctx.Done()
		}
	}))
	<-asked
	g.witnessesDown.Store(false)
	g.save(1)
	g.agree()
}

// surveying returns the session of node self of five, which has not started.
func surveying(t *testing.T, self byte, silentSince time.Time) *session {
	var members []peer.Member
	for i := range byte(5) {
		members = append(members, peer.Member{Key: sig.KeyFromSeed([32]byte{i + 1}).Public()})
	}
	group, err := peer.NewGroup(sig.KeyFromSeed([32]byte{self}), members, nil)
	check(t, err)
	n := New(Config{Dir: t.TempDir(), Group: group, SilentSince: silentSince})
	return sessionOf(t, n)
}

func sessionOf(t *testing.T, n *Node) *session {
	store, err := openStore(n.cfg)
	check(t, err)
	defer store.close()
	return n.newSession(t.Context(), store)
}

func TestWhenASurveyMayEndOnTheWitnessesWord(t *testing.T) {
	two, led := []report{{from: 1}, {from: 2}}, []report{{from: 1, Sure: true, Led: true}, {from: 2, Sure: true}}
	for _, c := range []struct {
		name    string
		silent  time.Duration
		again   bool
		reports []report
		after   time.Duration
	}{
		{name: "a former self's lease runs out", reports: two, after: 2 * lease},
		{name: "the wait for a seed has outlasted it", silent: time.Minute, reports: two, after: meetingTime},
		{name: "that wait has outlasted a part", silent: lease, reports: two, after: lease},
		{name: "an earlier session has answered since", silent: time.Minute, again: true, reports: two, after: 2 * lease},
		{name: "there is a leader", silent: time.Minute, reports: led, after: ledPatience},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var since time.Time
				if c.silent > 0 {
					since = time.Now().Add(-c.silent)
				}
				s, began := surveying(t, 4, since), time.Now()
				if c.again {
					s = sessionOf(t, s.node)
				}
				if time.Sleep(c.after); s.mayLeap(c.reports, began) {
					t.Errorf("it may within %v", c.after)
				}
				if time.Sleep(time.Nanosecond); !s.mayLeap(c.reports, began) {
					t.Errorf("it may not after %v", c.after)
				}
				if s.mayLeap(c.reports[:1], began) {
					t.Error("it may with no majority")
				}
			})
		})
	}
}

func TestOnlyAMajorityOfThoseThatAreReadyLeapsAtOnce(t *testing.T) {
	for sure := range 1 << 4 { // any of the four may have leapt already
		leaping := 0
		for self := range byte(4) {
			var reports []report
			for id := range byte(4) {
				if id != self {
					reports = append(reports, report{from: uint64(id + 1), Leaping: true, Sure: sure&(1<<id) != 0})
				}
			}
			if sure&(1<<self) != 0 || surveying(t, self+1, time.Time{}).deference(reports) == 0 {
				leaping++
			}
		}
		if leaping != 3 && sure != 1<<4-1 {
			t.Errorf("with %04b sure, %d of four leap", sure, leaping)
		}
	}
}
