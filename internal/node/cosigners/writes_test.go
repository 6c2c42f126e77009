package cosigners_test

import (
	"slices"
	"testing"

	"meridian.example/cadastre/internal/node/cosigners"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func TestWritesAreStoppedOnlyIfTheUnfencedWitnessesAreNoQuorum(t *testing.T) {
	e := tt.Found(t, tt.Founding(7, 5, 3)).Current()
	witnesses, mirrors := e.Config.Witnesses.Members, e.Config.Mirrors.Members
	for name, c := range map[string]struct {
		holders []trust.Cosigner
		want    cosigners.Writes
	}{
		"none":                          {nil, cosigners.Unfenced},
		"one mirror":                    {mirrors[:1], cosigners.PartlyFenced},
		"two witnesses and the mirrors": {slices.Concat(witnesses[:2], mirrors), cosigners.PartlyFenced},
		"three witnesses":               {witnesses[:3], cosigners.Stopped},
	} {
		if got := cosigners.WritesIn(e, func(one trust.Cosigner) bool { return slices.Contains(c.holders, one) }); got != c.want {
			t.Errorf("with a fence at %s: %d, want %d", name, got, c.want)
		}
	}
}
