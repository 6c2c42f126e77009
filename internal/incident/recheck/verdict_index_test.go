package recheck

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/model/modeltest"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict/verdictindex"
)

// A member is answered from an index that a mirror makes of the log's own bytes, and the record has one made from a ledger.
func TestALedgerGivesTheIndexThatTheEntriesDo(t *testing.T) {
	chain := trusttest.Found(t, trusttest.Founding(4, 3, 1))
	modeltest.Seeds(t, 6, func(t *testing.T, seed uint64) {
		h := modeltest.Tangled(seed, false)
		result, err := h.Job(h.Size, len(h.Epochs)).Replay(t.Context())
		logtest.Must(t, err)
		record := &trust.Record{V2: true, Epoch: 2, Lost: []trust.Hole{{First: 16, End: 32}}}
		builder := verdictindex.NewBuilder("")
		for _, v := range result.Quarantine {
			if change, err := entry.ParseChange(h.Entries[v.Index]); err == nil && v.Index/16 != 1 {
				builder.Add(v.Index, change)
			}
		}
		index, err := builder.Finish()
		logtest.Must(t, err)
		record.VerdictIndex = index.Root()
		if wrong, err := CheckVerdictIndex(result.Ledger, chain, record, ""); wrong != "" || err != nil {
			t.Errorf("%s: %v", wrong, err)
		}
		record.Lost = nil
		if wrong, err := CheckVerdictIndex(result.Ledger, chain, record, ""); wrong == "" {
			t.Errorf("an index that lacks some verdicts passes: %v", err)
		}
		record.V2 = false
		if root, _ := VerdictIndex(result.Ledger, chain, record, ""); !root.IsZero() {
			t.Error("a record of version 1 gets an index")
		}
	})
}
