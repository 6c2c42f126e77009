package holds

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func TestACopyIsTheLatestOnlyOnAQuorumsWord(t *testing.T) {
	chain := trusttest.Found(t, trusttest.Founding(4, 3, 1))
	witnesses := chain.Current().Config.Witnesses.Members
	for name, c := range map[string]struct {
		silent        int
		later, latest bool
	}{"one is silent": {1, false, true}, "two are": {2, false, false}, "one keeps a later list": {1, true, false}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			config := Config{Chain: chain, Copy: func() *Copy { return nil }}
			config.Ask = func(_ context.Context, w trust.Cosigner, _ *trust.Chain, _ gate.HoldsRequest) (*gate.HoldList, error) {
				switch {
				case w == witnesses[0] || w == witnesses[c.silent-1]:
					return nil, errors.New("down")
				case c.later && w == witnesses[3]:
					return &gate.HoldList{Edition: gate.Edition{Epoch: 1, Number: 1}}, nil
				}
				return nil, nil
			}
			if IsLatest(ctx, config) != c.latest {
				t.Errorf("%s: want %t", name, c.latest)
			}
		})
	}
}
