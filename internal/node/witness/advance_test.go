package witness_test

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/node/witness/gate"
	wt "meridian.example/cadastre/internal/node/witness/witnesstest"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func escrowing(t *testing.T) *trust.Chain {
	founding := tt.Founding(7, 5, 3)
	founding.V2 = true
	return tt.Found(t, founding)
}

func proofsTo(l tt.Log, size uint64) (proofs []gate.Proof) {
	for _, from := range []uint64{10, 20, 30, size - 1} {
		proofs = append(proofs, gate.Proof{From: from, Hashes: l.Proof(from, size)})
	}
	return proofs
}

func voteFor(e *trust.Epoch, w trust.Cosigner, term uint64, l tt.Log, size uint64) gate.AdvanceRequest {
	note := tt.Sign(e, l.Tree(size))
	return gate.AdvanceRequest{
		Vote: &gate.Step{Note: note, Proofs: proofsTo(l, size)},
		Term: gate.NewVoteTerm(term, note.Checkpoint, w.Key, tt.Key("log-1")),
	}
}

func escrowed(e *trust.Epoch, l tt.Log, size uint64) gate.AdvanceRequest {
	return gate.AdvanceRequest{Escrowed: &gate.Step{Note: tt.Escrow(e, l.Tree(size)), Proofs: proofsTo(l, size)}}
}

func advance(t *testing.T, n *wt.Node, req gate.AdvanceRequest) gate.Progress {
	t.Helper()
	p, err := client.Advance(t.Context(), n.Cosigner, n.Chain.Current(), req)
	must(t, err)
	return p
}

// voting starts 7 witnesses of an epoch that escrows, which have cosigned size 10.
func voting(t *testing.T) (*trust.Epoch, []*wt.Node) {
	chain, nodes := wt.New(t, escrowing(t))
	wt.Start(nodes...)
	wt.Wait(nodes...)
	for _, n := range nodes {
		advance(t, n, escrowed(chain.Current(), log, 10))
	}
	return chain.Current(), nodes
}

// restartAfter stops n, lets damage change its directory, and starts it.
func restartAfter(n *wt.Node, damage func()) {
	n.Stop()
	damage()
	wt.Start(n)
	wt.Wait(n)
}

func TestVoteTermAndEscrowedNoteOutliveARestart(t *testing.T) {
	e, nodes := voting(t)
	n := nodes[0]
	advance(t, n, voteFor(e, n.Cosigner, 7, fork, 20))
	restartAfter(n, func() {})
	if _, err := client.Advance(t.Context(), n.Cosigner, e, voteFor(e, n.Cosigner, 6, fork, 30)); gate.StatusOf(err) != http.StatusPreconditionFailed {
		t.Errorf("an earlier leader got: %v", err)
	}
	if p := advance(t, n, voteFor(e, n.Cosigner, 8, log, 30)); p.Vote != nil || p.Voted != fork.Tree(20) {
		t.Errorf("it forgot its vote: %+v", p)
	}
	a, err := client.Fence(t.Context(), n.Cosigner, n.Chain, tt.Approve(e.Fence("test")))
	if err != nil || a.Tree != log.Tree(10) || a.Escrow == nil {
		t.Errorf("%v: %+v", err, a)
	}
}

func TestStatusShowsALostRoundThatNoLiarCanInvent(t *testing.T) {
	e, nodes := voting(t)
	n := nodes[0]
	advance(t, n, voteFor(e, n.Cosigner, 1, fork, 20))
	status, err := client.Status(t.Context(), n.Cosigner, n.Chain)
	must(t, err)
	tip, err := status.Tip(e)
	must(t, err)
	last, err := status.Last(e)
	must(t, err)
	if tip != fork.Tree(20) || last != log.Tree(10) || e.EscrowOf(last, status.Escrow) == nil || status.Lines < trust.LinesV2 {
		t.Fatalf("%+v", status)
	}
	status.Voted.Tree = fork.Tree(30)
	if _, err := status.Tip(e); err == nil {
		t.Error("a status invented a round")
	}
	if _, err := (gate.AdvanceReply{Voted: status.Voted}).Verify(e, n.Cosigner, escrowed(e, log, 10)); err == nil {
		t.Error("a reply invented a round")
	}
}

func TestPowerCutThatLosesTheHistoryLosesNoAnswer(t *testing.T) {
	e, nodes := voting(t)
	n := nodes[0]
	advance(t, n, escrowed(e, log, 20))
	restartAfter(n, func() {
		for _, name := range []string{"latest", "minutes", "ten-minutes", "hours"} {
			must(t, os.Truncate(filepath.Join(n.Dir, name), 0))
		}
	})
	if latest := n.Witness.Store().Latest(); latest == nil || latest.Tree != log.Tree(20) {
		t.Errorf("its latest is %v", latest)
	}
	a, err := client.Fence(t.Context(), n.Cosigner, n.Chain, tt.Approve(e.Fence("test")))
	if err != nil || a.Tree != log.Tree(20) || a.Escrow == nil {
		t.Errorf("%v: %+v", err, a)
	}
}

