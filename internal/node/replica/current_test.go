package replica

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/testenv"
)

// logs returns a flag that is set once a replica has logged message.
func (g *registry) logs(message string) *atomic.Bool {
	seen := new(atomic.Bool)
	g.onLog.Store(new(func(got string) {
		if got == message {
			seen.Store(true)
		}
	}))
	return seen
}

// awaitWitnesses waits until every witness has voted for the leader's tip or cosigned it, and cosigned it if it is saved.
func (g *registry) awaitWitnesses() {
	r := g.at(g.leading())
	g.eventually("every witness has signed the tip", func() bool {
		s, err := r.surveyor.surveyCosigners(g.t.Context(), g.chain.Current().Config.Witnesses.Members...)
		tip := r.line.Load().tip()
		return err == nil && s.witnesses[tip.tree] == 4 && (tip.note == nil || s.cosigned[tip.tree] == 4)
	})
}

func TestOldDisksAnswerNoReadWhileTheMirrorIsDown(t *testing.T) {
	testenv.Slow(t)
	// One round is told by a majority that lacks it, and two by the witnesses alone.
	for _, c := range []struct{ rounds, replicas int }{{1, 1}, {2, 3}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			g := newRegistry(t, c.replicas)
			g.hold(g.save(0, g.fresh()))
			var saved savedChange
			g.rollBack(func() {
				for range c.rounds {
					saved = g.save(0, g.fresh())
					g.awaitWitnesses()
				}
			})
			g.silence("mirror")
			warned := g.logs(notServing)
			g.start(0)
			g.eventually("it serves, or says why not", func() bool { return warned.Load() || g.at(0).View() != nil })
			if v := g.at(0).View(); v != nil {
				t.Fatalf("it answers at size %d, before saved entry %d", v.Tree.N, saved.index)
			}
			if c.rounds > 1 && g.at(0).archive.Complete() {
				t.Error("its archive is complete without entries that the witnesses prove saved")
			}
			g.silence()
			for i := 1; i < c.replicas; i++ {
				g.start(i)
			}
			g.hold(saved)
			g.eventually("its archive is complete", g.at(0).archive.Complete)
		})
	}
}

func TestOneOpenRoundDoesNotStopReadsAfterARestart(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	saved := g.save(0, g.fresh())
	g.hold(saved)
	missed := g.follower()
	change := g.fresh()
	g.stop(missed)
	leader := g.at(g.leading())
	size := leader.line.Load().tip().size()
	g.intercept.Store(new(func(name string, _ *http.Request) bool {
		return name != "mirror" || leader.line.Load().tip().size() == size
	}))
	ctx, cancel := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	wg.Go(func() {
		for ok := true; ok; ok = sleep.For(ctx, retryPause) {
			leader.Submit(ctx, []server.Submission{change})
		}
	})
	g.eventually("a round is open", func() bool { return leader.line.Load().tip().size() > size })
	cancel()
	wg.Wait()
	leader.feignCopy()
	g.awaitWitnesses()
	g.kill((missed + 1) % 3)
	g.kill((missed + 2) % 3)
	g.start(missed) // alone, and without the round
	g.hold(saved)
	g.stop(missed)
	for i := range 3 {
		g.start(i)
	}
	g.hold(saved)
}

func TestOneLyingWitnessCannotStopReads(t *testing.T) {
	epoch := newRegistry(t, 1).chain.Current()
	heard := gate.Survey{}
	for i, want := range []uint64{0, 100} {
		size := uint64(1000 - 900*i)
		heard[epoch.Config.Witnesses.Members[i].Key] = gate.Status{Epoch: 1, Recent: []checkpoint.Tree{{Size: size}, {Size: size + 2}}}
		if got := heard.Saved(epoch); got != want {
			t.Errorf("%d witnesses prove size %d saved, not %d", i+1, got, want)
		}
	}
}

// rollBack stops every replica, and gives the first the disk that it had before rounds were made.
func (g *registry) rollBack(rounds func()) {
	g.stop(0)
	old := g.t.TempDir()
	check(g.t, os.CopyFS(old, os.DirFS(g.data(0))))
	g.start(0)
	rounds()
	for i := range g.running {
		g.stop(i)
	}
	g.wipe(0)
	check(g.t, os.Rename(old, g.data(0)))
}

func TestOldDiskThatGetsOneRoundShortStillAnswersNoRead(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	g.hold(g.save(0, g.fresh()))
	var between *offer
	var last savedChange
	g.rollBack(func() {
		g.hold(g.save(0, g.fresh()))
		between = &offer{cosigned: *g.at(0).known.Load()}
		last = g.save(0, g.fresh())
		g.awaitWitnesses()
	})
	g.silence("mirror")
	warned := g.logs(notServing)
	g.start(0)
	r := g.at(0)
	g.eventually("it says why it does not serve", warned.Load)

	// Only this test gets entries from the mirror, and only those of the first round.
	g.intercept.Store(new(func(name string, req *http.Request) bool {
		return name != "mirror" || r.Status().LogSize < int64(between.note.Size) && strings.Contains(req.URL.Path, "/tile/")
	}))
	g.eventually("it takes the first round", func() bool { return r.advancer.take(t.Context(), between) == nil })
	warned = g.logs(notServing)
	g.eventually("it serves, or says why not", func() bool { return warned.Load() || r.View() != nil })
	if v := r.View(); v != nil && v.Tree.N <= last.index {
		t.Fatalf("it answers at size %d, before saved entry %d", v.Tree.N, last.index)
	}
	g.silence()
	g.hold(last)
}

// Only witnesses of earlier releases cosigned such rounds, in an epoch of the old kind.
func TestFenceEndsTheWaitForRoundsThatNoMirrorSigned(t *testing.T) {
	testenv.Slow(t)
	g := newOldRegistry(t, 1)
	g.awaitWitnesses()
	size := g.at(0).line.Load().tip().size()
	g.stop(0)

	// Someone with the log key leads the witnesses two rounds on.
	a, err := archive.Open(g.data(0), archive.Options{})
	check(t, err)
	epoch, client := g.chain.Current(), cosign.NewClient(nil)
	defer client.Close()
	signer, err := epoch.Signer(logKey)
	check(t, err)
	for old := size; old < size+2; old++ {
		check(t, a.Log.Append([][]byte{[]byte("junk")}))
		root, err := a.Log.Root(old + 1)
		check(t, err)
		proof, err := a.Log.ProveConsistency(old, old+1)
		check(t, err)
		for _, w := range epoch.Config.Witnesses.Members {
			_, err := g.witnesses[w.Name].Store().Add(gate.Request{
				Old: old, Proof: proof, Signed: signer.Sign(checkpoint.Tree{Size: old + 1, Root: root}),
				Term: gate.NewTerm(1<<50, epoch.Origin, w.Key, logKey),
			}, time.Now())
			check(t, err)
		}
	}
	check(t, errors.Join(a.Log.Truncate(size), a.Close()))

	warned := g.logs(notServing)
	g.start(0)
	g.eventually("it says why it does not serve", warned.Load)
	order := epoch.Fence("an intruder")
	order.Sign(trusteeKey)
	for _, w := range epoch.Config.Witnesses.Members {
		_, err := client.Fence(t.Context(), w, g.chain, order)
		check(t, err)
	}
	g.eventually("it serves what was saved", func() bool { v := g.at(0).View(); return v != nil && uint64(v.Tree.N) == size })
}
