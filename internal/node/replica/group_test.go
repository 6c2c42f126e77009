package replica

import (
	"slices"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/node/replica/holds"
	"meridian.example/cadastre/internal/node/replica/operator"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/rules"
)

func inGroup(group uint32, members ...server.Submission) []server.Submission {
	for i := range members {
		members[i].Group = group
	}
	return members
}

func TestAGroupIsHeldWholeAndEndsAtARefusal(t *testing.T) {
	g := newRegistry(t, 3)
	sale := g.sale("20.0.0.0/24")
	g.pause(0, true)
	added := g.fresh()
	batch := slices.Concat(inGroup(1, g.fresh(), sale, g.fresh()), inGroup(2, added, g.sign(added.Change.Op), g.fresh()), inGroup(0, g.fresh()))
	var results []server.Result
	g.eventually("the batch is judged", func() bool {
		results = g.at(g.follower()).Submit(t.Context(), batch)
		return !slices.ContainsFunc(results, func(r server.Result) bool { return r.Outcome == api.Unknown || r.Retry })
	})
	for i, want := range []string{"group", "held", "group", "saved", "refused", "group", "saved"} {
		got := string(results[i].Outcome)
		if results[i].Reason == api.ReasonGroup {
			got = "group"
		} else if api.SaysHeld(results[i].Reason) {
			got = "held"
		}
		if got != want {
			t.Errorf("change %d is %s (%s), want %s", i, got, results[i].Reason, want)
		}
	}
}

func TestAPauseWaitsForAGroupThatIsPartlyAdmitted(t *testing.T) {
	g := newRegistry(t, 1)
	sale := g.sale("20.0.0.0/24")
	batch, l := inGroup(1, g.fresh(), sale), g.at(0).leader.Load()
	b := l.newPendingBatch(attempt{}, batch, []logged{l.finder.submitted(batch[0].Change), l.finder.submitted(sale.Change)}, make([]bool, 2))
	l.mu.Lock()
	// as if the sale awaited a wide change's turn
	b.admissions[0].place, b.admissions[0].refusal = l.admit(b.changes[0], b.prepared[0], &allowance{limit: rules.FewReads})
	b.next = 1
	l.mu.Unlock()
	c, ended := g.operator(0, operatorKey), make(chan struct{})
	go func() {
		defer close(ended)
		for t.Context().Err() == nil {
			if _, err := c.Pause(t.Context(), operator.Pausing{Paused: true}); err == nil {
				return
			}
		}
	}()
	g.eventually("the pause has begun", func() bool { return g.at(0).paused(1) != nil })
	if waits := l.awaitsCovered(holds.List{Pause: new(api.Pause)}); !waits() {
		t.Error("the pause can be confirmed before the sale is saved")
	}
	l.decide(t.Context(), b, func() {})
	if refusal := b.admissions[1].refusal; api.SaysHeld(b.decisions[1].Reason) {
		t.Errorf("the pause parts the group: %v", refusal)
	}
	<-ended
}

func TestAGroupThatComesAfterAPauseDoesNotDelayIt(t *testing.T) {
	g := newRegistry(t, 1)
	sale := g.sale("20.0.0.0/24")
	g.pause(0, true)
	batch, l := inGroup(1, g.fresh(), sale), g.at(0).leader.Load()
	waits := l.awaitsCovered(holds.List{Pause: new(api.Pause)})
	b := l.newPendingBatch(attempt{}, batch, []logged{l.finder.submitted(batch[0].Change), l.finder.submitted(sale.Change)}, []bool{false, true})
	l.mu.Lock()
	l.admitRun(t.Context(), b, 1, rules.FewReads)
	l.mu.Unlock()
	if waits() {
		t.Error("the pause waits for a badly signed sale")
	}
}

// A round can be sealed whenever the lock is free, and an outage may then drop the next one.
func TestOneHoldOfTheLockAdmitsAWholeGroup(t *testing.T) {
	g := newRegistry(t, 1)
	g.save(0, g.fresh())
	l := g.at(0).leader.Load()
	pending := func(before, members int) *pendingBatch {
		var batch []server.Submission
		var changes []logged
		for i := range before + members + 1 {
			batch = append(batch, g.fresh())
			changes = append(changes, l.finder.submitted(batch[i].Change))
		}
		inGroup(1, batch[before:before+members]...)
		return l.newPendingBatch(attempt{}, batch, changes, make([]bool, len(batch)))
	}
	b := pending(admitAtOnce-1, 3)
	if l.admitPlain(t.Context(), []*pendingBatch{b}); b.next != admitAtOnce+2 {
		t.Errorf("a run ends after %d changes, and its group after %d", b.next, admitAtOnce+2)
	}
	b = pending(0, 3)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.admitRun(t.Context(), b, 1, unlimitedReads); b.next != 3 || b.admissions[1].limit != rules.FewReads {
		t.Errorf("a wide change's turn takes %d of its group's 3 changes, and allows the second %d reads", b.next, b.admissions[1].limit)
	}
}

// Otherwise the rest would be sent again, and could meet a hold.
func TestARoundThatIsNearlyFullTakesAGroupWholeOrNotAtAll(t *testing.T) {
	g := newRegistry(t, 1)
	g.save(0, g.fresh())
	l := g.at(0).leader.Load()
	const half = (maxRoundBytes - smallRoom) / 2
	for name, c := range map[string]struct {
		sizes    []int // of an upload, and then of a group's changes
		admitted int
	}{
		"it fits":                   {[]int{half, half - 1, half}, 3},
		"only the next round would": {[]int{half, half, half}, 1},
		"no round would":            {[]int{0, half, half, half}, 3},
	} {
		var batch []server.Submission
		var changes []logged
		for i := range c.sizes {
			batch = append(batch, g.fresh())
			changes = append(changes, l.finder.submitted(batch[i].Change))
		}
		inGroup(1, batch[1:]...)
		b := l.newPendingBatch(attempt{}, batch, changes, make([]bool, len(batch)))
		for i, size := range c.sizes {
			b.prepared[i].size = size
		}
		l.mu.Lock()
		l.admitRun(t.Context(), b, len(batch), rules.FewReads)
		l.restart(l.sealed, errNotLeading)
		l.mu.Unlock()
		for i, a := range b.admissions {
			if isAdmitted := i < c.admitted; isAdmitted != (a.refusal == nil) || !isAdmitted && !undone(a.refusal).Busy {
				t.Errorf("%s: change %d got %v, and the first %d should be admitted", name, i, a.refusal, c.admitted)
			}
		}
	}
}