func TestLostStandingLeavesTheHistorysLastAndNoVoteBelowIt(t *testing.T) {
	e, nodes := voting(t)
	n := nodes[0]
	advance(t, n, escrowed(e, log, 20))
	restartAfter(n, func() {
		for _, name := range []string{"standing-0", "standing-1"} {
			must(t, os.WriteFile(filepath.Join(n.Dir, name), []byte("junk"), 0o644))
		}
	})
	if p := advance(t, n, voteFor(e, n.Cosigner, 1, fork, 30)); p.Vote != nil || p.Last != log.Tree(20) || p.Escrow != nil {
		t.Errorf("%+v", p)
	}
	advance(t, n, escrowed(e, log, 20))
	restartAfter(n, func() {})
	if g := n.Witness.Store().State(); g.Escrow == nil {
		t.Error("it did not take the note again")
	}
}

func TestTornWriteLeavesTheStandingBefore(t *testing.T) {
	e, nodes := voting(t)
	n := nodes[0]
	advance(t, n, voteFor(e, n.Cosigner, 1, log, 20))
	advance(t, n, voteFor(e, n.Cosigner, 1, log, 30)) // the third write
	restartAfter(n, func() { must(t, os.Truncate(filepath.Join(n.Dir, "standing-1"), 400)) })
	if g := n.Witness.Store().State(); g.Voted != log.Tree(20) || g.Last != log.Tree(10) || g.Escrow == nil {
		t.Errorf("voted %v, last %v", g.Voted, g.Last)
	}
}

func TestOldDiskVotesForNoForkOfWhatTheOthersCosigned(t *testing.T) {
	e, nodes := voting(t)
	n := nodes[0]
	rollBack := backUp(t, n)
	for _, n := range nodes {
		advance(t, n, escrowed(e, log, 20))
	}
	rollBack()
	if p := advance(t, n, voteFor(e, n.Cosigner, 1, fork, 30)); p.Vote != nil || p.Cosignature != nil {
		t.Errorf("%+v", p)
	}
	if p := advance(t, n, voteFor(e, n.Cosigner, 1, log, 30)); p.Vote == nil {
		t.Errorf("%+v", p)
	}
}

func TestTwoEscrowedRootsForOneSizeAreKept(t *testing.T) {
	e, nodes := voting(t)
	advance(t, nodes[0], escrowed(e, log, 20))
	advance(t, nodes[0], escrowed(e, fork, 20))
	_, err := os.Stat(filepath.Join(nodes[0].Dir, "forks", witness.OriginHash(e.Origin)))
	must(t, err)
}

// It is not parallel, since it counts the process's calls of fsync.
func TestACallWaitsForTheDiskOnceAndQuickRoundsAreThinned(t *testing.T) {
	chain := escrowing(t)
	e := chain.Current()
	w := e.Config.Witnesses.Members[0]
	store, err := witness.Open(t.TempDir(), tt.Key(w.Name), chain, nil)
	must(t, err)
	defer store.Close()
	witness.OpenGate(store)
	must(t, store.CheckDisk())
	call := func(req gate.AdvanceRequest, now time.Time, want uint64) {
		t.Helper()
		before := durable.Syncs()
		reply, err := store.Advance(req, now)
		if got := durable.Syncs() - before; err != nil || reply.Refused != "" || got != want {
			t.Fatalf("%d syncs, want %d: %v %s", got, want, err, reply.Refused)
		}
	}
	// Ten rounds a second, across the start of an hour, each under a new term.
	for size := uint64(1); size < 40; size++ {
		now := time.Unix(3598, 0).Add(time.Duration(size) * 100 * time.Millisecond)
		call(voteFor(e, w, size, log, size), now, 1)
		call(escrowed(e, log, size), now, 1)
		call(escrowed(e, log, size), now, 0)
	}
	notes, err := store.Retained(0, checkpoint.MaxSize, 1, 100)
	if err != nil || len(notes) != 6 { // the last of four seconds, and the first of two hours
		t.Errorf("%d checkpoints are retained: %v", len(notes), err)
	}
}

func TestReplyWithTheHeldNoteGivesOnlyItsTree(t *testing.T) {
	e, nodes := voting(t)
	for size, held := range map[uint64]bool{10: true, 9: false} {
		req := voteFor(e, nodes[0].Cosigner, 1, log, 20)
		req.Held = tt.Escrow(e, log.Tree(size))
		p := advance(t, nodes[0], req)
		if p.Vote == nil || p.Last != log.Tree(10) || (p.Cosignature == nil) != held || (p.Escrow == nil) != held {
			t.Errorf("thought to hold size %d, it gave %+v", size, p)
		}
	}
}

func TestRequestIsEncodedAsPackageJSONWould(t *testing.T) {
	e := escrowing(t).Current()
	vote, escrow := voteFor(e, e.Config.Witnesses.Members[0], 1, log, 40), escrowed(e, log, 35)
	for range 2 {
		for _, req := range []gate.AdvanceRequest{{}, vote, escrow, {Vote: vote.Vote}, {Escrowed: escrow.Escrowed, Vote: vote.Vote, Term: vote.Term, Held: vote.Vote.Note}} {
			want, err := json.Marshal(req)
			must(t, err)
			if got := req.Marshal(); string(got) != string(want) {
				t.Errorf("got %s, want %s", got, want)
			}
		}
		vote.Vote.Freeze()
		escrow.Escrowed.Freeze()
	}
}
