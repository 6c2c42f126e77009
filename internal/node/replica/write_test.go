package replica

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/replica/lead"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

func TestClientGetsAReceiptAndAProvenAnswer(t *testing.T) {
	g := newRegistry(t, 3)
	g.hold(g.save(g.follower(), g.fresh()))
	c, err := client.New(g.chain, client.Options{})
	check(t, err)
	defer c.Close()
	block, err := number.Parse("192.0.2.0/24")
	check(t, err)
	_, err = c.Do(t.Context(), &entry.AddNumbers{Range: block}, []*sig.PrivateKey{registrarKey})
	check(t, err)
	if holder, err := c.HolderOf(t.Context(), block); err != nil || holder != entry.Pool {
		t.Fatalf("the block is held by %v: %v", holder, err)
	}
}

func TestBadSubmissionsAreRefusedAndSpareTheirNeighbours(t *testing.T) {
	g := newRegistry(t, 3)
	good, forged, stranger := g.fresh(), g.fresh(), g.fresh()
	forged.Change.Signatures[0].Value[3] ^= 1
	stranger.Change.Signatures = nil
	stranger.Change.Sign(testKey("stranger"))
	bare := g.enrol("BARE", entry.NewDocument([]byte("details")))
	bare.Documents = nil
	stuffed := g.fresh()
	stuffed.Documents = [][]byte{entry.NewDocument(nil)}
	bad := []server.Submission{forged, stranger, bare, stuffed, g.sign(good.Change.Op)}
	g.save(g.follower(), good)
	last := g.fresh()
	results := g.at(g.follower()).Submit(t.Context(), append(bad, last))
	g.hold(g.save(g.follower(), last))
	for i, s := range bad {
		if r := results[i]; r.Outcome == api.Saved || r.Reason == "" || g.copies(s) != 0 {
			t.Errorf("bad submission %d: %+v", i, r)
		}
	}
}

func TestOnlyOneOfManyRivalsIsSaved(t *testing.T) {
	g := newRegistry(t, 3)
	op := g.fresh().Change.Op
	var rivals []server.Submission
	for range 12 {
		rivals = append(rivals, g.sign(op))
	}
	g.hold(g.save(0, g.fresh()))
	results := make([]server.Result, len(rivals))
	var wg sync.WaitGroup
	for i, s := range rivals {
		wg.Go(func() { results[i] = g.submit(i%3, s) })
	}
	wg.Wait()
	g.save(0, g.fresh())
	logged := 0
	for i, s := range rivals {
		n := g.copies(s)
		if logged += n; results[i].Outcome == api.Saved && n != 1 || results[i].Outcome == api.Refused && n != 0 {
			t.Errorf("rival %d was %s, and is logged %d times", i, results[i].Outcome, n)
		}
	}
	if logged != 1 {
		t.Fatalf("%d rivals are logged", logged)
	}
}

func TestResentChangeGetsItsReceiptAfterEveryReplicaRestarts(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	first := g.save(g.follower(), g.enrol("ACME", entry.NewDocument([]byte("details"))))
	first.Documents = nil
	g.hold(first, g.save(0, g.fresh()))
	for i := range 3 {
		g.kill(i)
	}
	for i := range 3 {
		g.start(i)
	}
	if again := g.save(g.follower(), first.Submission); again.index != first.index || g.copies(first.Submission) != 1 {
		t.Fatalf("the change was saved at %d, and then at %d", first.index, again.index)
	}
	// A lone replica has no leader to ask, and still knows.
	g.hold(first)
	g.stop(0)
	g.stop(1)
	if result := g.submit(2, first.Submission); result.Outcome != api.Saved || result.Index != first.index {
		t.Fatalf("with no leader, a saved change is %+v", result)
	}
}

func TestQuorumLossRefusesWritesKeepsReadsAndHeals(t *testing.T) {
	for _, down := range [][]string{{"w1", "w2"}, {"mirror"}} {
		t.Run(strings.Join(down, "+"), func(t *testing.T) {
			g := newRegistry(t, 3)
			before := g.save(0, g.fresh())
			open, late := g.fresh(), g.fresh()
			g.silence(down...)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			first := g.at(0).Submit(ctx, []server.Submission{open})[0]
			if first.Outcome == api.Saved {
				t.Fatal("a change was saved without a quorum")
			}
			g.eventually("the leader reports the loss", func() bool { return g.at(g.leading()).Status().Problem != "" })
			if result := g.submit(1, late); result.Outcome != api.Refused || !result.Retry {
				t.Fatalf("a new write without a quorum is %+v", result)
			}
			g.hold(before)
			g.silence()
			g.hold(g.save(2, g.fresh()))
			if g.copies(late) != 0 || first.Outcome == api.Refused && g.copies(open) != 0 {
				t.Fatal("a refused change was applied")
			}
			g.hold(g.save(2, open))
		})
	}
}

// The leader dies when a round has reached none, some or all of the cosigners.
func TestLeaderDyingMidRoundForksNoWitness(t *testing.T) {
	for _, reached := range []string{"none", "w1", "w1 w2 w3", "w1 w2 w3 w4", "mirror"} {
		t.Run(reached, func(t *testing.T) {
			g := newRegistry(t, 3)
			before, s := g.save(0, g.fresh()), g.fresh()
			g.hold(before)
			leader := g.leading()
			old, survivor := g.at(leader), (leader+1)%3
			size := old.line.Load().tip().size()
			g.intercept.Store(new(func(name string, _ *http.Request) bool {
				return old.line.Load().tip().size() == size || strings.Contains(reached, name)
			}))
			done := make(chan server.Result)
			go func() { done <- g.submit(survivor, s) }()
			g.eventually("the round is open", func() bool { return old.line.Load().tip().size() > size })
			time.Sleep(50 * time.Millisecond)
			g.kill(leader)
			g.silence("w4") // so that the witnesses that saw the round are all needed
			if result := <-done; result.Outcome == api.Refused {
				t.Fatalf("a committed change was refused: %s", result.Reason)
			}
			g.start(leader)
			g.hold(before, g.save(survivor, s), g.save(survivor, g.fresh()))
			if n := g.copies(s); n != 1 {
				t.Fatalf("the change is logged %d times", n)
			}
		})
	}
}

