package gate_test

import (
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness/gate"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func TestAGateLeavesItsOpeningForAHeadOfOneSizeOnlyIfTheTrusteesGiveItsOwnUp(t *testing.T) {
	founded := tt.Found(t, tt.Founding(4, 3, 0))
	own, other := log.Tree(9), log.Tree(9)
	other.Root[0]++
	rival := tt.Extend(t, founded, tt.Recovery(founded.Current(), other))
	for name, c := range map[string]struct {
		abandoned []checkpoint.Tree
		last      uint64
		moves     bool
	}{
		"nothing is given up":        {nil, 11, false},
		"another branch is given up": {[]checkpoint.Tree{log.Tree(8)}, 11, false},
		"its head is given up":       {[]checkpoint.Tree{own}, 11, true},
		"it cosigned a change too":   {[]checkpoint.Tree{own}, 12, false},
	} {
		g := gate.New(tt.Key("witness-0").Public(), tt.Extend(t, founded, tt.Recovery(founded.Current(), own)))
		g.Last = log.Tree(c.last)
		next := tt.Recovery(rival.Current(), other)
		next.Abandoned = c.abandoned
		if _, _, err := g.AnswerRival(trust.Bundle{Records: rival.Records(1), Fence: next.Fence}); (err == nil) != (c.last == 11) {
			t.Errorf("%s: to the fence it says %v", name, err)
		}
		if moved, err := g.Learn(trust.Bundle{Records: tt.Extend(t, rival, next).Records(1)}); moved != c.moves {
			t.Errorf("%s: moved is %v: %v", name, moved, err)
		}
	}
}
