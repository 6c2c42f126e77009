package replica

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/testenv"
)

func TestEscrowedRoundIsNeitherPublishedNorAcknowledged(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	change, size := g.fresh(), g.at(0).View().Tree.N
	// Two witnesses of the three that are needed get the escrowed note.
	var escrowed atomic.Bool
	g.intercept.Store(new(func(name string, r *http.Request) bool {
		req, err := gate.ParseAdvance(peek(r))
		if err != nil || req.Escrowed == nil || int64(req.Escrowed.Note.Size) <= size {
			return true
		}
		escrowed.Store(true)
		return name == "w1" || name == "w2"
	}))
	g.eventually("the round is escrowed", func() bool {
		if result := g.submit(0, change); result.Outcome == api.Saved {
			t.Fatal("the change is acknowledged")
		}
		return escrowed.Load()
	})
	for i := range 3 {
		if served := g.at(i).View().Tree.N; served != size {
			t.Errorf("replica %d serves size %d, where %d is saved", i+1, served, size)
		}
	}
	g.silence()
	g.hold(g.save(0, change))
}

func TestLostRoundThatOnlyVotesShowIsTakenBackFromTheMirror(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	g.hold(g.save(0, g.fresh()))
	lost, next, r := g.fresh(), g.fresh(), g.at(0)
	size := r.line.Load().tip().size()
	g.intercept.Store(new(func(_ string, req *http.Request) bool {
		return r.line.Load().tip().size() == size || req.URL.Path != "/add-votes"
	}))
	ctx, cancel := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	wg.Go(func() {
		for ctx.Err() == nil && !g.sealed(0) {
			r.Submit(ctx, []server.Submission{lost})
		}
	})
	g.eventually("the round has its votes, and the mirror its entries", func() bool {
		tip := r.line.Load().tip()
		s, err := r.surveyor.surveyCosigners(t.Context(), g.chain.Current().Config.Witnesses.Members...)
		if err != nil || tip.size() == size || s.witnesses[tip.tree] < 4 {
			return false
		}
		// Votes show a lost round, and prove nothing saved.
		if !slices.Contains(s.beyond(size), tip.tree) || !s.quorumWithin(size) || s.floor > size || s.saved > size {
			t.Fatalf("the survey is %+v", s)
		}
		_, err = r.lost.fetch(t.Context(), g.chain, size, tip.tree)
		return err == nil
	})
	cancel()
	wg.Wait()
	g.kill(0)
	g.wipe(0)
	g.silence()
	g.start(0)
	g.hold(g.save(0, next))
	if n := g.copies(lost); n != 1 {
		t.Fatalf("the change that had its votes is logged %d times", n)
	}
}

func TestChangesThatWaitedForANewLeaderShareItsFirstRound(t *testing.T) {
	const changes = 200
	g := newRegistry(t, 1)
	g.hold(g.save(0, g.fresh()))
	var batch []server.Submission
	for range changes {
		batch = append(batch, g.fresh())
	}
	l, release := g.restartWithFirstRoundHeld()
	var wg sync.WaitGroup
	decisions := make([]decision, changes)
	for i := range batch {
		wg.Go(func() { decisions[i] = decideAlone(t.Context(), l.decideParcel, attempt{}, batch[i:i+1])[0] })
	}
	g.eventually("all are waiting", func() bool { return l.held.Load() == changes || l.closedTo(nil, nil) != nil })
	release()
	wg.Wait()
	var indexes []uint64
	for _, d := range decisions {
		if d.Retry {
			t.Skip("the machine was so slow that the leader took the wait for an outage")
		}
		indexes = append(indexes, d.Index)
	}
	if seals := slices.Max(indexes) - slices.Min(indexes) + 1 - changes; seals != 0 {
		t.Errorf("%d seals lie between the changes", seals)
	}
}
