package replay_test

import (
	"bytes"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/fastsign"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// newHistoryOfFacts is founded with an import of two small blocks, whose few records are nested and have facts.
func newHistoryOfFacts(seed uint64) *history {
	h := newHistory(seed)
	h.log, h.txn, h.epochs, h.logged, h.names = &randomLog{spoiled: h.log.spoiled}, state.Empty().Begin(), nil, nil, nil
	h.stay, h.tradeOdds, h.partOdds, h.bigNames = 1, pick(h.dice, 6, 20), 5, 0
	clear(h.stamps)
	imported := entry.ImportedHolder("imported")
	h.holders = []entry.HolderID{entry.Pool, imported}
	items := []entry.Imported{{What: entry.ImportHolder, Holder: imported, Fields: entry.Fields{}.With("country", "KE")}}
	for _, block := range []number.Range{must(number.Parse("10.0.0.0/28")), must(number.Parse("AS16-AS31"))} {
		items = append(items, entry.Imported{What: entry.ImportHolding, Holder: imported, Name: entry.Name{Range: block}})
		for range 4 {
			own := entry.Name{Kind: entry.KindHolding, Range: pick(h.dice, h.prefixIn(block, 2), h.raggedIn(block))}
			h.names = append(h.names, own, entry.Name{Kind: entry.KindAssignment, Range: h.prefixIn(block, 4)})
			items = append(items, entry.Imported{What: entry.ImportRecord, Name: own, Fields: h.facts()})
		}
	}
	var manifest entry.Manifest
	for _, item := range items {
		if err := manifest.Add(item); err != nil {
			panic(err)
		}
	}
	e := rules.Epoch{Version: 4 + seed%2, Context: entry.Hash{1}, Pool: setupOf(h.registrar)}
	e.Import, h.imports = manifest.Finish()
	h.open(e)
	h.importMore()
	h.focus = h.names[0]
	for range 5 {
		h.flawlessly(h.enrol)
	}
	return h
}

func (h *history) facts() entry.Fields {
	values := map[string]string{}
	for range 1 + h.IntN(2) {
		field := pick(h.dice, [2]string{"status", "LEGACY"}, [2]string{"status", "LEGACY"}, [2]string{"status", "ALLOCATED PA"}, [2]string{"status", ""},
			[2]string{"country", "KE"}, [2]string{"country", "UG"}, [2]string{"country", ""}, [2]string{"created", "1985-01-01"})
		values[field[0]] = field[1]
	}
	return entry.NewFields(values)
}

// stateFacts writes some to the record in focus, or else a holder chooses its country, maybe while a transfer to it is under way.
func (h *history) stateFacts() {
	if !h.oneIn(5) {
		op := h.recordOp(pick(h.dice, entry.CodeCreateRecord, entry.CodeEditRecord), h.facts())
		if op.Action == entry.CodeCreateRecord && h.oneIn(3) {
			op.Fields = op.Fields.WithMergeFlag()
		}
		if h.oneIn(h.partOdds) {
			op.Addresses = h.partOf(op.Addresses)
		}
		h.submit(op, h.signersFor(op.Holder, entry.RoleEdit))
		return
	}
	sale := &entry.Transfer{From: h.holderAt(h.focus.Range), To: pick(h.dice, h.holders[1:]...), Range: h.focus.Range}
	drafted := h.draft(sale)
	h.submit(&entry.SetFields{Holder: sale.To, Fields: entry.Fields{}.With("country", pick(h.dice, "KE", "UG", ""))}, h.signersFor(sale.To, entry.RoleManage))
	if h.oneIn(5) {
		h.signAndLog(drafted, append([]*fastsign.Key{h.registrar}, h.partiesTo(sale)...))
	}
}

func TestEveryReplayJudgesAClaimByTheFactsOfItsTime(t *testing.T) {
	testenv.Slow(t)
	type kind struct{ toACountry, isFalse bool }
	seen := map[kind]int{}
	for seed := range uint64(4) {
		h := newHistoryOfFacts(seed)
		var earlier []*replay.Result
		for n, calm := range []bool{false, false, true, true} {
			if h.calm = calm; n == 1 {
				h.upkeep()
			}
			for range 300 {
				h.step()
				h.stateFacts()
			}
			job := h.job()
			job.Size -= uint64(h.IntN(100))
			var saved bytes.Buffer
			if err := must(job.Replay(t.Context())).Save(&saved); err != nil {
				t.Fatal(err)
			}
			earlier = append(earlier, must(replay.Load(&saved)))
			h.log.size += replay.ChunkSize - h.log.size%replay.ChunkSize
		}
		h.log.append(filler)
		job := h.job()
		want := replayPlainly(h.log, job)
		for _, why := range want.remarks {
			if why.Stated.Claimed != 0 {
				seen[kind{why.Stated.Changed != 0, why.FalseClaim}]++
			}
		}
		compareEveryWay(t, h, job, want)
		compareOnWorkers(t, 2, job, want)
		job.CheckSeals = true
		compare(t, "on the trie", job, want)
		want.documents = nil
		for n, from := range earlier {
			job.From, job.CheckSeals = from, (n+int(seed/2))%2 == 0
			compare(t, "from saved progress", job, want)
		}
	}
	if len(seen) != 4 {
		t.Errorf("the histories have only %+v", seen)
	}
	t.Logf("%+v", seen)
}
