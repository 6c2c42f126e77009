package cosign_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	wt "meridian.example/cadastre/internal/node/witness/witnesstest"
	"meridian.example/cadastre/internal/testenv"
	tt "meridian.example/cadastre/internal/trusttest"
)

func TestStatusSaysWhyTheWitnessesWereNotAsked(t *testing.T) {
	w := newEscrowWorld(t)
	w.mirrorsDown.Store(true)
	c := collector(t, w.chain, cosign.Options{Push: w.push, Term: 1, LogKey: tt.Key("log-1"), CopyFirst: func(checkpoint.Tree) bool { return true }})
	if _, err := c.Begin(tt.Sign(w.epoch, log.Tree(20))); err != nil {
		t.Fatal(err)
	}
	for _, s := range c.Signers() {
		if strings.Contains(s.Error, "not been asked") == s.Mirror {
			t.Errorf("the note on %s is %q", s.Name, s.Error)
		}
	}
}

func TestWitnessesThatAreWellCountThoughTheRoundCannotAskThem(t *testing.T) {
	testenv.Slow(t)
	w := newEscrowWorld(t)
	w.mirrorsDown.Store(true)
	c := collector(t, w.chain, cosign.Options{Push: w.push, Term: 1, LogKey: tt.Key("log-1"), CopyFirst: func(checkpoint.Tree) bool { return true }})
	if _, err := c.Begin(tt.Sign(w.epoch, log.Tree(20))); err != nil {
		t.Fatal(err)
	}
	awaitSigning := func(want int) {
		t.Helper()
		for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(10 * time.Millisecond) {
			if len(slices.DeleteFunc(c.Signers(), func(s cosign.Signer) bool { return s.Mirror || !s.Signing })) == want {
				return
			}
			if time.Now().After(deadline) {
				t.Fatalf("want %d witnesses signing: %+v", want, c.Signers())
			}
		}
	}
	awaitSigning(len(w.nodes))
	w.nodes[0].Stop()
	awaitSigning(len(w.nodes) - 1)
}

func TestAHealthCheckHidesNoFailureThatItCannotSee(t *testing.T) {
	testenv.Slow(t)
	w := newEscrowWorld(t)
	w.mirrorsDown.Store(true)
	w.onAdvance.Store(new(func(witness int, _ gate.AdvanceRequest) bool { return witness > 1 }))
	c := collector(t, w.chain, cosign.Options{Push: w.push, Term: 1, LogKey: tt.Key("log-1"), CopyFirst: func(tree checkpoint.Tree) bool { return tree.Size > 20 }})
	await := func(witness int, signing bool) {
		t.Helper()
		for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(10 * time.Millisecond) {
			if s := c.Signers()[witness]; s.Signing == signing && (signing || s.Error != "") {
				return
			} else if time.Now().After(deadline) {
				t.Fatalf("it is shown as %+v", s)
			}
		}
	}
	w.nodes[1].Stop()
	for _, size := range []uint64{20, 30} {
		if _, err := c.Begin(tt.Sign(w.epoch, log.Tree(size))); err != nil {
			t.Fatal(err)
		}
		await(0, false)
		await(1, false)
		await(2, true)
	}
	w.nodes[2].Stop()
	await(2, false) // so the checks have begun
	w.nodes[3].Stop()
	await(3, false)
	wt.Start(w.nodes[1])
	await(1, true)
	if s := c.Signers()[0]; s.Signing {
		t.Errorf("a witness that fails every round is shown as %+v", s)
	}
}
