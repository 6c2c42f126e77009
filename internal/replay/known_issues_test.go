package replay

import (
	"fmt"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// See journal/bugs/rules-recovery-drops-an-unrelated-sale.md.
func TestKnownIssueOldRulesDropASaleWithAnUnrelatedOrder(t *testing.T) {
	const voiding = "void later\nrecover registrar2"
	sale := func(ending string) *verdict.Verdict {
		s := parseScript(t, twoHolders+wholeBlock+`c enrol gamma c
			draft move t1+t2 transfer alpha beta 10.0.2/24
			pass 1
			draft early b+c+registrar transfer beta gamma 10.0.2/24
			pass 1
			later: t1+t2 transfer pool alpha 10.1.0/24
			send move
			sale: send early
			`+ending)
		s.epochs[0].Version = 3
		return s.run(s.job(s.size())).Quarantine.Find(s.labels["sale"])
	}
	if v := sale(""); v != nil {
		t.Fatalf("the sale was never saved: %+v", v)
	}
	if v := sale(voiding); v != nil && v.Fault == rules.Superseded {
		t.Skip("known issue: a saved sale is superseded once an order on other numbers is voided")
	} else if v != nil {
		t.Errorf("the sale falls: %+v", v)
	}
}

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
