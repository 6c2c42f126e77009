package replay_test

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/replay/worker/workertest"
)

// Workers' shards have placeholders for values, and so see two equal values as different.
func TestWorkersJoinPiecesThatTwoChangesWroteAlike(t *testing.T) {
	h := newHistory(1)
	fields := entry.Fields{}.With("descr", strings.Repeat("x", 40))
	for range 60 {
		h.focus = h.name()
		h.flawlessly(func() {
			part, whole := h.recordOp(entry.CodeCreateRecord, fields), h.recordOp(entry.CodeCreateRecord, fields)
			part.Addresses = h.partOf(h.focus.Range)
			first, second := h.draft(part), h.draft(whole)
			second.Stamp = first.Stamp
			h.signAndLog(first, h.signersFor(part.Holder, entry.RoleEdit))
			h.signAndLog(second, h.signersFor(part.Holder, entry.RoleEdit))
			h.write(entry.CodeEditRecord, entry.Fields{}.With("remarks", "the last write of both"))
		})
	}
	compareOnWorkers(t, 2, h.job(), replayPlainly(h.log, h.job()))
}

func compareOnWorkers(t *testing.T, count int, job replay.Job, want outcome) {
	job.Fleet = workertest.Strict(t, count)
	compare(t, fmt.Sprint("on ", count, " workers"), job, want)
}
