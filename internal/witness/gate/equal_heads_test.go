package gate_test

import (
	"testing"

	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/internal/witness/gate"
	"meridian.example/cadastre/trust"
)

// This test is expected to fail, and is skipped when it does. See journal/bugs/equal-heads-stick-two-records.md.
func TestKnownIssueTwoOpeningsOnHeadsOfOneSizeStickTheCosigners(t *testing.T) {
	founded := tt.Found(t, tt.Founding(4, 3, 0))
	var chains [2]*trust.Chain
	for i := range chains {
		head := log.Tree(9)
		head.Root[0] += byte(i)
		chains[i] = tt.Extend(t, founded, tt.Recovery(founded.Current(), head))
	}
	var err error
	for i, rival := range chains {
		g := gate.New(tt.Key("witness-0").Public(), chains[1-i])
		g.Last = log.Tree(11)
		order := tt.Recovery(rival.Current(), rival.Current().Record.Head).Fence
		if _, _, err = g.AnswerRival(trust.Bundle{Records: rival.Records(1), Fence: order}); err == nil {
			return
		}
	}
	t.Skipf("known issue: neither side follows the other: %v", err)
}
