package follower

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/state"
)

func TestAFollowerAnswersOnlyWhileItIsNearItsUpstreams(t *testing.T) {
	var meter lagMeter
	now, is := time.Unix(1<<30, 0), false
	for _, step := range []struct {
		name       string
		after      time.Duration
		at, newest uint64
		want       bool
	}{
		{"on an old disk", 0, 10, 1000, false},
		{"where the registry was a minute ago", time.Minute, 1000, 2000, false},
		{"a round behind", nearLag / 2, 2000, 2010, true},
		{"in a long round", farLag / 2, 2000, 2500, true},
		{"stuck", farLag, 2000, 3000, false},
		{"still catching up", time.Second, 2500, 3100, false},
		{"at the newest", time.Minute, 3100, 3100, true},
		{"at the first round after an outage", time.Hour, 3100, 3101, true},
	} {
		now = now.Add(step.after)
		is = meter.isCurrent(is, checkpoint.Number{Epoch: 1, Size: step.at}, checkpoint.Number{Epoch: 1, Size: step.newest}, now)
		if is != step.want {
			t.Fatalf("%s: it answers: %v", step.name, is)
		}
	}
}

func TestAHeldFollowerFeedsNoRoutesUntilItHasReplayedWhatFollowsItsAlarm(t *testing.T) {
	chain := trusttest.Found(t, trusttest.Founding(4, 3, 1))
	synctest.Test(t, func(t *testing.T) {
		at := func(size uint64) cosigned {
			return cosigned{new(checkpoint.Signed), checkpoint.Number{Epoch: 1, Size: size}, time.Now(), chain}
		}
		b := &backend{upstreams: newUpstreams(Config{Trust: chain}, chain, nil, nil), log: slog.New(slog.DiscardHandler)}
		b.upstreams.best.cosigned = at(1000)
		b.view.Store(&server.View{Chain: chain})
		go b.keepCurrent(t.Context())
		for _, size := range []uint64{10, 1000} {
			b.standing.Store(&standing{legitimate: position{at(size), state.Empty()}, alarm: findings.WrongSealAlarm(10)})
			time.Sleep(2 * pollEvery)
			if fed, _ := b.feedState(); b.View() == nil || (fed != nil) != (size == 1000) {
				t.Errorf("at entry %d of 1000, it answers: %v, and feeds routers: %v", size, b.View() != nil, fed != nil)
			}
		}
	})
}

func TestAThawedFollowerAnswersOnlyOnceItHasHeardItsUpstreamsAgain(t *testing.T) {
	chain := trusttest.Found(t, trusttest.Founding(4, 3, 1))
	synctest.Test(t, func(t *testing.T) {
		b := &backend{upstreams: newUpstreams(Config{Trust: chain, From: []string{"feed"}}, chain, nil, nil), log: slog.New(slog.DiscardHandler)}
		b.view.Store(&server.View{Chain: chain})
		want := func(answers bool, when string) {
			if fed, _ := b.feedState(); (b.View() != nil) != answers || (fed != nil) != answers {
				t.Errorf("%s it answers: %v, and feeds routers: %v", when, b.View() != nil, fed != nil)
			}
		}
		for size := range uint64(3) {
			running, freeze := context.WithCancel(t.Context())
			go b.keepCurrent(running)
			time.Sleep(2 * pollEvery)
			want(false, "before it has heard any upstream")
			at := cosigned{new(checkpoint.Signed), checkpoint.Number{Epoch: 1, Size: 10 + size}, time.Now(), chain}
			b.upstreams.mu.Lock()
			b.upstreams.best.cosigned = at
			b.upstreams.mu.Unlock()
			b.standing.Store(&standing{legitimate: position{at, state.Empty()}})
			time.Sleep(pollEvery)
			want(true, "at the newest checkpoint")
			freeze()
			time.Sleep(3 * farLag)
			want(false, "as it thaws")
		}
	})
}

func TestAnAlarmDoesNotLetAFollowerAnswerBelowWhatItServed(t *testing.T) {
	chain := trusttest.Found(t, trusttest.Founding(4, 3, 1))
	synctest.Test(t, func(t *testing.T) {
		at := func(size uint64) cosigned {
			return cosigned{new(checkpoint.Signed), checkpoint.Number{Epoch: 1, Size: size}, time.Now(), chain}
		}
		b := &backend{upstreams: newUpstreams(Config{Trust: chain}, chain, nil, nil), floor: at(20).number, log: slog.New(slog.DiscardHandler)}
		b.upstreams.best.cosigned = at(1000)
		b.view.Store(&server.View{Chain: chain})
		go b.keepCurrent(t.Context())
		for _, size := range []uint64{10, 20} { // it was killed once it had stored the alarm, and not yet the state
			p := position{at(size), state.Empty()}
			b.standing.Store(&standing{legitimate: p, sealed: p, alarm: findings.WrongSealAlarm(20)})
			if time.Sleep(2 * pollEvery); (b.View() != nil) != (size == 20) {
				t.Errorf("at entry %d, after it served 20, it answers: %v", size, b.View() != nil)
			}
		}
	})
}
