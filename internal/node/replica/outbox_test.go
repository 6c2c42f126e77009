package replica

import (
	"context"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/replica/consensus"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/testenv"
)

func TestRequestsShareAParcelWhileTheLeaderIsBusyAndLeaveALeaderThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sizes, admit := make(chan int, 10), make(chan struct{})
		o := &outbox{roundTrip: func() time.Duration { return 0 }, deliver: func(parcel []*request, _ func()) {
			sizes <- len(parcel)
			<-admit
			for _, q := range parcel {
				q.answerAll(decision{Outcome: api.Saved})
			}
		}}
		defer close(admit)
		reign, depose := context.WithCancel(t.Context())
		decided := make(chan decision, 2*parcelChanges)
		send := func(reign context.Context, count int) {
			batch := []server.Submission{{Change: &entry.Change{Op: &entry.Withdraw{}}}}
			for range count {
				go func() { decided <- o.send(t.Context(), consensus.Status{Reign: reign}, batch)[0] }()
			}
			time.Sleep(time.Second)
		}
		send(reign, 1)
		send(reign, parcelChanges+1)
		if first := <-sizes; first != 1 || len(sizes) > 0 {
			t.Fatalf("the first parcel had %d requests, and %d more left before it was admitted", first, len(sizes))
		}
		admit <- struct{}{}
		if d, second := <-decided, <-sizes; d.Outcome != api.Saved || second != parcelChanges {
			t.Fatalf("after %+v, the second parcel had %d requests", d, second)
		}
		depose()
		if d := <-decided; d.Outcome != api.Refused || !d.Again {
			t.Fatalf("the request that never left: %+v", d)
		}
		if send(t.Context(), 1); len(sizes) != 1 {
			t.Fatal("nothing went to the next leader")
		}
	})
}

func TestABadSignatureSpoilsNoOtherRequestOfItsParcel(t *testing.T) {
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	for _, route := range []string{"at the leader", "from a follower"} {
		var got []decision
		g.eventually("one leader decides a parcel "+route, func() bool {
			r := g.at(g.follower())
			if route == "at the leader" {
				r = g.at(g.leading())
			}
			to := r.raftStatus()
			if to.Leader == 0 {
				return false
			}
			forged := g.fresh()
			forged.Change.Signatures[0].Value[40] ^= 1
			var requests []*request
			for _, batch := range [][]server.Submission{{g.fresh()}, {forged}, {g.fresh(), g.fresh()}} {
				requests = append(requests, newRequest(to, batch))
			}
			r.forwarder.deliver(requests, func() {})
			got = slices.Concat(<-requests[0].decided, <-requests[1].decided, <-requests[2].decided)
			return !slices.ContainsFunc(got, func(d decision) bool { return d.Retry || d.Outcome == api.Unknown })
		})
		for i, d := range got {
			if forged := i == 1; forged != strings.Contains(d.Reason, "signature") || forged == (d.Outcome == api.Saved) {
				t.Errorf("%s, change %d: %+v", route, i, d)
			}
		}
	}
}

func TestBacklogIsRefusedWithoutTheLeaderAndASavedChangeStillGetsItsReceipt(t *testing.T) {
	g := newRegistry(t, 1)
	saved, late := g.save(0, g.fresh()), g.fresh()
	flood := slices.Repeat([]server.Submission{saved.Submission}, api.MaxBulkChanges)
	r := g.at(0)
	var wg sync.WaitGroup
	defer wg.Wait()
	r.outbox.update(func() { r.outbox.unadmitted += mostParcels }) // as if the leader had no room
	admit := sync.OnceFunc(func() { r.outbox.update(func() { r.outbox.unadmitted -= mostParcels }) })
	defer admit()
	wg.Go(func() { r.outbox.send(t.Context(), r.raftStatus(), flood) })
	g.eventually("the queue stands", func() bool { return r.outbox.refuses(netip.Prefix{}) })
	results := r.Submit(t.Context(), []server.Submission{late, saved.Submission})
	if got := results[0]; got.Outcome != api.Refused || !got.Busy || !got.Retry {
		t.Errorf("the new change: %+v", got)
	}
	if got := results[1]; got.Outcome != api.Saved || got.Index != saved.index {
		t.Errorf("the saved change: %+v", got)
	}
	admit()
	if g.save(0, g.fresh()); g.copies(late) != 0 {
		t.Error("the refused change was saved")
	}
}

