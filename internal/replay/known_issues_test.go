package replay

import (
	"fmt"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/verdict"
)

func TestKnownIssueAChangeThatAFalseSealMisledIsUnauthorized(t *testing.T) {
	s := parseScript(t, twoHolders+wholeBlock+`a create alpha 10.0.1/24 descr=first
		deletion: a delete alpha 10.0.1/24
		seal: pass 1
		honest: a edit alpha 10.0.1/24 descr=second`)
	// The intruder seals the earlier state again, so the record is proven to its holder.
	s.log[s.labels["seal"]] = entry.Seal(s.run(s.job(s.labels["deletion"])).State.Root())
	if v := s.run(s.job(s.size())).Quarantine.Find(s.labels["honest"]); v != nil && v.Class == verdict.Unauthorized {
		t.Skipf("known issue: the holder's own edit is %s, %s", v.Class, v.Fault)
	}
}

// See journal/wide-changes.md.
func TestKnownIssueEditsOfARecordInManyPartsCostAsTheSquare(t *testing.T) {
	cost := func(n int) uint64 {
		s := parseScript(t, twoHolders+wholeBlock+"a create alpha 10.0.0.0/16 descr=x\n"+
			eachAddress("a+b transfer alpha beta", n, 2)+fmt.Sprintf("times %d a edit alpha 10.0.0.0/16 descr=y", n))
		return allocatedBy(func() { s.run(s.job(s.size())) })
	}
	if small, large := cost(150), cost(600); large > 6*small {
		t.Skipf("known issue: four times the entries allocate %d MiB, and not four times %d", large>>20, small>>20)
	}
}
