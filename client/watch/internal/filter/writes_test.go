package filter

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
)

func TestAnAssignmentThatIsLoggedAgainIsMarked(t *testing.T) {
	w := newWatched(t, rules.Version, 0)
	if m, out, _ := w.log(w.record(entry.KindAssignment, entry.CodeCreateRecord, field("netname", "SHOP")), "one"); out.Fault != 0 || m.Doubt != "" || m.Confirm {
		t.Fatalf("the honest change is judged %v, and has the mark %q, %v", out.Fault, m.Doubt, m.Confirm)
	}
	if m, _, _ := w.apply(w.logged[len(w.logged)-1]); m.Doubt == "" && !m.Confirm {
		t.Error("the copy has no mark")
	}
}
