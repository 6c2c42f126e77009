package replica

import (
	"os"
	"strings"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/upkeep"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/trust"
)

// asOrder returns the same change with only the trustees' signatures.
func asOrder(s server.Submission) server.Submission {
	order := &entry.Change{Context: s.Change.Context, Stamp: s.Change.Stamp, Op: s.Change.Op}
	order.Sign(trusteeKey)
	return server.Submission{Change: order, Documents: s.Documents}
}

func (g lessee) rename(name string) server.Submission {
	return g.sign(&entry.SetFields{Holder: g.id, Fields: entry.Fields{}.With("descr", name)}, testKey("ACME"))
}

// outcome sends a change until it is saved, or refused for its own fault.
func (g lessee) outcome(i int, s server.Submission) (result server.Result) {
	g.eventually("the change has an outcome", func() bool {
		result = g.submit(i, s)
		return result.Outcome != api.Unknown && !result.Retry
	})
	return result
}

// logs fails the test unless each of the changes, with its very signatures, is in the log n times.
func (g lessee) logs(n int, changes ...server.Submission) {
	g.t.Helper()
	g.eventually("the leader shows all that it has saved", func() bool {
		r := g.at(g.leading())
		return uint64(r.View().Tree.N) == r.line.Load().base().size()
	})
	for i, s := range changes {
		if copies := g.copies(s); copies != n {
			g.t.Errorf("change %d is logged %d times, not %d", i, copies, n)
		}
	}
}

// A race is a contact's copy of an order, which the contact has undone.
type race struct {
	copied savedChange
	order  server.Submission
}

func (g lessee) race(name string) race {
	copied := g.save(0, g.rename(name))
	g.hold(copied)
	g.hold(g.save(0, g.rename("Thief")))
	return race{copied, asOrder(copied.Submission)}
}

// comesBack sends the changes again to every running replica, and expects each at its index.
func (g lessee) comesBack(changes ...savedChange) {
	g.t.Helper()
	for i := range g.running {
		if g.at(i) == nil {
			continue
		}
		for _, c := range changes {
			if again := g.outcome(i, c.Submission); again.Outcome != api.Saved || again.Index != c.index {
				g.t.Errorf("at replica %d, entry %d is %s at %d: %s", i+1, c.index, again.Outcome, again.Index, again.Reason)
			}
			g.logs(1, c.Submission)
		}
	}
}

// refusesOrder expects every replica to say that the log has only a contact's copy of the order.
func (g lessee) refusesOrder(order server.Submission, final bool) {
	g.t.Helper()
	for i := range g.running {
		if r := g.outcome(i, order); r.Outcome != api.Refused || r.Final != final || !strings.Contains(r.Reason, "no order") {
			g.t.Errorf("at replica %d, an order that is not in the log is %s at %d, final %v: %s", i+1, r.Outcome, r.Index, r.Final, r.Reason)
		}
	}
	g.logs(0, order)
}

// restartAll makes every replica forget which changes are recent.
func (g lessee) restartAll() {
	for i := range g.running {
		g.stop(i)
	}
	for i := range g.running {
		g.start(i)
	}
	g.hold(g.save(0, g.fresh()))
}

func (g lessee) replaceTrustee() {
	successor := testKey("successor")
	job := g.upkeepJob(func(c *trust.Config) { c.Trustees = []trust.Trustee{{Name: "successor", Key: successor.Public()}} })
	_, err := upkeep.Run(g.t.Context(), job)
	check(g.t, err)
	g.hold(g.save(0, g.fresh()))
}

func TestAContactsCopyOfAnOrderDoesNotUseItUp(t *testing.T) {
	t.Run("recent", func(t *testing.T) { orderAfterCopy(t, false) })
	t.Run("forgotten", func(t *testing.T) { orderAfterCopy(t, true) })
}

