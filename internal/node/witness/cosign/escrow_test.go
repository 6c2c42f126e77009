package cosign_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	wt "meridian.example/cadastre/internal/node/witness/witnesstest"
	"meridian.example/cadastre/internal/testenv"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// lostLog has the first 10 entries of log, and then a round that the replicas lose.
var lostLog = tt.NewLog(100, 10)

// An escrowWorld is an epoch that escrows: 7 real witnesses with a quorum of 5, and 3 stand-ins for mirrors.
type escrowWorld struct {
	t     *testing.T
	chain *trust.Chain
	epoch *trust.Epoch
	nodes []*wt.Node
	// onAdvance, if set, sees each advance call first, and reports whether to let it through.
	onAdvance   atomic.Pointer[func(witness int, req gate.AdvanceRequest) bool]
	mirrorsDown atomic.Bool
	pushes      atomic.Int32
}

func newEscrowWorld(t *testing.T) *escrowWorld {
	t.Parallel()
	founding := tt.Founding(7, 5, 3)
	founding.V2 = true
	w := &escrowWorld{t: t}
	w.chain, w.nodes = wt.New(t, tt.Found(t, founding))
	w.epoch = w.chain.Current()
	for i, n := range w.nodes {
		n.Wrap = func(honest *witness.Witness) http.Handler { return w.intercepting(i, honest.Handler()) }
	}
	wt.Start(w.nodes...)
	wt.Wait(w.nodes...)
	return w
}

func (w *escrowWorld) intercepting(witness int, honest http.Handler) http.Handler {
	return http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		if req, err := gate.ParseAdvance(body); err == nil {
			if f := w.onAdvance.Load(); f != nil && !(*f)(witness, req) {
				panic(http.ErrAbortHandler)
			}
		}
		honest.ServeHTTP(rw, r)
	})
}

// push is a mirror that cosigns only on a quorum of votes.
func (w *escrowWorld) push(ctx context.Context, m trust.Cosigner, _ gate.Term, r *cosign.Round) ([]byte, error) {
	if w.mirrorsDown.Load() {
		return nil, errors.New("down")
	}
	w.pushes.Add(1)
	if err := w.checkVotes(ctx, r); err != nil {
		return nil, err
	}
	return checkpoint.NewSigner(m.Name, tt.Key(m.Name)).Cosign(r.Signed.Checkpoint, time.Now()).Line(), nil
}

func (w *escrowWorld) checkVotes(ctx context.Context, r *cosign.Round) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second) // as a pusher does
	defer cancel()
	body, err := r.Votes(ctx)
	if err != nil {
		return err
	}
	votes, err := checkpoint.Parse(body)
	if err != nil || votes.Tree != r.Signed.Tree {
		return errors.Join(err, errors.New("the votes are not for the round"))
	}
	return w.epoch.CheckVotes(votes)
}

// leader starts the collector of a leader whose newest fully cosigned note, if any, is saved.
func (w *escrowWorld) leader(term uint64, saved *checkpoint.Signed) *cosign.Collector {
	return collector(w.t, w.chain, cosign.Options{Push: w.push, Term: term, LogKey: tt.Key("log-1"), Saved: saved})
}

// save has a leader of its own save a tree, and returns once every witness that is up has been tried.
func (w *escrowWorld) save(term uint64, saved *checkpoint.Signed, tree checkpoint.Tree) *checkpoint.Signed {
	w.t.Helper()
	c := w.leader(term, saved)
	defer c.Close()
	ctx, cancel := context.WithTimeout(w.t.Context(), time.Minute)
	defer cancel()
	note, err := c.Collect(ctx, tt.Sign(w.epoch, tree))
	if err == nil {
		_, err = w.chain.Verify(note)
	}
	if err != nil {
		w.t.Fatalf("%v\n%+v", err, c.Signers())
	}
	c.AwaitTries(ctx)
	return note
}

// stall tries every cosigner on a tree, and returns why it is not saved, and the witnesses that are ahead.
func (w *escrowWorld) stall(c *cosign.Collector, tree checkpoint.Tree) (why string, ahead []trust.Cosigner) {
	w.t.Helper()
	ended, end := context.WithCancel(w.t.Context())
	end()
	_, _ = c.Collect(ended, tt.Sign(w.epoch, tree)) // it only begins the round
	ahead = c.AwaitTries(w.t.Context())
	note, err := c.Collect(ended, tt.Sign(w.epoch, tree))
	if note != nil || !errors.Is(err, cosign.ErrNoQuorum) {
		w.t.Fatalf("size %d is saved: %v", tree.Size, err)
	}
	return err.Error(), ahead
}