func TestFollowersStopOnAnInvalidRound(t *testing.T) {
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	forged := g.fresh().Change
	forged.Signatures = nil
	forged.Sign(testKey("thief"))
	place := g.leading()
	replicas := []*running{g.take(0), g.take(1), g.take(2)}
	leader := replicas[place]
	tip := leader.line.Load().tip()
	rd := &round{from: tip.tree, entries: [][]byte{forged.Bytes(), entry.Seal(tip.state.Root())}}
	var err error
	rd.to, err = grow(leader.archive.Log, tip.size(), rd.entries)
	check(t, err)
	// The leader believes its own round, as a subverted one would.
	leader.advancer.proposed.Store(&sealedState{chain: tip.chain, tree: rd.to, state: tip.state, round: rd})
	_ = leader.leader.Load().raft.Propose(rd.to.Size, rd.command())
	for i, r := range replicas {
		if i != place {
			if <-r.done; !errors.Is(r.err, ErrInvalid) || r.line.Load().tip().size() != tip.size() {
				t.Errorf("replica %d ended with %v", i+1, r.err)
			}
		}
	}
	leader.cancel()
	<-leader.done
}

func TestErasureReachesAReplicaThatWasAway(t *testing.T) {
	g := newRegistry(t, 3)
	details := entry.NewDocument([]byte("a home address"))
	enrolment := g.save(0, g.enrol("ACME", details))
	other := g.save(0, g.enrol("OTHER", entry.NewDocument(nil)))
	erasure := func(by savedChange, handle string) server.Submission {
		op := &entry.Erase{Holder: by.Change.ID(), Index: uint64(enrolment.index), Document: details.Hash()}
		return g.sign(op, testKey(handle))
	}
	g.hold(g.saveUnchecked(erasure(other, "OTHER")))
	if got, err := g.at(2).Document(enrolment.index, details.Hash()); !bytes.Equal(got, details) {
		t.Fatalf("after another holder's erasure the document is %q: %v", got, err)
	}
	g.stop(2)
	erased := g.save(0, erasure(enrolment, "ACME"))
	if _, err := g.at(0).Document(enrolment.index, details.Hash()); !errors.Is(err, server.ErrNotHeld) {
		t.Fatalf("an erased document is served: %v", err)
	}
	g.start(2)
	g.hold(erased)
	g.eventually("the returning replica erases it", func() bool {
		return g.at(2).archive.Documents.Erased(document.Key{Index: uint64(enrolment.index), Hash: details.Hash()})
	})
	if got, err := g.at(2).Document(enrolment.index, details.Hash()); err == nil {
		t.Fatalf("it still serves %q", got)
	}
}

func TestChangeIsNotBlamedForARivalThatWasLost(t *testing.T) {
	g := newRegistry(t, 1)
	g.save(0, g.fresh())
	open, rival := g.fresh(), g.fresh()
	victim := g.sign(rival.Change.Op)
	g.silence("w1", "w2")
	size := g.at(0).line.Load().tip().size()
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { g.submit(0, open) })
	g.eventually("a round is stuck", func() bool {
		return g.at(0).line.Load().tip().size() > size || g.at(0).Status().Problem != ""
	})
	// The rival waits behind the stuck round, and is dropped when the leader stalls.
	for _, result := range g.at(0).Submit(t.Context(), []server.Submission{rival, victim}) {
		if result.Outcome != api.Refused || !result.Retry {
			t.Errorf("a valid change without a quorum is %+v", result)
		}
	}
	g.silence()
	g.save(0, victim)
}

func TestWriteAfterALullIsRefusedNotLeftInDoubtWhenTheQuorumIsGone(t *testing.T) {
	for name, hang := range map[string]bool{"dead": false, "hanging": true} {
		t.Run(name, func(t *testing.T) {
			g := newRegistry(t, 1)
			g.save(0, g.fresh())
			healed := make(chan struct{})
			g.intercept.Store(new(func(name string, _ *http.Request) bool {
				up := name != "w1" && name != "w2"
				if hang && !up {
					<-healed
				}
				return up
			}))
			time.Sleep(lead.StaleAfter + retryPause)
			late := g.fresh()
			if result := g.submit(0, late); result.Outcome != api.Refused || !result.Retry || g.at(0).Status().Problem == "" {
				t.Errorf("the write is %+v, and the status %+v", result, g.at(0).Status())
			}
			close(healed)
			g.silence()
			if g.save(0, g.fresh()); g.copies(late) != 0 {
				t.Fatal("a refused change was applied")
			}
		})
	}
}

func TestMirrorCannotSteerAReplicaToAnotherAddress(t *testing.T) {
	g := newRegistry(t, 1)
	var reached atomic.Bool
	elsewhere := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { reached.Store(true) }))
	defer elsewhere.Close()
	hostile := httptest.NewServer(http.RedirectHandler(elsewhere.URL, http.StatusFound))
	defer hostile.Close()
	if _, err := archive.NewRemote(hostile.URL, nil, g.at(0).web).Get(t.Context(), "/log/checkpoint", 100); err == nil || reached.Load() {
		t.Fatalf("the redirect was followed: %v", err)
	}
}
