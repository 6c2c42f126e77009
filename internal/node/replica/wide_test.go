package replica

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
)

func TestWideChangesWaitForATurnAndHoldUpNoOtherWrite(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	var blocks []server.Submission
	for i := range 128 {
		blocks = append(blocks, g.sign(&entry.AddNumbers{Range: servertest.Range(fmt.Sprintf("20.0.%d.0/24", i))}))
	}
	g.eventually("the blocks are saved", func() bool {
		return !slices.ContainsFunc(g.at(0).Submit(t.Context(), blocks), func(r server.Result) bool { return r.Outcome != api.Saved })
	})
	describe := func(kind entry.Kind) server.Submission {
		numbers := servertest.Range("20.0.0.0/17")
		return g.sign(&entry.RecordOp{Action: entry.CodeCreateRecord, Holder: entry.Pool, Name: entry.Name{Kind: kind, Range: numbers}, Addresses: numbers})
	}
	wide := describe(entry.KindAssignment)
	l := g.at(0).leader.Load()
	l.wide.turn <- struct{}{} // another request's turn, which does not end
	g.save(0, g.fresh())
	results := g.at(0).Submit(t.Context(), []server.Submission{wide, g.fresh()})
	if slices.ContainsFunc(results, func(r server.Result) bool { return r.Outcome != api.Refused || !r.Busy || !r.Retry }) {
		t.Fatalf("with no turn: %+v", results)
	}
	order := asOrder(describe(entry.KindHolding))
	if result := g.submit(0, order); result.Busy {
		t.Fatalf("an order waits for a turn: %+v", result)
	}
	g.save(0, order)
	<-l.wide.turn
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

func TestWideChangesTakeAQuarterOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, began := newWideTurns(), time.Now()
		for turn := range 3 {
			if !w.take(t.Context(), entry.Pool, began.Add(time.Hour)) || time.Since(began) != time.Duration(turn)*4*time.Second {
				t.Fatalf("turn %d comes after %v", turn, time.Since(began))
			}
			time.Sleep(time.Second)
			w.end(time.Second)
		}
	})
}

func TestOneHolderCannotTakeAllWideTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, giveUp := newWideTurns(), time.Now().Add(widePatience)
		const held = 100 * time.Millisecond
		request := func(holder entry.HolderID) bool {
			got := w.take(t.Context(), holder, giveUp)
			if got {
				time.Sleep(held)
				w.end(held)
			}
			return got
		}
		for range 50 {
			go request(entry.HolderID{1})
		}
		synctest.Wait()
		if !request(entry.HolderID{2}) {
			t.Error("another holder got no turn")
		}
		time.Sleep(2 * widePatience)
		synctest.Wait()
		if len(w.queued) > 0 {
			t.Errorf("%d holders are left in the queue", len(w.queued))
		}
	})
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
	last := decideAlone(ctx, g.at(0).leader.Load().decideParcel, attempt{sender: 7}, batch)[admitAtOnce]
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

func TestOrdersWithManyKeysLetGoOfTheLock(t *testing.T) {
	g := newRegistry(t, 1)
	g.save(0, g.fresh())
	manyKeys := &entry.BindKeys{}
	for i := range admitAtOnce {
		manyKeys.Bindings = append(manyKeys.Bindings, entry.Binding{Holder: entry.HolderID{byte(i), 1}, Key: registrarKey.Public()})
	}
	// A leader looks at a request's time limit only between two holds of the lock.
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	batch := []server.Submission{g.sign(manyKeys), g.fresh()}
	decideAlone(ctx, g.at(0).leader.Load().decideParcel, attempt{sender: 7}, batch)
	if g.save(0, g.fresh()); g.copies(batch[1]) != 0 {
		t.Fatal("the change after the order was admitted in the same hold")
	}
}
