package scan

import (
	"context"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

func TestAStampTooOldForATupleDoesNotBecomeFresh(t *testing.T) {
	const index = 1 << 32
	name := entry.Name{Kind: entry.KindAssignment, Range: number.IPv4.All()}
	change := entry.Change{Op: &entry.RecordOp{Action: entry.CodeDeleteRecord, Name: name, Addresses: name.Range}}
	change.Sign(sig.KeyFromSeed([32]byte{1}))
	s := Scanner{Plan: newPlan(1), NewReader: func() stage.Reader {
		return func(context.Context, uint64, uint64) ([][]byte, error) { return [][]byte{change.Bytes()}, nil }
	}}
	sink := &collector{t: t, room: 1}
	logtest.Must(t, s.Span(t.Context(), index, index+1, sink))
	c := sink.chunks[0]
	if got := spell(c, c.Records[0]); len(got) != 1 || got[0].ID != change.ID() {
		t.Errorf("a change that saw entry 0 became %+v", got)
	}
}
