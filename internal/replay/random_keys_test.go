package replay_test

import (
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/fastsign"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
)

// guardedChange writes a fact, a route or a demand for keys, with or without the keys that it needs.
func (h *history) guardedChange() {
	field := pick(h.dice, [2]string{"status", "LEGACY"}, [2]string{"status", "ASSIGNED PA"}, [2]string{"country", "KE"}, [2]string{"country", ""}, [2]string{"route-as1", "x"})
	var op entry.Op = h.recordOp(pick(h.dice, entry.CodeCreateRecord, entry.CodeEditRecord), entry.Fields{}.With(field[0], field[1]))
	holder := op.Parties()[0]
	if h.oneIn(5) && holder != entry.Pool {
		op = &entry.SetFields{Holder: holder, Fields: entry.Fields{}.With(pick(h.dice, "routing-threshold", "country"), pick(h.dice, "", "2", "2", "3"))}
	}
	more := pick(h.dice, nil, []*fastsign.Key{h.registrar}, h.signersFor(holder, entry.RoleManage|entry.RoleTransfer))
	h.submit(op, slices.Concat(h.signersFor(holder, entry.RoleEdit), more))
}

func TestTheFastReplayCountsKeysAsThePlainRulesDo(t *testing.T) {
	testenv.Slow(t)
	kinds, claims := map[rules.Irregularity]int{}, 0
	for seed := range uint64(3) {
		h := newHistory(seed)
		h.upkeep()
		for _, h.calm = range []bool{false, true, true} {
			for range 500 {
				h.step()
				h.guardedChange()
			}
			h.log.size += replay.ChunkSize - h.log.size%replay.ChunkSize
		}
		h.log.append(filler)
		job := h.job()
		if seed > 0 {
			job.Pending = h.ruling()
		}
		want := replayPlainly(h.log, job)
		for _, why := range want.remarks {
			kinds[why.Irregular]++
			claims += min(1, int(why.Stated.Claimed))
		}
		compareEveryWay(t, h, job, want)
		compareOnWorkers(t, 2, job, want)
	}
	if kinds[rules.UnapprovedFact] == 0 || kinds[rules.TooFewKeys] == 0 || claims == 0 {
		t.Errorf("the histories have only %v, and %d claims", kinds, claims)
	}
}
