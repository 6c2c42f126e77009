package trust_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

var voted, rival = tt.NewLog(40, 40), tt.NewLog(40, 5)

func escrowing(t *testing.T, witnesses, quorum int) *trust.Chain {
	founding := tt.Founding(witnesses, quorum, 3)
	founding.V2 = true
	return tt.Found(t, founding)
}

func TestVotesAreCountedOncePerWitnessAndOnlyForTheirTree(t *testing.T) {
	e := escrowing(t, 7, 5).Current()
	w, m, now := e.Config.Witnesses.Members, e.Config.Mirrors.Members, time.Now()
	bare := tt.Sign(e, voted.Tree(10))
	four := tt.Vote(bare, w[:4]...)
	twice := &checkpoint.Signed{Checkpoint: bare.Checkpoint, Signatures: slices.Concat(four.Signatures, four.Signatures[1:])}
	for name, c := range map[string]struct {
		note *checkpoint.Signed
		want error
	}{
		"a quorum":                  {tt.Vote(four, w[4]), nil},
		"a stock cosignature":       {tt.Cosign(four, now, w[4]), nil},
		"an escrowed note":          {tt.Escrow(e, bare.Tree), nil},
		"one short":                 {four, trust.ErrNotVoted},
		"each line twice":           {twice, trust.ErrNotVoted},
		"a vote and a cosignature":  {tt.Cosign(four, now, w[0]), trust.ErrNotVoted},
		"a mirror's word":           {tt.Cosign(tt.Vote(four, m[0]), now, m[0]), trust.ErrNotVoted},
		"a vote for another branch": {four.With(tt.Vote(tt.Sign(e, rival.Tree(10)), w[4]).Signatures[1]), trust.ErrNotVoted},
		"no signature of the log":   {&checkpoint.Signed{Checkpoint: bare.Checkpoint, Signatures: tt.Vote(bare, w...).Signatures[1:]}, trust.ErrLogSignature},
	} {
		if err := e.CheckVotes(c.note); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestVotesSaveNothing(t *testing.T) {
	e := escrowing(t, 7, 5).Current()
	note := tt.Vote(tt.Escrow(e, voted.Tree(10)), e.Config.Witnesses.Members...)
	if _, err := e.Verify(note); !errors.Is(err, trust.ErrNotCosigned) {
		t.Fatalf("an escrowed note with every vote: %v", err)
	}
}

// A reply may have 32 KiB, and a status and a fence's answer each carry this note.
func TestEscrowedNoteDoesNotGrowWithTheWitnesses(t *testing.T) {
	e := escrowing(t, 1000, 625).Current()
	full := tt.Cosign(tt.Sign(e, voted.Tree(10)), time.Now(), e.Config.Cosigners()...)
	note, err := e.CheckEscrow(full)
	if err != nil || len(note.Bytes()) > 600 {
		t.Fatalf("%v: %s", err, note.Bytes())
	}
}

func TestVersionTwoIsForGood(t *testing.T) {
	chain := tt.Found(t, tt.Founding(7, 5, 3))
	change := tt.Recovery(chain.Current(), voted.Tree(10))
	change.V2 = true
	if chain = tt.Extend(t, chain, change); chain.Epoch(1).Escrows() || !chain.Current().Escrows() {
		t.Fatal("the kinds are wrong")
	}
	noMirrors := tt.Recovery(chain.Current(), voted.Tree(20))
	noMirrors.Config.Mirrors = trust.Group{}
	if chain = tt.Extend(t, chain, noMirrors); chain.Current().Escrows() {
		t.Fatal("an epoch with no mirrors escrows")
	}
	back := tt.Recovery(chain.Current(), voted.Tree(30))
	back.V2, back.Config.Mirrors = false, change.Config.Mirrors
	if _, err := chain.Extend(tt.Approve(back)); err == nil || !strings.Contains(err.Error(), "version") {
		t.Fatalf("mirrors came back under version 1: %v", err)
	}
	again, err := trust.Parse(chain.Marshal())
	if err != nil || !bytes.Equal(again.Marshal(), chain.Marshal()) {
		t.Fatal(err)
	}
	if b, err := chain.UpTo(1).ParseBundle(trust.Bundle{Records: chain.Records(1)}.Marshal()); err != nil || len(b.Records) != 2 {
		t.Fatal(err)
	}
}

func TestClientsWantAnEscrowedHeadThatNoAnswerIsBeyond(t *testing.T) {
	chain := escrowing(t, 7, 5)
	e := chain.Current()
	shorten := func(r *trust.Record) { r.Head, r.Escrow = voted.Tree(10), tt.Escrow(e, voted.Tree(10)) }
	for name, c := range map[string]struct {
		change func(*trust.Record)
		want   string
	}{
		"as it is":        {func(*trust.Record) {}, ""},
		"no note":         {func(r *trust.Record) { r.Escrow = nil }, "no quorum of mirrors"},
		"another's note":  {func(r *trust.Record) { r.Escrow = tt.Escrow(e, rival.Tree(20)) }, "not its head"},
		"one mirror":      {func(r *trust.Record) { r.Escrow.Signatures = r.Escrow.Signatures[:2] }, "not its head"},
		"a shorter head":  {shorten, "within its head"},
		"behind a hole":   {func(r *trust.Record) { shorten(r); r.Lost = []trust.Hole{{First: 1, End: 2}} }, "within its head"},
		"said unsaved":    {func(r *trust.Record) { shorten(r); r.Unsaved = []checkpoint.Tree{voted.Tree(20)} }, "within its head"},
		"another's cut":   {func(r *trust.Record) { shorten(r); r.Abandoned = []checkpoint.Tree{rival.Tree(20)} }, "within its head"},
		"an open cut":     {func(r *trust.Record) { shorten(r); r.Escrow, r.Abandoned = nil, []checkpoint.Tree{voted.Tree(20)} }, ""},
		"it never opened": {func(r *trust.Record) { *r = *tt.Recovery(e, e.Record.Head) }, ""},
	} {
		r := tt.Recovery(e, voted.Tree(20))
		c.change(r)
		_, err := chain.Extend(tt.Approve(r))
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q", name, err, c.want)
		}
	}
}

// Two lying mirrors can escrow anything, so a larger size alone must not satisfy a trustee.
func TestTrusteesRefuseAnEscrowedHeadOnAnotherBranch(t *testing.T) {
	e := escrowing(t, 7, 5).Current()
	r := tt.Recovery(e, voted.Tree(20))
	r.Head, r.Escrow = rival.Tree(30), tt.Escrow(e, rival.Tree(30))
	r.Proofs = []trust.Prefix{{Tree: voted.Tree(20), Proof: rival.Proof(20, 30)}}
	if _, err := e.CheckHead(r, r.Proofs); err == nil {
		t.Fatal("it passed")
	}
}

func TestAnAnswerCountsWithoutItsEscrowedNote(t *testing.T) {
	e := escrowing(t, 7, 5).Current()
	r := tt.Recovery(e, voted.Tree(20))
	a := r.Answers[0]
	a.Escrow = r.Escrow
	whole, err := trust.ParseAnswer(a.Marshal())
	if err != nil || e.EscrowOf(whole.Tree, whole.Escrow) == nil {
		t.Fatalf("the note did not travel: %v", err)
	}
	garbled, err := trust.ParseAnswer(bytes.Replace(a.Marshal(), []byte("#escrow "), []byte("#escrow !"), 1))
	if err != nil || garbled.Escrow != nil || e.CheckAnswer(r.Fence, garbled) != nil {
		t.Fatalf("%v: %+v", err, garbled)
	}
}

func TestAnswersOnAnotherBranchCannotBeCalledUnsavedInAnEpochThatEscrows(t *testing.T) {
	e := escrowing(t, 7, 5).Current()
	r := tt.Recovery(e, voted.Tree(20))
	r.Head, r.Escrow, r.Unsaved = rival.Tree(25), tt.Escrow(e, rival.Tree(25)), []checkpoint.Tree{voted.Tree(20)}
	if _, err := e.CheckDraft(r); err == nil {
		t.Error("a trustee would sign a head that lacks every answer, with no cut")
	}
	if _, err := e.CheckHead(r, nil); err == nil {
		t.Error("a certificate could have that head")
	}
}
