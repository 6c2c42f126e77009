package replica

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/internal/replica/operator"
	"meridian.example/cadastre/internal/sleep"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/witness/gate"
	"meridian.example/cadastre/trust"
)

func TestUpkeepToNewWitnessesNeverDropsAPauseUnasked(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	sale := g.sale("AS7")
	g.open(g.fenceForRotation()) // so that the newcomers' trust file is old
	g.pause(0, true)
	record := g.fenceForNewWitnesses()
	g.stop(0)
	check(t, os.RemoveAll(filepath.Join(g.data(0), "raft")))
	g.silence("w1", "w2", "w3", "w4")
	g.start(0)
	c := g.operator(0, operatorKey)
	g.eventually("the upkeep says what it lacks", func() bool {
		err := c.Upkeep(t.Context(), record)
		if err == nil {
			t.Fatal("the epoch opened, though no witness that keeps the pause has answered")
		}
		return strings.Contains(err.Error(), "--without-old-witnesses")
	})
	// Only the closed epoch's keeper reaches the newcomers before the replica loses its copy again.
	g.intercept.Store(new(func(_ string, req *http.Request) bool {
		var holding gate.HoldsRequest
		return json.Unmarshal(peek(req), &holding) != nil || holding.Offer == nil || holding.Offer.Epoch < record.Epoch
	}))
	g.open(record)
	g.stop(0)
	check(t, os.RemoveAll(filepath.Join(g.data(0), "raft")))
	g.silence("w1", "w2", "w3", "w4")
	g.start(0)
	g.wantRefused(sale, "an alarm")
}

func TestOperatorCanFinishAnUpkeepWhoseOldWitnessesAreGone(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	sale := g.sale("AS7")
	g.pause(0, true)
	record := g.fenceForNewWitnesses()
	g.silence("w1", "w2", "w3", "w4")
	g.restart(0)
	c := g.operator(0, operatorKey)
	c.WithoutOldWitnesses = true
	g.eventually("the epoch opens", func() bool { return c.Upkeep(t.Context(), record) == nil })
	g.wantRefused(sale, "an alarm")
}

// rollBackAnUpkeep returns a change of an epoch with new witnesses, of which the old ones and the replica's disk know nothing.
func (g *registry) rollBackAnUpkeep() (saved savedChange) {
	g.hold(g.save(0, g.fresh()))
	g.rollBack(func() {
		g.open(g.fenceForNewWitnesses())
		g.pause(0, false)
		saved = g.save(0, g.fresh())
	})
	return saved
}

func TestReplacedWitnessesHideNoUpkeepThatAMirrorShows(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	saved := g.rollBackAnUpkeep()
	g.holdsBack(saved)
	g.hold(saved, g.save(0, g.fresh()))
}

func TestPauseIsNotConfirmedInAnEpochWhoseSuccessorHasOpened(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	sale := g.sale("AS7")
	saved := g.rollBackAnUpkeep()
	g.silence("mirror")
	g.start(0)
	g.eventually("it leads the closed epoch", func() bool { return g.at(0).leader.Load() != nil })
	briefly, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := g.operator(0, operatorKey).Pause(briefly, operator.Pausing{Paused: true}); err == nil {
		t.Fatal("the replaced witnesses alone confirmed a pause")
	}
	g.silence()
	g.pause(0, true)
	g.hold(saved, g.save(0, g.fresh()))
	g.wantRefused(sale, "an alarm")
}

func TestNewLeaderOfAFencedEpochAwaitsSlowMirrorsForAPause(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	g.hold(g.save(0, g.fresh()))
	g.fenceForNewWitnesses()
	g.stop(0)
	g.intercept.Store(new(func(name string, r *http.Request) bool {
		return name != "mirror" || sleep.For(r.Context(), 3*newestTimeout/2)
	}))
	g.start(0)
	g.pause(0, true)
}

func (g *registry) fenceForNewWitnesses() *trust.Record {
	var newcomers []trust.Cosigner
	listeners := map[string]net.Listener{}
	for _, name := range []string{"w5", "w6", "w7", "w8"} {
		newcomers = append(newcomers, g.cosigner(name, listeners))
		g.startCosigner(name, listeners[name])
	}
	return g.fenceFor(func(c *trust.Config) { c.Witnesses.Members = newcomers })
}
