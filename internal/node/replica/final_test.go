package replica

import (
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
)

func TestRefusalIsFinalOnlyOnceSavedHistoryHasPassedTheStampsLastIndex(t *testing.T) {
	const seen = 100
	const lastValid = seen + rules.Window
	chain := trusttest.Found(t, trusttest.Founding(4, 3, 1))
	at := func(size uint64) *sealedState { return &sealedState{chain: chain, tree: checkpoint.Tree{Size: size}} }
	for name, c := range map[string]struct {
		line  line
		op    entry.Op
		final bool
	}{
		"its last index is free":             {line{at(lastValid)}, &entry.RecordOp{}, false},
		"its last index is in an open round": {line{at(lastValid), at(lastValid + 9)}, &entry.RecordOp{}, false},
		"its last index is saved":            {line{at(lastValid + 1)}, &entry.RecordOp{}, true},
		"its kind of stamp never runs out":   {line{at(2 * lastValid)}, &entry.AddNumbers{}, false},
	} {
		r := &changeFinder{progress: new(progress)}
		r.line.Store(&c.line)
		d, late := r.tooLate(&entry.Change{Context: chain.Current().Context, Stamp: entry.Stamp{Seen: seen}, Op: c.op})
		if late != c.final || d.Final != c.final || c.final && (d.Outcome != api.Refused || d.Retry) {
			t.Errorf("%s: %+v", name, d)
		}
	}
}

func TestTheAdoptionMakesTheRefusalOfAnOldSetChangeFinal(t *testing.T) {
	const adoption = 100
	founding := trusttest.Founding(4, 3, 1)
	founding.Config.Rules = rules.SetsVersion - 1
	before := trusttest.Found(t, founding)
	upkeep := trusttest.Recovery(before.Current(), trusttest.NewLog(adoption, 0).Tree(adoption))
	trusttest.AdoptSets(upkeep)
	old := &sealedState{chain: before, tree: checkpoint.Tree{Size: adoption}}
	adopted := &sealedState{chain: trusttest.Extend(t, before, upkeep), tree: checkpoint.Tree{Size: adoption + 2}}
	for name, c := range map[string]struct {
		line  line
		field string
		final bool
	}{
		"the adoption is in an open round": {line{old, adopted}, "as-set-edit-00", false},
		"the adoption is saved":            {line{adopted}, "as-set-edit-00", true},
		"it is about no set":               {line{adopted}, "descr", false},
	} {
		r := &changeFinder{progress: new(progress)}
		r.line.Store(&c.line)
		op := &entry.RecordOp{Name: entry.Name{Kind: entry.KindHolding}, Fields: entry.Fields{}.With(c.field, "text")}
		change := &entry.Change{Context: before.Current().Context, Stamp: entry.Stamp{Seen: 9}, Op: op}
		if d, _ := r.tooLate(change); d.Final != c.final {
			t.Errorf("%s: %+v", name, d)
		}
		if first, end := span(adopted.chain, change); first != 9 || end < adoption {
			t.Errorf("%s: a saved copy is sought only from %d to %d", name, first, end)
		}
	}
}
