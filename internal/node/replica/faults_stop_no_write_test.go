package replica

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/testenv"
)

// Each seed cuts a round off from some cosigners at some call, kills every replica, and leaves a bare majority with
// one empty disk. Wherever the round had got, writes must go on by themselves, and all that was saved must stay.
func TestNoCutInARoundAndALostDiskStopWrites(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	for seed := range uint64(9) {
		random := rand.New(rand.NewPCG(seed, 0))
		away, calls, running := []string{"mirror", "w", ""}[seed%3], random.Int64N(8), 3+random.IntN(3)
		if seed < 3 { // the corner in which the fewest nodes have the round
			calls, running = 0, 3
		}
		t.Run(fmt.Sprintf("%d replicas lose %s* after %d calls", running, away, calls), func(t *testing.T) {
			g := newRegistry(t, 5)
			g.hold(g.save(0, g.fresh()))
			for i := running; i < 5; i++ {
				g.stop(i)
			}
			saved := []savedChange{g.save(0, g.fresh())}
			g.hold(saved...)
			cut := g.leaveRoundCutOff(away, calls)
			for i := range running {
				g.kill(i)
			}
			g.wipe(2)
			g.silence()
			for i := 2; i < 5; i++ {
				g.start(i)
			}
			g.hold(append(saved, g.save(2, g.fresh()))...)
			if n := g.copies(cut); n > 1 {
				t.Errorf("the change is logged %d times", n)
			}
		})
	}
}

// leaveRoundCutOff submits changes until one's round has made so many calls. The cosigners
// whose names start with away then get no more. It returns that change.
func (g *registry) leaveRoundCutOff(away string, calls int64) (cut server.Submission) {
	var seen atomic.Int64
	g.intercept.Store(new(func(name string, _ *http.Request) bool {
		if g.sealed(0, 1, 2, 3, 4) {
			seen.Add(1)
		}
		return seen.Load() <= calls || !strings.HasPrefix(name, away)
	}))
	g.eventually("a round is cut off", func() bool {
		briefly, cancel := context.WithTimeout(g.t.Context(), time.Second)
		defer cancel()
		cut = g.fresh()
		g.at(0).Submit(briefly, []server.Submission{cut})
		return seen.Load() > calls
	})
	return cut
}
