package replica

import (
	"errors"
	"slices"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

func TestAnUpkeepTakesEffectJustBeforeTheEntryAtItsHead(t *testing.T) {
	founded := trusttest.Found(t, trusttest.Founding(4, 3, 0))
	from := &sealedState{chain: founded, tree: checkpoint.Tree{Size: 2, Root: checkpoint.Hash{1}}, state: state.Empty().OpenEpoch(founded.Current().Effect())}
	record := trusttest.Recovery(founded.Current(), from.tree)
	record.Kind, record.Pool, record.StateRoot = trust.Upkeep, entry.Setup{}, trust.Hash{}
	record.Config.Trustees = slices.Clone(record.Config.Trustees)
	record.Config.Trustees[4].Key = trusttest.Key("successor").Public()
	chain := trusttest.Extend(t, founded, record)
	orderBy := func(third string) []byte {
		c := &entry.Change{Context: founded.Current().Context, Stamp: entry.Stamp{Seen: 2}, Op: &entry.SetFields{Holder: entry.Pool, Fields: entry.Fields{}.With("descr", "x")}}
		for _, name := range []string{"trustee-0", "trustee-1", third} {
			c.Sign(trusttest.Key(name))
		}
		return c.Bytes()
	}
	for third, valid := range map[string]bool{"trustee-4": false, "successor": true} {
		if _, err := execute(from.state.Begin(), chain, from.size(), [][]byte{orderBy(third)}); (err == nil) != valid {
			t.Errorf("an order that needs %s: %v", third, err)
		}
	}

	rd := &round{from: from.tree, record: record.Marshal()}
	rd.entries = append([][]byte{orderBy("trustee-2")}, entry.EpochParts(rd.record)...)
	txn := from.state.Begin()
	if _, err := execute(txn, chain, from.size(), rd.entries); err != nil {
		t.Fatal(err)
	}
	rd.entries = append(rd.entries, entry.Seal(txn.Root()))
	if _, err := follow(from, chain, rd); !errors.Is(err, ErrInvalid) {
		t.Errorf("a round with a change before its record: %v", err)
	}
}
