package replica

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/incident/upkeep"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// An old disk starts while no quorum of witnesses answers.

// holdsBack starts the first replica, and requires that it answers no read until it has a saved change.
func (g *registry) holdsBack(saved savedChange) {
	g.t.Helper()
	warned := g.logs(notServing)
	g.start(0)
	g.eventually("it serves, or says why not", func() bool { return warned.Load() || g.at(0).View() != nil })
	if v := g.at(0).View(); v != nil && v.Tree.N <= saved.index {
		g.t.Fatalf("it answers at size %d, before saved entry %d", v.Tree.N, saved.index)
	}
}

// rollBackTwoRounds returns the change in the first of the rounds that the replica's disk then lacks.
func (g *registry) rollBackTwoRounds() (first savedChange) {
	g.hold(g.save(0, g.fresh()))
	g.rollBack(func() {
		first = g.save(0, g.fresh())
		g.save(0, g.fresh())
		g.awaitWitnesses()
	})
	return first
}

func TestOldDiskGoesByTheMirrorWhenNoWitnessAnswers(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	saved := g.rollBackTwoRounds()
	// The mirror shows its checkpoint, and is slow to give the entries.
	g.intercept.Store(new(func(name string, req *http.Request) bool {
		return name == "mirror" && !strings.Contains(req.URL.Path, "/tile/") && !strings.HasPrefix(req.URL.Path, "/archive/")
	}))
	g.holdsBack(saved)
	g.silence("w1", "w2", "w3", "w4")
	g.hold(saved)
}

func TestOldDiskThatHasCaughtUpFromAMirrorAwaitsTheRoundThatAQuorumCosigned(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	g.hold(g.save(0, g.fresh()))
	var last savedChange
	g.rollBack(func() {
		g.save(0, g.fresh())
		last = g.save(0, g.fresh())
		g.awaitWitnesses()
		g.silence("mirror") // or the next renewal would show it the note
	})
	// The mirror gives all that it has, and the leader cannot yet save the last round again.
	g.intercept.Store(new(func(name string, req *http.Request) bool { return name != "mirror" || req.Method == http.MethodGet }))
	var warnings atomic.Int32
	g.onLog.Store(new(func(message string) {
		if message == notServing {
			warnings.Add(1)
		}
	}))
	g.start(0)
	g.eventually("it serves, or goes on waiting", func() bool { return warnings.Load() > 1 || g.at(0).View() != nil })
	if v := g.at(0).View(); v != nil && v.Tree.N <= last.index {
		t.Fatalf("it answers at size %d, before saved entry %d", v.Tree.N, last.index)
	}
	g.silence()
	g.hold(last)
}

func TestOldDiskGoesByFewerWitnessesThanAQuorum(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	saved := g.rollBackTwoRounds()
	g.silence("w1", "w2", "mirror")
	g.holdsBack(saved)
	g.silence("w1", "w2")
	g.hold(saved)
}

// A replica that reaches nobody has no way to tell an old disk from a current one, and reads must go on.
// It dates its answers by the old checkpoint, and does not keep a peer from finding out.
func TestOldDiskThatCannotTellServesButVouchesForNothing(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	saved := g.rollBackTwoRounds()
	stored := archive.ReadCheckpoint(g.data(0))
	g.silence("w1", "w2", "w3", "w4", "mirror")
	g.start(0)
	r := g.at(0)
	g.eventually("it serves", func() bool { return r.View() != nil })
	if string(r.View().Checkpoint) != string(stored) {
		t.Errorf("it answers at another checkpoint than its disk's:\n%s", r.View().Checkpoint)
	}
	r.backdate(0) // so that it is not merely stalled
	if r.health().Vouches {
		t.Error("a peer that starts would take its word, and ask no cosigner")
	}
	g.silence("w1", "w2", "w3", "w4")
	g.hold(saved)
}

func TestOldDiskStopsServingOnceTheWitnessesAnswer(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	saved := g.rollBackTwoRounds()
	g.silence("w1", "w2", "w3", "w4", "mirror")
	g.start(0)
	r := g.at(0)
	g.eventually("it serves", func() bool { return r.View() != nil })
	g.silence("mirror")
	g.eventually("it stops serving", func() bool { return r.View() == nil })
	g.silence()
	g.hold(saved)
	g.eventually("it vouches to its peers", func() bool { return r.health().Vouches })
}

func TestOldDiskWaitsForSlowCosigners(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	saved := g.rollBackTwoRounds()
	g.intercept.Store(new(func(name string, req *http.Request) bool {
		return name != "mirror" && sleep.For(req.Context(), surveyTimeout+time.Second/2)
	}))
	g.holdsBack(saved)
}

func TestOldDiskGoesByTheHeadOfAnUpkeep(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	next := testKey("next log key")
	g.logKeys.Store(&[]*sig.PrivateKey{logKey, next})
	g.hold(g.save(0, g.fresh()))
	var saved savedChange
	g.rollBack(func() {
		saved = g.save(0, g.fresh())
		g.hold(saved)
		_, err := upkeep.Run(t.Context(), g.upkeepJob(func(c *trust.Config) { c.LogKey = next.Public() }))
		check(t, err)
	})
	g.silence("mirror")
	g.holdsBack(saved)
	g.silence()
	g.start(1)
	g.start(2)
	g.hold(saved)
}

