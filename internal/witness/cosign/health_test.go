package cosign_test

import (
	"strings"
	"testing"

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
