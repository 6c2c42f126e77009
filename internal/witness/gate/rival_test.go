package gate_test

import (
	"net/http"
	"testing"

	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/internal/witness/gate"
	"meridian.example/cadastre/trust"
)

func TestAGateLeavesItsRecordOnlyIfItsTrusteesSaySoAndItCosignedNoChange(t *testing.T) {
	founded := tt.Found(t, tt.Founding(4, 3, 0))
	for name, c := range map[string]struct {
		spoil func(*trust.Record)
		last  uint64
		moves bool
	}{
		"it cosigned nothing": {nil, 10, true},
		"it cosigned the opening": {func(r *trust.Record) {
			*r = *tt.Recovery(founded.Current(), log.Tree(9))
			r.StateRoot[0]++
		}, 11, true},
		"it cosigned the opening of a shorter head": {func(r *trust.Record) {
			*r = *tt.Recovery(founded.Current(), log.Tree(8))
		}, 10, true},
		"it cosigned a change after a shorter head": {func(r *trust.Record) {
			*r = *tt.Recovery(founded.Current(), log.Tree(8))
		}, 11, false},
		// That checkpoint is the first to save the open round at the end of its head.
		"it cosigned the opening of a longer head": {nil, 12, false},
		"it cosigned a change too":                 {nil, 13, false},
		"its record has other trustees": {func(r *trust.Record) {
			r.Config.Trustees = r.Config.Trustees[2:]
		}, 10, false},
	} {
		own := tt.Recovery(founded.Current(), log.Tree(10))
		if c.spoil != nil {
			c.spoil(own)
		}
		g := gate.New(tt.Key("witness-0").Public(), tt.Extend(t, founded, own))
		g.Last = log.Tree(c.last)
		rival := tt.Extend(t, founded, tt.Recovery(founded.Current(), log.Tree(9)))
		next := tt.Extend(t, rival, tt.Recovery(rival.Current(), log.Tree(9)))
		order := next.Current().Record.Fence

		if _, _, err := g.AnswerRival(trust.Bundle{Fence: order}); gate.StatusOf(err) != http.StatusConflict {
			t.Errorf("%s: an order without its record: %v", name, err)
		}
		answer, _, err := g.AnswerRival(trust.Bundle{Records: rival.Records(1), Fence: order})
		if (err == nil) != c.moves || c.moves && answer.Tree != log.Tree(9) {
			t.Errorf("%s: it answers %v, %v", name, answer.Tree, err)
		}
		for _, b := range []trust.Bundle{{Records: rival.Records(1)}, {Records: rival.Records(1), Fence: order}} {
			if changed, err := g.Learn(b); changed || err == nil {
				t.Errorf("%s: it took the rival itself, and could cosign under both", name)
			}
		}
		if moved, err := g.Learn(trust.Bundle{Records: next.Records(1)}); moved != c.moves || moved && g.Chain.Current().Digest != next.Current().Digest {
			t.Errorf("%s: moved is %v: %v", name, moved, err)
		}
	}
}
