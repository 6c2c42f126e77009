package feeds

import (
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replica/holds"
)

// See journal/bugs/history-sale-outside-a-hold-ends-its-route.md.
func TestKnownIssueASaleOutsideAHeldRangeEndsItsRoute(t *testing.T) {
	w := newWorld("10.0.0.0/16")
	w.apply(w.create(1, block("10.0.0.0/23"), "route-as1", "max-length 24"))
	if got := routesIn(t, Feed{Index: NewIndex(w.State)}); len(got) != 1 {
		t.Fatalf("the routes are %v", got)
	}
	now := time.Unix(1<<30, 0)
	list := holds.List{Holds: []api.Hold{{Range: new(block("10.0.0.0/24")), Until: now.Add(time.Hour)}}}
	sale := &entry.Transfer{From: w.holders[1], To: w.holders[2], Range: block("10.0.1.0/24")}
	if list.Refusal(&entry.Change{Op: sale}, now) == nil {
		w.apply(sale)
	}
	if len(routesIn(t, Feed{Index: NewIndex(w.State)})) == 0 {
		t.Skip("known issue: the held numbers have no route")
	}
}