// voteLost delivers a request of term 1 for the lost round of some size.
func (w *escrowWorld) voteLost(n *wt.Node, size uint64) error {
	signed := tt.Sign(w.epoch, lostLog.Tree(size))
	proof, _ := lostLog.Prove(10, size)
	_, err := n.Witness.Store().Advance(gate.AdvanceRequest{
		Vote: &gate.Step{Note: signed, Proofs: []gate.Proof{{From: 10, Hashes: proof}}},
		Term: gate.NewVoteTerm(1, signed.Checkpoint, n.Key, tt.Key("log-1")),
	}, time.Now())
	return err
}

func (w *escrowWorld) loseRound(size uint64, voters ...*wt.Node) {
	for _, n := range voters {
		if err := w.voteLost(n, size); err != nil {
			w.t.Fatal(err)
		}
	}
}

func TestNewLeadersFirstPassNeedsVotesAndSoFindsALostRound(t *testing.T) {
	w := newEscrowWorld(t)
	saved := w.save(1, nil, log.Tree(10))
	w.loseRound(20, w.nodes[:3]...)
	why, ahead := w.stall(w.leader(2, saved), log.Tree(10))
	if !strings.Contains(why, "the votes of 4 of the 5") || len(ahead) != 3 {
		t.Fatalf("%d are ahead: %s", len(ahead), why)
	}
}

func TestNewLeadersFirstPassShutsOutTheOldLeadersLateRequests(t *testing.T) {
	w := newEscrowWorld(t)
	saved := w.save(2, w.save(1, nil, log.Tree(10)), log.Tree(10))
	for _, n := range w.nodes {
		if err := w.voteLost(n, 20); gate.StatusOf(err) != http.StatusPreconditionFailed {
			t.Fatalf("%s: %v", n.Name, err)
		}
	}
	w.save(2, saved, log.Tree(15))
}

func TestRoundIsSavedAfterAPowerCutInItsLastStep(t *testing.T) {
	w := newEscrowWorld(t)
	saved := w.save(1, nil, log.Tree(10))
	// Three witnesses get the escrowed note, which is enough to make it everybody's floor.
	w.onAdvance.Store(new(func(i int, req gate.AdvanceRequest) bool {
		return i < 3 || req.Escrowed == nil || req.Escrowed.Note.Size < 20
	}))
	old := w.leader(1, saved)
	if why, _ := w.stall(old, log.Tree(20)); !strings.Contains(why, "3 of the 5 witnesses and 2 of the 2 mirrors") {
		t.Fatal(why)
	}
	old.Close()
	for _, n := range w.nodes {
		n.Stop()
	}
	w.onAdvance.Store(nil)
	wt.Start(w.nodes...)
	wt.Wait(w.nodes...)
	// The quorum now needs the votes of four that have not reached their floor.
	w.nodes[0].Stop()
	w.nodes[1].Stop()
	w.save(2, saved, log.Tree(20))
}

func TestSavedNoteBringsUpWitnessesThatMissedItsRound(t *testing.T) {
	w := newEscrowWorld(t)
	first := w.save(1, nil, log.Tree(10))
	w.onAdvance.Store(new(func(i int, _ gate.AdvanceRequest) bool { return i >= 2 }))
	saved := w.save(1, first, log.Tree(20))
	w.onAdvance.Store(new(func(i int, req gate.AdvanceRequest) bool {
		if req.Term.Number == 2 && (req.Escrowed == nil || req.Escrowed.Note.Tree != saved.Tree) {
			t.Errorf("witness %d is asked without the saved note", i)
		}
		return i < 5
	}))
	w.save(2, saved, log.Tree(20))
}

func TestRefreshNeedsTheMirrorsAgain(t *testing.T) {
	w := newEscrowWorld(t)
	c := w.leader(1, nil)
	collect(t, c, w.chain, log.Tree(10))
	c.AwaitTries(t.Context())
	w.mirrorsDown.Store(true)
	if why, _ := w.stall(c, log.Tree(10)); !strings.Contains(why, "5 of the 5 witnesses and 0 of the 2 mirrors") || !c.Failing() {
		t.Fatal(why)
	}
	w.mirrorsDown.Store(false)
	collect(t, c, w.chain, log.Tree(10))
}

func TestEpochOpensWithNoTerm(t *testing.T) {
	w := newEscrowWorld(t)
	w.save(0, nil, log.Tree(10))
	w.save(0, nil, log.Tree(10)) // as when a recovery is run again
}