func orderAfterCopy(t *testing.T, forgotten bool) {
	g := newLessee(t)
	copied := g.rename("Rightful")
	order := asOrder(copied)
	first := g.save(0, copied)
	g.hold(first)
	g.hold(g.save(0, g.rename("Thief")))
	if forgotten {
		g.restart()
	}
	saved := g.outcome(0, order)
	holder, _ := g.at(0).line.Load().base().state.Holder(g.id)
	if saved.Outcome != api.Saved || holder.Fields.Map()["descr"] != "Rightful" {
		t.Fatalf("the order is %s, and the name %q: %s", saved.Outcome, holder.Fields.Map()["descr"], saved.Reason)
	}
	// Each of the two is logged once, and comes back at its own index.
	for range 2 {
		if again := g.outcome(0, order); again.Outcome != api.Saved || again.Index != saved.Index {
			t.Errorf("the order at %d is %s at %d: %s", saved.Index, again.Outcome, again.Index, again.Reason)
		}
		if again := g.save(0, copied); again.index != first.index {
			t.Errorf("the copy at %d is now at %d", first.index, again.index)
		}
		g.logs(1, copied, order)
		g.restart()
	}
}

func TestAnOrderAndItsCopyInOneRequestAreLoggedOnceEach(t *testing.T) {
	g := newLessee(t)
	copied := g.rename("Rightful")
	order := asOrder(copied)
	batch := []server.Submission{copied, order, order, copied}
	var r []server.Result
	g.eventually("all are saved", func() bool {
		r = g.at(0).Submit(t.Context(), batch)
		return r[0].Outcome == api.Saved && r[1].Outcome == api.Saved && r[2].Outcome == api.Saved && r[3].Outcome == api.Saved
	})
	if r[0].Index >= r[1].Index || r[2].Index != r[1].Index || r[3].Index != r[0].Index {
		t.Errorf("got %+v", r)
	}
	g.logs(1, copied, order)
}

func TestACopyOfALoggedOrderIsNotLogged(t *testing.T) {
	g := newLessee(t)
	copied := g.rename("Rightful")
	order := g.outcome(0, asOrder(copied))
	for range 2 {
		if result := g.outcome(0, copied); result.Outcome != api.Saved || result.Index != order.Index {
			t.Errorf("the order is at %d, and its copy is %s at %d: %s", order.Index, result.Outcome, result.Index, result.Reason)
		}
		g.logs(1, asOrder(copied))
		g.logs(0, copied)
		g.restart()
	}
}

func TestOrderIsNotCalledSavedWhereOnlyAContactsCopyIs(t *testing.T) {
	g := newLessee(t)
	copied := g.get()
	first := g.save(0, copied)
	for range 2 {
		// The numbers have moved, so the order can do nothing.
		if result := g.outcome(0, asOrder(copied)); result.Outcome != api.Refused || !strings.Contains(result.Reason, "no order") {
			t.Errorf("the order is %s at %d, and its copy is at %d: %s", result.Outcome, result.Index, first.index, result.Reason)
		}
		g.logs(1, copied)
		g.logs(0, asOrder(copied))
		g.restart()
	}
}

func TestOrderAndItsCopyStayLoggedOnceEachAcrossFailovers(t *testing.T) {
	g := lesseeOf(newRegistry(t, 3))
	r := g.race("Rightful")
	for range 2 { // the leader that logs the order has not logged the copy, and the next has logged neither
		lost := g.leading()
		g.kill(lost)
		order := g.save(g.follower(), r.order)
		g.hold(order)
		g.comesBack(r.copied, order)
		g.start(lost)
		g.hold(order)
		g.comesBack(r.copied, order)
	}
}

func TestOrderKeepsItsOutcomeWhenItsTrusteeIsReplaced(t *testing.T) {
	testenv.Slow(t)
	g := lesseeOf(newRegistry(t, 3))
	won := g.race("Saved")
	order := g.save(0, won.order)
	g.hold(order)
	unsent := g.race("Unsent")
	g.replaceTrustee()
	// This is no order, since it comes too late, but the log has the very bytes.
	late := g.rename("Late")
	late.Change.Sign(trusteeKey)
	own := g.save(0, late)
	for range 2 {
		g.comesBack(won.copied, order, unsent.copied, own)
		g.refusesOrder(unsent.order, false)
		g.restartAll()
	}
}

