package follower

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/state"
)

func TestAFollowerThatCannotKeepUpShowsAProblem(t *testing.T) {
	chain := trusttest.Found(t, trusttest.Founding(4, 3, 1))
	log, err := logstore.Open(t.TempDir(), logstore.Options{})
	logtest.Must(t, err)
	t.Cleanup(func() { logtest.Must(t, log.Close()) })
	for _, alarm := range []*findings.Alarm{nil, findings.WrongSealAlarm(5)} {
		synctest.Test(t, func(t *testing.T) {
			at := func(size uint64) cosigned {
				return cosigned{new(checkpoint.Signed), checkpoint.Number{Epoch: 1, Size: size}, time.Now(), chain}
			}
			b := &backend{LogReader: server.LogReader{Log: log}, upstreams: newUpstreams(Config{Trust: chain}, chain, nil, nil), log: slog.New(slog.DiscardHandler)}
			go b.keepCurrent(t.Context())
			for _, step := range []struct{ reached, newest uint64 }{{10, 10}, {10, 20}, {20, 20}} {
				b.standing.Store(&standing{legitimate: position{at(step.reached), state.Empty()}, alarm: alarm})
				for range 2 * farLag / time.Second {
					b.upstreams.mu.Lock()
					b.upstreams.best.cosigned, b.upstreams.improvedAt = at(step.newest), time.Now()
					b.upstreams.mu.Unlock()
					time.Sleep(time.Second)
				}
				problem := b.Status().Problem
				if strings.Contains(problem, "out of date") != (step.reached < step.newest) || strings.HasPrefix(problem, "ALARM") != (alarm != nil) {
					t.Errorf("at %d of %d, the problem is %q", step.reached, step.newest, problem)
				}
			}
		})
	}
}