func TestWitnessThatVotedForALostRoundCosignsAtOnceAndVotesPastIt(t *testing.T) {
	w := newEscrowWorld(t)
	saved := w.save(1, nil, log.Tree(10))
	w.loseRound(20, w.nodes[0])
	saved = w.save(2, saved, log.Tree(15))
	if last := w.nodes[0].Witness.Store().State().Last; last != saved.Tree {
		t.Fatalf("it has cosigned size %d", last.Size)
	}
	// It misses the round that would release it, and is then needed for the next one's votes.
	w.onAdvance.Store(new(func(i int, _ gate.AdvanceRequest) bool { return i != 0 }))
	saved = w.save(2, saved, log.Tree(25))
	w.onAdvance.Store(new(func(i int, _ gate.AdvanceRequest) bool { return i < 5 }))
	w.save(2, saved, log.Tree(30))
}

func TestNewLeaderFinishesAnOpenRoundWithNoCallToLearnASize(t *testing.T) {
	w := newEscrowWorld(t)
	saved := w.save(1, nil, log.Tree(10))
	w.mirrorsDown.Store(true)
	w.onAdvance.Store(new(func(i int, _ gate.AdvanceRequest) bool { return i%2 == 0 }))
	old := w.leader(1, saved)
	w.stall(old, log.Tree(20))
	old.Close()
	// Each witness is at the saved size or at the tip, from which no proof is needed.
	w.onAdvance.Store(new(func(i int, req gate.AdvanceRequest) bool {
		for _, step := range []*gate.Step{req.Escrowed, req.Vote} {
			if step != nil && step.Note.Size == 20 && !slices.ContainsFunc(step.Proofs, func(p gate.Proof) bool { return p.From == 10 }) {
				t.Errorf("witness %d is sent no proof from the saved size", i)
			}
		}
		return true
	}))
	w.mirrorsDown.Store(false)
	w.save(2, saved, log.Tree(20))
}

func TestEscrowedNoteDoesNotWaitForTheWitnessesOwnVote(t *testing.T) {
	w := newEscrowWorld(t)
	voteHeld, release := make(chan struct{}), make(chan struct{})
	defer close(release)
	hold := sync.OnceFunc(func() { close(voteHeld) })
	// The first witness is needed for step 3, and its call of step 1 never returns.
	w.onAdvance.Store(new(func(i int, req gate.AdvanceRequest) bool {
		if i == 0 && req.Escrowed == nil {
			hold()
			<-release
		}
		<-voteHeld
		return i < 5 || req.Escrowed == nil
	}))
	if v := collect(t, w.leader(1, nil), w.chain, log.Tree(10)); !slices.Contains(v.Witnesses, w.nodes[0].Name) {
		t.Fatal(v.Witnesses)
	}
}

func TestMirrorsThatWaitForVotesAreNotBlamed(t *testing.T) {
	testenv.Slow(t)
	w := newEscrowWorld(t)
	w.onAdvance.Store(new(func(i int, _ gate.AdvanceRequest) bool { return i < 4 }))
	c := w.leader(1, nil)
	w.stall(c, log.Tree(10))
	for i, s := range c.Signers() {
		if s.Signing != (i < 4 || s.Mirror) {
			t.Errorf("%+v", s)
		}
	}
	if n := w.pushes.Load(); n != 3 {
		t.Errorf("the entries went to the mirrors %d times before the votes were in", n)
	}
	w.onAdvance.Store(nil)
	collect(t, c, w.chain, log.Tree(10))
}

func TestWitnessesAreSentOnlyTheMirrorsLinesOfASavedNote(t *testing.T) {
	w := newEscrowWorld(t)
	saved := w.save(1, nil, log.Tree(10))
	// A request would otherwise grow with the roster, and a round's traffic with its square.
	w.onAdvance.Store(new(func(_ int, req gate.AdvanceRequest) bool {
		if req.Escrowed != nil && len(req.Escrowed.Note.Signatures) != 3 {
			t.Errorf("the note has %d lines", len(req.Escrowed.Note.Signatures))
		}
		return true
	}))
	w.save(2, w.save(2, saved, log.Tree(10)), log.Tree(20))
}

func TestLostRoundWithNoTermMovesNobodyAfterAPlainElection(t *testing.T) {
	testenv.Slow(t)
	w := newEscrowWorld(t)
	saved := w.save(2, w.save(1, nil, log.Tree(10)), log.Tree(10))
	// A liar passes on the old leader's round, which bears the log's signature.
	liar := collector(t, w.chain, cosign.Options{Prove: lostLog.Prove, Saved: saved, Push: w.push})
	w.stall(liar, lostLog.Tree(20))
	liar.Close()
	for _, n := range w.nodes {
		if g := n.Witness.Store().State(); g.Last.Size != 10 || g.Voted.Size > 10 {
			t.Fatalf("%s has taken the lost round", n.Name)
		}
	}
	w.save(2, saved, log.Tree(15))
}
