package replica

import (
	"strings"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/server"
)

// asOrder returns the same change with only the trustees' signatures.
func asOrder(s server.Submission) server.Submission {
	order := &entry.Change{Context: s.Change.Context, Stamp: s.Change.Stamp, Op: s.Change.Op}
	order.Sign(trusteeKey)
	return server.Submission{Change: order, Documents: s.Documents}
}

func (g lessee) rename(name string) server.Submission {
	return g.sign(&entry.SetFields{Holder: g.id, Fields: entry.Fields{}.With("name", name)}, testKey("ACME"))
}

// outcome sends a change until it is saved, or refused for its own fault.
func (g lessee) outcome(s server.Submission) (result server.Result) {
	g.eventually("the change has an outcome", func() bool {
		result = g.submit(0, s)
		return result.Outcome != api.Unknown && !result.Retry
	})
	return result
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
	saved := g.outcome(order)
	holder, _ := g.at(0).line.Load().base().state.Holder(g.id)
	if saved.Outcome != api.Saved || holder.Fields.Map()["name"] != "Rightful" {
		t.Fatalf("the order is %s, and the name %q: %s", saved.Outcome, holder.Fields.Map()["name"], saved.Reason)
	}
	// Each of the two is logged once, and comes back at its own index.
	for range 2 {
		if again := g.outcome(order); again.Outcome != api.Saved || again.Index != saved.Index {
			t.Errorf("the order at %d is %s at %d: %s", saved.Index, again.Outcome, again.Index, again.Reason)
		}
		if again := g.save(0, copied); again.index != first.index {
			t.Errorf("the copy at %d is now at %d", first.index, again.index)
		}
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
}

func TestACopyOfALoggedOrderIsNotLogged(t *testing.T) {
	g := newLessee(t)
	copied := g.rename("Rightful")
	order := g.outcome(asOrder(copied))
	for range 2 {
		if result := g.outcome(copied); result.Outcome != api.Saved || result.Index != order.Index {
			t.Errorf("the order is at %d, and its copy is %s at %d: %s", order.Index, result.Outcome, result.Index, result.Reason)
		}
		g.restart()
	}
}

func TestOrderIsNotCalledSavedWhereOnlyAContactsCopyIs(t *testing.T) {
	g := newLessee(t)
	copied := g.get()
	first := g.save(0, copied)
	for range 2 {
		// The numbers have moved, so the order can do nothing.
		if result := g.outcome(asOrder(copied)); result.Outcome != api.Refused || !strings.Contains(result.Reason, "no order") {
			t.Errorf("the order is %s at %d, and its copy is at %d: %s", result.Outcome, result.Index, first.index, result.Reason)
		}
		g.restart()
	}
}
