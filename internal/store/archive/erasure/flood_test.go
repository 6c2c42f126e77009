package erasure

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// Each open question is looked at four times a second, for as long as the node runs.
func TestErasuresThatWereSetAsideLeaveNothingInMemory(t *testing.T) {
	t.Parallel()
	const count = 20
	founded := trusttest.Found(t, trusttest.Founding(1, 1, 1))
	var entries [][]byte
	var list verdict.List
	for i := range uint64(count) {
		c := entry.Change{Context: founded.Current().Context, Op: &entry.Erase{Index: 1<<40 + i}}
		if i%2 == 0 {
			c.Sign(trusttest.Key("intruder"))
		}
		entries, list = append(entries, c.Bytes()), append(list, verdict.Verdict{Index: i, Class: verdict.Unauthorized, Fault: rules.NoAuthority})
	}
	record := trusttest.Recovery(founded.Current(), trusttest.NewLog(count, count).Tree(count))
	record.QuarantineRoot = list.Root()
	chain := trusttest.Extend(t, founded, record)
	for node, marked := range map[string]func(rules.Mark) bool{"mirror": nil, "replica": func(rules.Mark) bool { return false }} {
		g := &reading{ledger: NewLedger(chain, func(entry.Hash) *verdict.Store { return list.Store() }), open: map[document.Key]question{}}
		g.observe(Saved{Size: count, Chain: chain, Marked: marked}, 0, entries)
		if len(g.open)+len(g.ledger.requests) > 0 {
			t.Errorf("a %s keeps %d questions and %d requests", node, len(g.open), len(g.ledger.requests))
		}
	}
}
