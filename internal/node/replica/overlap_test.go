package replica

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/incident/upkeep"
	"meridian.example/cadastre/internal/node/replica/lead"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// escrowsBeyond reports whether a call brings a witness an escrowed note that is larger than size.
func escrowsBeyond(size uint64, r *http.Request) bool {
	req, err := gate.ParseAdvance(peek(r))
	return err == nil && req.Escrowed != nil && req.Escrowed.Note.Size > size
}

// openTwoRounds leaves one change in an escrowed round, and another in the next. No
// witness gets the escrowed note until the caller changes what is intercepted.
func (g *registry) openTwoRounds() (leader int, first, second server.Submission) {
	g.t.Helper()
	g.eventually("two rounds are open", func() bool { // a starved leader may refuse the second change
		g.silence()
		g.hold(g.save(g.leading(), g.fresh()))
		leader, first, second = g.leading(), g.fresh(), g.fresh()
		r := g.at(leader)
		saved := r.savedSize()
		g.intercept.Store(new(func(_ string, req *http.Request) bool {
			if req.URL.Path == "/add-votes" {
				time.Sleep(2 * lead.RoundInterval) // rounds overlap only if they are slow
			}
			return !escrowsBeyond(saved, req)
		}))
		ctx, cancel := context.WithCancel(g.t.Context())
		var wg sync.WaitGroup
		defer wg.Wait()
		defer cancel()
		for i, change := range []server.Submission{first, second} {
			wg.Go(func() { r.Submit(ctx, []server.Submission{change}); cancel() })
			g.eventually("the change is sealed or refused", func() bool { return len(*r.line.Load()) == i+2 || ctx.Err() != nil })
		}
		return len(*r.line.Load()) == 3
	})
	return leader, first, second
}

// killWithNoteUnderWay has the witnesses get an escrowed note after its leader's death, and before any call of the next leader.
// It returns that note's size. The note is the first that the leader sends, since the later round's can follow at once.
func (g *registry) killWithNoteUnderWay(leader int) uint64 {
	var note atomic.Pointer[gate.Step]
	var dead atomic.Bool
	saved, first := g.at(leader).savedSize(), g.firstOpenRound()
	g.intercept.Store(new(func(_ string, req *http.Request) bool {
		advance, err := gate.ParseAdvance(peek(req))
		if escrowsBeyond(saved, req) {
			note.CompareAndSwap(nil, advance.Escrowed)
		}
		if err == nil && note.Load() == nil { // a starved leader may have to get the earlier round's votes again
			return advance.Vote != nil && advance.Vote.Note.Size <= first
		}
		return err != nil || dead.Load() && advance.Vote == nil && !escrowsBeyond(note.Load().Note.Size, req)
	}))
	g.eventually("the leader sends the note", func() bool { return note.Load() != nil })
	step := gate.Step{Note: note.Load().Note}
	for from := saved; from > 0 && len(step.Proofs) < gate.MaxProofs; from-- { // a witness may have missed a round
		hashes, err := g.at(leader).archive.Log.ProveConsistency(from, step.Note.Size)
		check(g.t, err)
		step.Proofs = append(step.Proofs, gate.Proof{From: from, Hashes: hashes})
	}
	g.kill(leader)
	dead.Store(true)
	client, epoch := cosign.NewClient(nil), g.chain.Current()
	defer client.Close()
	for _, w := range epoch.Config.Witnesses.Members {
		_, err := client.Advance(g.t.Context(), w, epoch, gate.AdvanceRequest{Escrowed: &step})
		check(g.t, err)
	}
	return step.Note.Size
}

