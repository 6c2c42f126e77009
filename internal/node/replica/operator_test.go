package replica

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/upkeep"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/node/replica/operator"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/registry/found"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func (g *registry) operator(i int, key *sig.PrivateKey) *operator.Client {
	c, err := operator.Dial(key, g.peers[i])
	check(g.t, err)
	g.t.Cleanup(c.Close)
	return c
}

// underLoad runs work while changes flow to replica i, then checks every outcome against the log.
func (g *registry) underLoad(i int, work func()) {
	var queue []server.Submission
	for range 200 {
		queue = append(queue, g.fresh())
	}
	ctx, stop := context.WithCancel(g.t.Context())
	results := make([]server.Result, len(queue))
	var wg sync.WaitGroup
	defer wg.Wait()
	defer stop()
	wg.Go(func() {
		for n := 0; n < len(queue) && sleep.For(ctx, resendPause); n++ {
			wg.Go(func() { results[n] = g.submit(i, queue[n]) })
		}
	})
	sleep.For(ctx, 5*resendPause)
	work()
	stop()
	wg.Wait()
	g.hold(g.save(i, g.fresh()))
	for n, result := range results {
		if result.Outcome == api.Saved {
			g.hold(savedChange{queue[n], result.Index})
		} else if copies := g.copies(queue[n]); copies > 1 || result.Outcome == api.Refused && copies > 0 {
			g.t.Errorf("change %d was %s, and is logged %d times", n, result.Outcome, copies)
		}
	}
}

func (g *registry) upkeepJob(edit func(*trust.Config)) upkeep.Job {
	return upkeep.Job{
		Dir: g.t.TempDir(), Chain: g.chain, Edit: edit, Replica: g.operator(g.follower(), operatorKey),
		Trustees: ceremony.Signatures{AtHand: []ceremony.Trustee{{Key: trusteeKey, Ledger: filepath.Join(g.dir, "ledger")}}},
	}
}

func TestLogKeyAndWitnessesChangeUnderLoad(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	before := g.save(0, g.fresh())
	g.hold(before)
	next := testKey("next log key")
	rotate := g.upkeepJob(func(c *trust.Config) { c.LogKey = next.Public() })
	if _, err := upkeep.Run(t.Context(), rotate); err == nil {
		t.Fatal("the log key was rotated to one that no replica has")
	}
	mistyped := g.upkeepJob(func(c *trust.Config) { c.Mirrors.Members[0].Key = next.Public() })
	if _, err := upkeep.Run(t.Context(), mistyped); err == nil {
		t.Fatal("the only mirror was given a key that it does not have")
	}
	g.save(0, g.fresh()) // nothing was fenced
	g.logKeys.Store(&[]*sig.PrivateKey{logKey, next})
	g.underLoad(0, func() {
		_, err := upkeep.Run(t.Context(), rotate)
		check(t, err)
	})
	g.logKeys.Store(&[]*sig.PrivateKey{next})

	listeners := map[string]net.Listener{}
	newcomer := g.cosigner("w5", listeners)
	g.startCosigner("w5", listeners["w5"])
	latest, w1 := g.at(0).View().Chain, g.chain.Current().Config.Witnesses.Members[0]
	edit := strings.NewReplacer(" w1 ", " w5 ", w1.Key.String(), newcomer.Key.String(), w1.URL, newcomer.URL)
	file := filepath.Join(t.TempDir(), "roster")
	check(t, os.WriteFile(file, []byte(edit.Replace(found.PresentRoster(latest))), 0o600))
	roster, err := found.ReadRoster(file)
	check(t, err)
	swap := g.upkeepJob(func(c *trust.Config) { *c = roster.Config.Clone() })
	g.underLoad(0, func() {
		_, err := upkeep.Run(t.Context(), swap)
		check(t, err)
	})
	g.silence("w1", "w2") // so that the newcomer is needed
	g.stop(2)
	g.wipe(2)
	g.start(2) // from the founding's seed, across both epochs
	g.hold(before, g.save(2, g.fresh()))
	if epoch := g.at(2).View().Epoch; epoch != 3 {
		t.Fatalf("the replica serves epoch %d", epoch)
	}
}

func TestUpkeepWaitsForTrusteesAndSurvivesARestart(t *testing.T) {
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	heir := testKey("next trustee")
	job := g.upkeepJob(func(c *trust.Config) { c.Trustees[0].Key = heir.Public() })
	atHand := job.Trustees
	job.Trustees = ceremony.Signatures{}
	waits := func() {
		t.Helper()
		if _, err := upkeep.Run(t.Context(), job); !errors.As(err, new(*ceremony.Waiting)) {
			t.Fatalf("without signatures, upkeep ended with %v", err)
		}
	}
	waits()
	order := g.chain.Current().Fence("upkeep")
	order.Sign(trusteeKey)
	job.Trustees.Copies = []trust.Statement{order}
	waits()
	late := g.fresh()
	ctx, cancel := context.WithTimeout(t.Context(), 10*resendPause)
	defer cancel()
	if result := g.at(0).Submit(ctx, []server.Submission{late})[0]; result.Outcome == api.Saved {
		t.Fatal("a change was saved after the fence")
	}
	g.kill(0)
	g.start(0)
	g.eventually("it reports", func() bool { _, err := job.Replica.Report(t.Context()); return err == nil })
	job.Trustees = atHand
	for range 2 { // the second run finds it done
		_, err := upkeep.Run(t.Context(), job)
		check(t, err)
	}
	g.hold(g.save(0, late))
	if got := g.at(0).View().State.Meta().Trustees.Keys; len(got) != 1 || got[0] != heir.Public() {
		t.Fatalf("the state's trustees are %v", got)
	}
}

func TestLeaderIsReplacedUnderLoad(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	before := g.save(0, g.fresh())
	g.hold(before)
	place := g.leading()
	other := (place + 1) % 3
	key := testKey("heir")
	swap := operator.Replacement{Old: g.peers[place].Key, New: peer.Member{Key: key.Public(), Addr: freeAddr(t)}}
	if err := g.operator(other, testKey("stranger")).Replace(t.Context(), swap); err == nil {
		t.Fatal("a stranger replaced a replica")
	}
	g.underLoad(other, func() {
		check(t, g.operator(other, operatorKey).Replace(t.Context(), swap))
		old := g.take(place)
		old.cancel()
		<-old.done
		g.wipe(place)
		g.keys[place], g.peers[place] = key, swap.New
		g.startFrom(place, "")
	})
	g.eventually("the heir may vote", func() bool { return g.at(place).Status().Role != "catching up" })
	g.stop(other)
	g.hold(before, g.save(place, g.fresh()))
}
