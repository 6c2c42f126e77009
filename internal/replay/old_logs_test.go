package replay

import (
	"testing"

	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// saleAfterOrdersOutOfTurn returns the verdict on an honest sale that 0.4.0 logged, once an order on other numbers is voided.
func saleAfterOrdersOutOfTurn(t *testing.T) *verdict.Verdict {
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
	return sale(voiding)
}

// Released certificates sign this verdict. See docs/spec/old-logs.md and journal/bugs/rules-recovery-drops-an-unrelated-sale.md.
func TestOldRulesStillDropASaleWithAnUnrelatedOrder(t *testing.T) {
	if v := saleAfterOrdersOutOfTurn(t); v == nil || v.Fault != rules.Superseded {
		t.Errorf("the sale was superseded once an order on other numbers was voided, and now has the verdict %+v", v)
	}
}

// These take a second meaning for old entries, which a record would have to name. See journal/old-entries-again.md.

func TestKnownIssueAnOldSaleFallsWithAnUnrelatedOrder(t *testing.T) {
	if v := saleAfterOrdersOutOfTurn(t); v != nil {
		t.Skipf("known issue: a saved sale is %s once an order on other numbers is voided", v.Fault)
	}
}

func TestKnownIssueALateOrderOfOldRulesUndoesALaterOne(t *testing.T) {
	s := parseScript(t, swellingHolders+`
		registrar+a transfer pool alpha 10.1/16
		a create alpha 10.1/24 descr=first
		draft held t1+t2 create alpha 10.1/24 descr=earlier
		a+b+registrar transfer alpha beta 10.1/24 keep
		t1+t2 edit beta 10.1/24 descr=later
		a+b+registrar transfer beta alpha 10.1/24 keep
		late: send held`)
	s.epochs[0].Version = 4
	if s.run(s.job(s.size())).Quarantine.Find(s.labels["late"]) == nil {
		t.Skip("known issue: the earlier order stands, until the trustees void it")
	}
}
