package replica

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/replica/operator"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/testenv"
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
	g.dropHoldsOf(record.Epoch)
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

func TestResumeIsNotConfirmedInAnEpochWhoseSuccessorHasOpened(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	g.rollBackAnUpkeep()
	g.silence("mirror")
	g.start(0)
	g.eventually("it leads the closed epoch", func() bool { return g.at(0).leader.Load() != nil })
	c := g.operator(0, operatorKey)
	for name, edit := range map[string]func(context.Context) (operator.Held, error){
		"resume":  func(ctx context.Context) (operator.Held, error) { return c.Pause(ctx, operator.Pausing{}) },
		"release": func(ctx context.Context) (operator.Held, error) { return c.Release(ctx, "AS7") },
	} {
		briefly, cancel := context.WithTimeout(t.Context(), time.Second)
		if _, err := edit(briefly); err == nil {
			t.Errorf("the replaced witnesses alone confirmed a %s", name)
		}
		cancel()
	}
	g.silence()
	g.pause(0, false)
}

func TestNewWitnessesThatHaveTheRecordAlreadyKeepThePause(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	sale := g.sale("AS7")
	g.pause(0, true)
	record := g.fenceForNewWitnesses()
	chain, err := g.chain.Extend(record)
	check(t, err)
	for _, w := range record.Config.Witnesses.Members {
		g.eventually("a witness has the record", func() bool { return g.at(0).cosigners.OpenEpoch(t.Context(), w, chain) == nil })
	}
	g.dropHoldsOf(record.Epoch)
	g.open(record)
	g.kill(0)
	g.wipe(0)
	g.dropHoldsOf(record.Epoch, "w1", "w2", "w3", "w4")
	g.start(0)
	g.save(0, g.fresh())
	g.wantRefused(sale, "an alarm")

	retired := gate.HoldsRequest{Offer: gate.NewHoldList(g.chain.Current(), 999, []byte("{}"), logKey)}
	for _, w := range record.Config.Witnesses.Members {
		g.eventually("a witness has seen the epoch open", func() bool {
			status, err := g.at(0).cosigners.Status(t.Context(), w, chain)
			_, cosigned := lastTree(chain.Current(), status)
			return err == nil && cosigned
		})
		if _, err := g.at(0).cosigners.Holds(t.Context(), w, chain, retired); gate.StatusOf(err) != http.StatusConflict {
			t.Errorf("%s answers a list of the closed epoch with %v", w.Name, err)
		}
	}
}

// Up to release 0.12.0, a witness that has an upkeep's record takes no list of the epoch before.
func TestAnEpochOpensOnlyOnceItsWitnessesKeepThePause(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	sale := g.sale("AS7")
	g.pause(0, true)
	record := g.fenceForNewWitnesses()
	g.answerFor.Store(new(func(w http.ResponseWriter, req *http.Request) bool {
		var holding gate.HoldsRequest
		switch {
		case json.Unmarshal(peek(req), &holding) != nil || holding.Offer == nil:
			return false
		case holding.Offer.Epoch < record.Epoch:
			http.Error(w, fmt.Sprint(record.Epoch), http.StatusConflict)
			return true
		}
		return !sleep.For(req.Context(), time.Second) // so that the first round would be the quicker
	}))
	g.open(record)
	g.kill(0)
	g.wipe(0)
	g.dropHoldsOf(record.Epoch, "w1", "w2", "w3", "w4")
	g.start(0)
	g.save(0, g.fresh())
	g.wantRefused(sale, "an alarm")
}

// dropHoldsOf keeps the lists of an epoch, and of later ones, from the witnesses. It also silences those that are gone.
func (g *registry) dropHoldsOf(epoch uint64, gone ...string) {
	g.intercept.Store(new(func(name string, req *http.Request) bool {
		if slices.Contains(gone, name) {
			return false
		}
		var holding gate.HoldsRequest
		return json.Unmarshal(peek(req), &holding) != nil || holding.Offer == nil || holding.Offer.Epoch < epoch
	}))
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

func TestANewLeaderOfAFencedEpochConfirmsAPauseAmongVerySlowMirrors(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	g.hold(g.save(0, g.fresh()))
	g.fenceForNewWitnesses()
	g.stop(0)
	g.intercept.Store(new(func(name string, r *http.Request) bool {
		return name != "mirror" || sleep.For(r.Context(), 7*time.Second)
	}))
	defer g.silence()
	g.start(0)
	g.eventually("it leads", func() bool { return g.at(0).leader.Load() != nil })
	if _, err := g.operator(0, operatorKey).Pause(t.Context(), operator.Pausing{Paused: true, Reason: "an alarm"}); err != nil {
		t.Error(err)
	}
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

// A leader that knew of no fence would resign again and again, and never take the record that ends the outage.
func TestALeaderThatCannotLeaveTheHoldsWithAnEpochHearsOfItsFence(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	record := g.fenceForNewWitnesses()
	g.silence("w7", "w8", "mirror")
	c := g.operator(0, operatorKey)
	g.eventually("the record is logged", func() bool {
		briefly, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_ = c.Upkeep(briefly, record) // its epoch cannot open
		return g.at(0).line.Load().tip().epoch().Number == record.Epoch
	})
	chain, w5 := g.at(0).line.Load().tip().chain, record.Config.Witnesses.Members[0]
	order := chain.Current().Fence("upkeep")
	order.Sign(trusteeKey)
	check(t, g.at(0).cosigners.OpenEpoch(t.Context(), w5, chain))
	_, err := g.at(0).cosigners.Fence(t.Context(), w5, chain, order)
	check(t, err)
	g.eventually("the leader has the order, and tells which witnesses answer", func() bool {
		l := g.at(0).leader.Load()
		if l == nil {
			return false
		}
		a := l.asking.Load()
		return a != nil && a.epoch == record.Epoch && a.Fence() != nil && a.Signers()[1].Signing && !a.Signers()[2].Signing
	})
}

// The old cosigners are gone, so no leader hears of the fence, and each resigns in its turn.
func TestALeaderThatKnowsOfNoFenceTakesAWaitingUpkeepBeforeItResigns(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	g.hold(g.save(g.leading(), g.fresh()))
	record := g.fenceForNewWitnesses()
	for i := range 3 {
		g.kill(i)
	}
	g.silence("w1", "w2", "w3", "w4", "mirror")
	defer g.silence()
	for i := range 3 {
		g.start(i)
		g.at(i).limits.witnesses.Took(4 * time.Second) // as after a few tries
	}
	c := g.operator(0, operatorKey)
	c.WithoutOldWitnesses = true
	ctx, cancel := context.WithCancel(t.Context())
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cancel()
	asking.Go(func() {
		for sleep.For(ctx, retryPause) {
			_ = c.Upkeep(ctx, record) // its epoch cannot open without the mirror
		}
	})
	g.eventually("the record is logged", func() bool {
		l := g.at(0).line.Load()
		return l != nil && l.tip().epoch().Number == record.Epoch
	})
}
