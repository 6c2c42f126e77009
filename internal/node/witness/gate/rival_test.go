package gate_test

import (
	"net/http"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/node/witness/gate"
	tt "meridian.example/cadastre/internal/trusttest"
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

func TestAGateLeavesAnOpeningThatAQuorumOfItsWitnessesCannotHaveCosigned(t *testing.T) {
	founded := tt.Found(t, tt.Founding(4, 3, 0))
	for name, c := range map[string]struct {
		heads     []uint64 // of the records after the rival, which a quorum answers with
		oneIdle   bool     // but one of them has cosigned nothing
		strangers bool     // one of them is no witness under the gate's record
		last      uint64
		moves     bool
	}{
		"a quorum cosigned under the rival": {heads: []uint64{20}, last: 12, moves: true},
		"a quorum cosigned an epoch later":  {heads: []uint64{9, 20}, last: 12, moves: true},
		"nobody cosigned":                   {heads: []uint64{9, 9}, last: 12},
		"one too few cosigned":              {heads: []uint64{20}, oneIdle: true, last: 12},
		"the quorum is of other witnesses":  {heads: []uint64{20}, strangers: true, last: 12},
		"the gate cosigned a change":        {heads: []uint64{20}, last: 13},
	} {
		own := tt.Recovery(founded.Current(), log.Tree(10))
		if c.strangers {
			own.Config.Witnesses.Members = slices.Clone(own.Config.Witnesses.Members)
			own.Config.Witnesses.Members[1].Key = tt.Key("another").Public()
		}
		g := gate.New(tt.Key("witness-3").Public(), tt.Extend(t, founded, own))
		g.Last = log.Tree(c.last)
		line := tt.Extend(t, founded, tt.Recovery(founded.Current(), log.Tree(9)))
		for _, head := range c.heads {
			next := tt.Recovery(line.Current(), log.Tree(head))
			if c.oneIdle {
				next.Answers[0] = tt.Recovery(line.Current(), log.Tree(9)).Answers[0]
			}
			line = tt.Extend(t, line, next)
		}
		if moved, err := g.Learn(trust.Bundle{Records: line.Records(1)}); moved != c.moves {
			t.Errorf("%s: moved is %v: %v", name, moved, err)
		}
	}
}