func TestOrderKeepsItsOutcomeAfterARecovery(t *testing.T) {
	g := newLessee(t)
	won, voided := g.race("Saved"), g.race("Voided")
	order, voidedOrder := g.save(0, won.order), g.save(0, voided.order)
	g.hold(voidedOrder)
	unsent := g.race("Unsent")
	seed := g.recoverWithout(voided.copied, voidedOrder) // a ruling must name both
	check(t, os.Rename(g.data(0), g.data(0)+".suspect"))
	g.startFrom(0, seed)
	g.hold(order)
	g.comesBack(won.copied, order, voided.copied, voidedOrder, unsent.copied)
	g.refusesOrder(unsent.order, true)
}

func TestSavedOrderIsFoundThoughTheLeaderNamesTheCopy(t *testing.T) {
	g := lesseeOf(newRegistry(t, 3))
	r := g.race("Rightful")
	order := g.save(0, r.order)
	later := g.save(0, g.fresh()) // so that the order is no longer in the leader's last draft
	g.hold(order, later)
	follower := g.follower()
	for i := range g.running {
		if i != follower { // it now answers as release 0.4.0 does, with the first entry that has the ID
			g.at(i).recent.add(map[entry.ID]uint64{orderKey(r.order.Change.ID()): uint64(r.copied.index)}, uint64(later.index))
		}
	}
	if again := g.outcome(follower, r.order); again.Outcome != api.Saved || again.Index != order.index {
		t.Errorf("the order at %d is %s at %d: %s", order.index, again.Outcome, again.Index, again.Reason)
	}
}

func TestReplicaThatMayBeBehindRefusesNoOrderForGood(t *testing.T) {
	testenv.Slow(t)
	g := newLessee(t)
	copied := g.save(0, g.get())
	g.silence("w1", "w2", "w3", "w4")
	if r := g.submit(0, asOrder(copied.Submission)); r.Outcome != api.Unknown && !r.Retry {
		t.Errorf("with no word on how long the log is, the order is %s: %s", r.Outcome, r.Reason)
	}
}

func TestContactsCopyDoesNotSettleAnOrderThatALostLeaderHad(t *testing.T) {
	g := newLessee(t)
	r, order := g.at(0), g.race("Rightful").order
	if d := r.finder.unlessSaved(t.Context(), r.finder.submitted(order.Change), inDoubt(errLeaderLost)); d.Outcome != api.Unknown {
		t.Errorf("got %+v", d)
	}
}

func TestSavedChangeIsNotLoggedAgainOnceItsSignersAreTrustees(t *testing.T) {
	testenv.Slow(t)
	g := lesseeOf(newRegistry(t, 3))
	early := g.rename("Old")
	early.Change.Sign(testKey("successor"))
	first := g.save(0, early)
	g.hold(first)
	g.hold(g.save(0, g.rename("New")))
	g.replaceTrustee()
	g.comesBack(first)
	g.restartAll()
	g.comesBack(first)
}

// A follower that has yet to apply an upkeep does not know the new trustees, and so passes on what the leader says.
func TestLeaderNamesNoContactsCopyToAFollowerThatCannotTellItFromTheOrder(t *testing.T) {
	g := lesseeOf(newRegistry(t, 3))
	copied := g.save(0, g.get())
	g.hold(copied)
	g.replaceTrustee()
	order := &entry.Change{Context: copied.Change.Context, Stamp: copied.Change.Stamp, Op: copied.Change.Op}
	order.Sign(testKey("successor"))
	var d decision
	g.eventually("the leader decides", func() bool {
		follower := g.at(g.follower())
		d = follower.ask(t.Context(), follower.raftStatus(), []server.Submission{{Change: order}}, submitTimeout)[0]
		return d.Outcome != api.Unknown && !d.Retry
	})
	if d.Outcome != api.Refused || !strings.Contains(d.Reason, "no order") {
		t.Errorf("the order is %s at %d, and its copy is at %d: %s", d.Outcome, d.Index, copied.index, d.Reason)
	}
}