func TestChangeInAnOpenRoundJoinsTheQueueInAnOverload(t *testing.T) {
	g := newRegistry(t, 1)
	g.save(0, g.fresh())
	change, base := g.fresh(), g.at(0).line.Load().base()
	r := g.detach(0)
	r.line.Store(&line{base, {chain: base.chain, changes: map[entry.ID]uint64{change.Change.ID(): base.size()}}})
	status := consensus.Status{Leader: 1, Reign: t.Context()}
	r.submitter.raftStatus = func() consensus.Status { return status }
	r.outbox.resting = true // as if the leader had no room
	flood := slices.Repeat([]server.Submission{change}, api.MaxBulkChanges)
	r.outbox.queue.Push(netip.Prefix{}, newRequest(status, flood), len(flood), time.Now().Add(-time.Second))
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if got := r.Submit(ctx, []server.Submission{change})[0]; !r.outbox.refuses(netip.Prefix{}) || strings.Contains(got.Reason, errBacklog.Error()) {
		t.Errorf("it ends with %+v", got)
	}
}

func TestOverloadOutlastsItsLastRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var o outbox
		o.queue.Push(netip.Prefix{}, new(request), api.MaxBulkChanges, time.Now())
		if o.refuses(netip.Prefix{}) || o.isOverloaded() {
			t.Error("a burst counts as an overload")
		}
		time.Sleep(time.Second)
		o.refuses(netip.Prefix{})
		for _, want := range []bool{true, false} {
			if time.Sleep(2 * time.Second); o.isOverloaded() != want {
				t.Errorf("overloaded is not %v", want)
			}
		}
	})
}

func TestOnlyOneParcelLeavesOfABurstThatWaitedTooLong(t *testing.T) {
	for count, want := range map[int]int{1: 1, 3 * parcelChanges: parcelChanges} {
		synctest.Test(t, func(t *testing.T) {
			left := 0
			o := &outbox{unadmitted: 1, roundTrip: func() time.Duration { return 0 }, deliver: func(parcel []*request, _ func()) {
				for _, q := range parcel {
					left++
					q.answerAll(decision{Outcome: api.Saved})
				}
			}}
			var wg sync.WaitGroup
			for range count {
				wg.Go(func() {
					o.send(t.Context(), consensus.Status{Reign: t.Context()}, []server.Submission{{Change: &entry.Change{Op: &entry.Withdraw{}}}})
				})
			}
			time.Sleep(2 * queuePatience)
			o.update(func() { o.unadmitted-- })
			if wg.Wait(); left != want {
				t.Errorf("%d of %d requests left", left, count)
			}
		})
	}
}

func TestLeaderAdmitsNoMoreThanItsQuotaBehindARoundThatStalls(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	saved, late := g.save(0, g.fresh()), g.fresh()
	g.hold(saved)
	l := g.at(0).leader.Load()
	m := newAdmitter(t.Context(), g.at(0).Replica, l.raft, l.senders) // nobody seals its draft
	m.clocks.Store(l.clocks.Load())
	m.next.entries = make([][]byte, m.quota.Changes(0))
	ctx, cancel := context.WithTimeout(t.Context(), submitTimeout)
	defer cancel()
	for _, batch := range [][]server.Submission{{late}, {late, saved.Submission}} {
		got := decideAlone(ctx, m.decideParcel, attempt{}, batch)
		if got[0].Outcome != api.Refused || !got[0].Busy || len(m.next.changes) > 0 {
			t.Fatalf("the new change: %+v", got[0])
		}
		if len(got) > 1 && got[1].Outcome != api.Saved {
			t.Errorf("the saved change: %+v", got[1])
		}
	}
}

func FuzzReadAnswers(f *testing.F) {
	f.Add(`{"request":1,"decisions":[{"outcome":"saved"}]}` + "\n" + `{"request":1,"decisions":[{}]}` + "\n" + `{"request":2}`)
	f.Fuzz(func(t *testing.T, reply string) {
		batch := []server.Submission{{Change: &entry.Change{Op: &entry.Withdraw{}}}}
		requests := []*request{newRequest(consensus.Status{}, batch), newRequest(consensus.Status{}, batch)}
		unanswered := readAnswers(strings.NewReader(reply), requests)
		for i, q := range requests {
			if slices.Contains(unanswered, q) == (len(q.decided) == 1) {
				t.Fatalf("request %d gets no answer, or two", i)
			}
		}
	})
}
