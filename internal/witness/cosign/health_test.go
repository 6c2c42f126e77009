package cosign_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/internal/witness/cosign"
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
