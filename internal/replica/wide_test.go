package replica

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/server"
	"meridian.example/cadastre/internal/server/servertest"
	"meridian.example/cadastre/rules"
)

func TestWideChangesWaitForATurnAndHoldUpNoOtherWrite(t *testing.T) {
	g := newRegistry(t, 1)
	for i := range 128 {
		g.save(0, g.sign(&entry.AddNumbers{Range: servertest.Range(fmt.Sprintf("20.0.%d.0/24", i))}))
	}
	numbers := servertest.Range("20.0.0.0/17")
	wide := g.sign(&entry.RecordOp{
		Action: entry.CodeCreateRecord, Holder: entry.Pool, Name: entry.Name{Kind: entry.KindAssignment, Range: numbers}, Addresses: numbers,
	})
	l := g.at(0).leader.Load()
	l.wide <- struct{}{} // another request's turn, which does not end
	g.save(0, g.fresh())
	results := g.at(0).Submit(t.Context(), []server.Submission{wide, g.fresh()})
	if slices.ContainsFunc(results, func(r server.Result) bool { return r.Outcome != api.Refused || !r.Busy || !r.Retry }) {
		t.Fatalf("with no turn: %+v", results)
	}
	<-l.wide
	var result server.Result
	g.eventually("the wide change has a turn", func() bool {
		result = g.submit(0, wide)
		return !result.Retry
	})
	if result.Reads <= rules.FewReads {
		t.Errorf("its sender is charged for %d reads", result.Reads)
	}
	g.save(0, wide)
}

func TestALongRequestStopsWhenItsTimeIsUp(t *testing.T) {
	g := newRegistry(t, 1)
	g.save(0, g.fresh())
	var batch []server.Submission
	for range admitAtOnce + 1 {
		batch = append(batch, g.fresh())
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	last := g.at(0).leader.Load().decide(ctx, attempt{sender: 7}, batch)[admitAtOnce]
	if g.save(0, g.fresh()); last.Outcome == api.Saved || g.copies(batch[admitAtOnce]) != 0 {
		t.Fatalf("the last change was admitted: %+v", last)
	}
}

func TestABadSignatureIsFoundAtAnyPlace(t *testing.T) {
	const signatures = 3*signaturesAtOnce + 1
	changes := make([]logged, signatures+1)
	for i := range changes {
		c := &entry.Change{Op: &entry.AddNumbers{Range: servertest.Range(fmt.Sprint("AS", i))}}
		for j := range signatures {
			c.Sign(testKey(fmt.Sprint("signer", j)))
		}
		if i < signatures {
			c.Signatures[i].Value[40] ^= 1
		}
		changes[i] = logged{Change: c, id: c.ID()}
	}
	if bad := badlySigned(changes); slices.Index(bad, false) != signatures {
		t.Fatalf("got %v", bad)
	}
}
