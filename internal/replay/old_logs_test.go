package replay

import (
	"testing"

	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// Released certificates sign this verdict. See docs/spec/old-logs.md and journal/bugs/rules-recovery-drops-an-unrelated-sale.md.
func TestOldRulesStillDropASaleWithAnUnrelatedOrder(t *testing.T) {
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
	if v := sale(voiding); v == nil || v.Fault != rules.Superseded {
		t.Errorf("the sale was superseded once an order on other numbers was voided, and now has the verdict %+v", v)
	}
}
