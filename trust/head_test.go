package trust_test

import (
	"slices"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func TestUpkeepIsCheckedAgainstTheLog(t *testing.T) {
	founded, answered := standard(t), log.Tree(40)
	after := func(head checkpoint.Tree) *trust.Chain {
		r := tt.Recovery(founded.Current(), answered)
		r.Kind, r.Head, r.Pool, r.StateRoot = trust.Upkeep, head, entry.Setup{}, trust.Hash{}
		return tt.Extend(t, founded, r)
	}
	rootsOf := func(l tt.Log) func(uint64) (checkpoint.Hash, bool) {
		return func(size uint64) (checkpoint.Hash, bool) { return l.Tree(size).Root, true }
	}
	if bad := after(log.Tree(50)).CheckUpkeeps(rootsOf(log)); bad != nil {
		t.Errorf("a true extension: %v", bad)
	}
	fork := tt.NewLog(100, 30)
	rewritten := after(fork.Tree(50))
	if bad := rewritten.CheckUpkeeps(rootsOf(fork)); bad == nil || bad.Epoch != 2 || !slices.Equal(bad.Branches, []checkpoint.Tree{answered}) {
		t.Errorf("a longer fork: %+v", bad)
	}
	if bad := rewritten.CheckUpkeeps(func(uint64) (checkpoint.Hash, bool) { return checkpoint.Hash{}, false }); bad != nil {
		t.Errorf("hashes that were lost: %v", bad)
	}
	recovery := tt.Recovery(rewritten.Current(), fork.Tree(60))
	recovery.Pool, recovery.Abandoned = founded.Registrars(), []checkpoint.Tree{answered}
	if bad := tt.Extend(t, rewritten, recovery).CheckUpkeeps(rootsOf(fork)); bad != nil {
		t.Errorf("a branch that a later record gave up: %v", bad)
	}
}

func TestMirrorsDoNotCountAsWitnesses(t *testing.T) {
	e := standard(t).Current()
	for _, c := range []struct {
		witnesses, mirrors int
		witnessed, full    bool
	}{{24, 3, false, false}, {40, 1, true, false}, {25, 2, true, true}} {
		tally, err := e.Tally(cosigned(e, 9, c.witnesses, c.mirrors))
		if err != nil || tally.Witnessed != c.witnessed || tally.Full != c.full {
			t.Errorf("%+v: %+v, %v", c, tally, err)
		}
	}
}

func TestBadRecordCostsNoneOfTheGoodOnes(t *testing.T) {
	founded := standard(t)
	second := tt.Extend(t, founded, tt.Recovery(founded.Current(), log.Tree(10)))
	third := tt.Extend(t, second, tt.Recovery(second.Current(), log.Tree(20)))
	files, unsigned := third.Files(), tt.Recovery(second.Current(), log.Tree(30)).Marshal()
	for name, c := range map[string]struct {
		files [][]byte
		epoch uint64
		sound bool
	}{
		"all good":           {files, 3, true},
		"a garbled founding": {[][]byte{[]byte("?"), files[1], files[2]}, 3, false},
		"a garbled second":   {[][]byte{files[0], []byte("?"), files[2]}, 1, false},
		"an unsigned third":  {[][]byte{files[0], files[1], unsigned}, 2, false},
	} {
		chain, leftOut := founded.SalvageFiles(c.files)
		if chain.Current().Number != c.epoch || (leftOut == nil) != c.sound {
			t.Errorf("%s: epoch %d, %v", name, chain.Current().Number, leftOut)
		}
	}
}

func TestOnlyALostFloorNeedsNoProof(t *testing.T) {
	founded := standard(t)
	e := tt.Extend(t, founded, tt.Recovery(founded.Current(), log.Tree(20))).Current()
	around := []trust.Hole{{First: 16, End: 32}}
	for name, c := range map[string]struct {
		lost     []trust.Hole
		vouching int
		want     bool
	}{
		"a hole around its end": {around, e.Config.Witnesses.Credible(), true},
		"only liars' word":      {around, e.Config.Witnesses.Credible() - 1, false},
		"no hole":               {nil, 25, false},
		"holes beside its end":  {[]trust.Hole{{First: 16, End: 20}, {First: 20, End: 24}}, 25, false},
	} {
		r := tt.Recovery(e, log.Tree(50))
		r.Lost, r.Escrow = c.lost, nil
		for i := c.vouching; i < len(r.Answers); i++ {
			r.Answers[i].Tree = e.Record.Head
		}
		if _, err := e.CheckHead(r, nil); (err == nil) != c.want {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// A cut may leave out every answer, so only notes show what its head extends.
func TestANoteShowsALostFloorOnlyIfAnHonestCosignerIsOnIt(t *testing.T) {
	floor, head := log.Tree(20), log.Tree(50)
	for name, c := range map[string]struct {
		trust.Testimony
		want bool
	}{
		"no note":                     {trust.Testimony{MirrorQuorum: 2}, false},
		"two mirrors":                 {trust.Testimony{MirrorQuorum: 2, Escrowed: head}, true},
		"one mirror":                  {trust.Testimony{MirrorQuorum: 1, Escrowed: head}, false},
		"witnesses":                   {trust.Testimony{Cosigned: head}, true},
		"witnesses, outside the head": {trust.Testimony{Cosigned: log.Tree(60)}, false},
	} {
		c.Floor, c.FloorLost, c.Credible = floor, true, 10
		if _, err := c.Weigh(head, nil, nil); (err == nil) != c.want {
			t.Errorf("%s: %v", name, err)
		}
	}
}