// keepVotesFromMirror fails the calls that would have the mirror cosign more than so many entries.
func (g *registry) keepVotesFromMirror(most func() uint64) {
	g.answerFor.Store(new(func(w http.ResponseWriter, req *http.Request) bool {
		if req.URL.Path != "/add-votes" {
			return false
		}
		votes, err := checkpoint.Parse(peek(req))
		isKept := err == nil && votes.Size > most()
		if isKept {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return isKept
	}))
}

// firstOpenRound returns the size of the earliest round that a leader has yet to save. With none, it sets no bound.
func (g *registry) firstOpenRound() uint64 {
	size := uint64(checkpoint.MaxSize)
	for i := range g.peers {
		if r := g.at(i); r != nil && r.leader.Load() != nil {
			if line := *r.line.Load(); len(line) > 1 {
				size = min(size, line[1].size())
			}
		}
	}
	return size
}

func TestEarlierOfTwoOpenRoundsIsSavedByItself(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	for name, killed := range map[string]bool{"by its leader": false, "by the next": true} {
		t.Run(name, func(t *testing.T) {
			g := newRegistry(t, 3)
			g.keepVotesFromMirror(g.firstOpenRound)
			leader, first, second := g.openTwoRounds()
			other, earlier := (leader+1)%3, (*g.at(leader).line.Load())[1].size()
			g.keepVotesFromMirror(func() uint64 { return earlier })
			if killed {
				g.killWithNoteUnderWay(leader)
			}
			// A starved leader may have yet to bring the mirror the earlier round's votes. The next one must do without.
			g.intercept.Store(new(func(_ string, req *http.Request) bool { return !killed || req.URL.Path != "/add-votes" }))
			saved := g.save(other, first)
			if size := g.at(other).savedSize(); size != earlier {
				t.Fatalf("size %d is saved, and the mirror has cosigned only %d", size, earlier)
			}
			g.silence()
			g.answerFor.Store(nil)
			g.hold(saved, g.save(other, second), g.save(other, g.fresh()))
		})
	}
}

func TestUpkeepTakesThePlaceOfTwoOpenRounds(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	_, first, second := g.openTwoRounds()
	next, closing := testKey("next log key"), *g.intercept.Load()
	g.intercept.Store(new(func(name string, req *http.Request) bool {
		advance, err := gate.ParseAdvance(peek(req))
		return err != nil || advance.Escrowed == nil || advance.Escrowed.Note.Origin != g.chain.Current().Origin || closing(name, req)
	}))
	g.logKeys.Store(&[]*sig.PrivateKey{logKey, next})
	_, err := upkeep.Run(t.Context(), g.upkeepJob(func(c *trust.Config) { c.LogKey = next.Public() }))
	check(t, err)
	g.hold(g.save(0, first), g.save(0, second))
	if a, b := g.copies(first), g.copies(second); a != 1 || b != 1 {
		t.Errorf("the changes are logged %d and %d times", a, b)
	}
}

func TestTwoOpenRoundsOutlastARestartOfAllReplicas(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	_, first, second := g.openTwoRounds()
	for i := range 3 {
		g.kill(i)
	}
	g.silence()
	for i := range 3 {
		g.start(i)
	}
	g.hold(g.save(0, g.fresh()))
	if a, b := g.copies(first), g.copies(second); a != 1 || b != 1 {
		t.Errorf("the changes are logged %d and %d times", a, b)
	}
}

// Two witnesses go past the earlier round, and so seem to show that it was saved.
func TestWitnessThatVotesAndNeverCosignsStopsNoReads(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	leader, _, _ := g.openTwoRounds()
	saved, tip := g.at(leader).savedSize(), g.at(leader).line.Load().tip().tree
	g.intercept.Store(new(func(name string, req *http.Request) bool {
		if name != "w3" && name != "w4" || !escrowsBeyond(saved, req) {
			return true
		}
		advance, _ := gate.ParseAdvance(peek(req))
		advance.Escrowed = nil
		req.Body = io.NopCloser(bytes.NewReader(advance.Marshal()))
		return advance.Vote != nil
	}))
	g.eventually("the honest witnesses have cosigned both rounds", func() bool {
		s, err := g.at(0).surveyor.surveyCosigners(t.Context(), g.chain.Current().Config.Witnesses.Members...)
		return err == nil && s.cosigned[tip] == 2
	})
	for i := range 3 {
		g.kill(i)
	}
	g.start(0) // alone, so that Raft gives it no round
	g.eventually("it serves", func() bool { return g.at(0).View() != nil })
	if size := g.at(0).View().Tree.N; uint64(size) != saved {
		t.Errorf("it serves size %d, and %d is saved", size, saved)
	}
}

// The mirror gets the later round's entries before the earlier round has a note.
func TestReplicaThatMissedTwoOverlappingRoundsAnswersReadsAlone(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	missed := g.follower()
	g.stop(missed)
	leader, first, second := g.openTwoRounds()
	time.Sleep(200 * time.Millisecond) // the mirror is fed the later round
	g.silence()
	saved := g.save(leader, first)
	g.save(leader, second)
	g.kill((missed + 1) % 3)
	g.kill((missed + 2) % 3)
	g.start(missed)
	g.hold(saved)
}