func TestHungWitnessesDoNotHoldUpADiskThatHasTheOpenRound(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	g.openTwoRounds()
	restarted := g.follower()
	tip := g.at(g.leading()).line.Load().tip().tree
	g.eventually("it has the open rounds", func() bool { return startsWith(g.at(restarted).archive.Log, tip) })
	g.intercept.Store(new(func(name string, req *http.Request) bool {
		peek(req) // or the server would not notice that the caller has gone
		return name == "mirror" || sleep.For(req.Context(), time.Hour)
	}))
	g.eventually("no peer vouches", func() bool { return g.at((restarted+1)%3).isQuiet() && g.at((restarted+2)%3).isQuiet() })
	g.kill(restarted)
	g.start(restarted)
	r := g.at(restarted)
	g.eventually("it serves", func() bool { return r.View() != nil })
	if time.Since(r.started) > longestLimit {
		t.Error("it waited out the witnesses, though the mirror has nothing that its disk lacks")
	}
	g.silence()
}

// restartAmongHungCosigners restarts the last replica once its peers have stopped vouching. It reports
// whether that replica answers reads before it has waited out the cosigners.
func (g *registry) restartAmongHungCosigners() bool {
	g.hold(g.save(0, g.fresh()))
	last := len(g.running) - 1
	g.stop(last)
	g.intercept.Store(new(func(_ string, req *http.Request) bool {
		peek(req) // or the server would not notice that the caller has gone
		return sleep.For(req.Context(), time.Hour)
	}))
	defer g.silence()
	for i := range last {
		g.eventually("no peer vouches", g.at(i).isQuiet)
	}
	g.start(last)
	r := g.at(last)
	g.eventually("it serves, or has waited", func() bool { return r.View() != nil || time.Since(r.started) > longestLimit })
	return r.View() != nil
}

func TestHungCosignersDoNotHoldUpAReplicaWhosePeersStillServe(t *testing.T) {
	testenv.Slow(t)
	if !newRegistry(t, 3).restartAmongHungCosigners() {
		t.Error("it waits out the cosigners, though it has all that its peers serve")
	}
}

func TestKnownIssueHungCosignersHoldUpReadsWhenEveryReplicaRestarts(t *testing.T) {
	testenv.Slow(t)
	if !newRegistry(t, 1).restartAmongHungCosigners() {
		t.Skipf("known issue: it answers no proven lookup for over %s", longestLimit)
	}
}

func TestOldDiskThatCannotTellIsNotCompleteAndAnswersNoRDAPOrWHOIS(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	saved := g.rollBackTwoRounds()
	g.silence("w1", "w2", "w3", "w4", "mirror")
	g.start(0)
	r := g.at(0)
	g.eventually("it serves proven answers, and has checked its archive", func() bool { return r.View() != nil && r.archive.Filled() })
	if r.archive.Complete() {
		t.Error("it calls an old archive complete")
	}
	if !r.readiness.isAlone() {
		t.Error("it would show its old state to readers who cannot tell")
	}
	g.silence("w1", "w2", "w3", "w4")
	g.hold(saved)
	g.eventually("the mirror's word is enough for reads", func() bool { return !r.readiness.isAlone() })
	g.silence()
	g.eventually("it is complete", r.archive.Complete)
}

func TestKnownIssueAReplicaThatStartsAloneAnswersNoRDAPOrWHOIS(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	g.hold(g.save(0, g.fresh()))
	g.stop(0)
	g.silence("w1", "w2", "w3", "w4", "mirror")
	defer g.silence()
	g.start(0)
	g.eventually("it serves proven answers", func() bool { return g.at(0).View() != nil })
	if g.at(0).readiness.isAlone() {
		t.Skip("known issue: with all that was saved on its disk, it turns away readers who check no proof")
	}
}

// restartLastReplicaBehind leaves only the witnesses, and a replica that was stopped for two rounds. It returns
// that replica once it serves or has said why not, and the change in the first round that it lacks.
func (g *registry) restartLastReplicaBehind() (*running, savedChange) {
	g.hold(g.save(0, g.fresh()))
	missed := g.follower()
	changes := []server.Submission{g.fresh(), g.fresh()}
	g.stop(missed)
	var saved []savedChange
	for _, change := range changes {
		saved = append(saved, g.save(g.leading(), change))
		g.awaitWitnesses()
	}
	g.kill((missed + 1) % 3)
	g.kill((missed + 2) % 3)
	g.silence("mirror")
	warned := g.logs(notServing)
	g.start(missed)
	r := g.at(missed)
	g.eventually("it serves, or says why not", func() bool { return warned.Load() || r.View() != nil })
	return r, saved[0]
}

func TestTheLastReplicaTwoRoundsBehindShowsNoOldStateAndCatchesUpFromAMirror(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	r, lacked := g.restartLastReplicaBehind()
	if r.View() != nil {
		t.Fatal("it answers, though the witnesses show that it lacks a saved round")
	}
	g.silence()
	g.eventually("it answers with that round", func() bool {
		v := r.View()
		return v != nil && v.Tree.N > lacked.index
	})
}

func TestKnownIssueTheLastReplicaTwoRoundsBehindAnswersNoRead(t *testing.T) {
	testenv.Slow(t)
	if r, _ := newRegistry(t, 3).restartLastReplicaBehind(); r.View() == nil {
		t.Skipf("known issue: it has a fully cosigned checkpoint, and gives no proven answer: %s", r.Status().Problem)
	}
}
