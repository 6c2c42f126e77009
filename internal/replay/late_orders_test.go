package replay

import (
	"testing"

	"meridian.example/cadastre/rules"
)

func TestEveryReplayFindsALateOrder(t *testing.T) {
	for _, version := range []uint64{3, 4} {
		for _, later := range []string{"edit beta 10.1/24 descr=later", "create beta 10.1/24 descr=later", "delete beta 10.1/24"} {
			s := parseScript(t, swellingHolders+`
				registrar+a transfer pool alpha 10.1/16
				a create alpha 10.1/24 descr=first
				draft held t1+t2 create alpha 10.1/24 descr=earlier
				a+b+registrar transfer alpha beta 10.1/24 keep
				t1+t2 `+later+`
				a+b+registrar transfer beta alpha 10.1/24 keep
				late: send held
				t1+t2 create alpha 10.1/24 descr=afresh`)
			s.epochs[0].Version = version
			s.checkEveryWay(rules.Ruling{VoidIrregular: &rules.Stretch{End: s.size()}}, map[string]string{"late": "late-order"})

			// Releases up to 0.10.0 saved no remark on the later order.
			old := s.run(s.job(s.labels["late"]))
			old.remarks = nil
			job := s.job(s.size())
			job.From = s.ofRelease11(old)
			if got := s.remarksOf(s.run(job)); got["late"] != "late-order" {
				t.Errorf("after an earlier release's progress, the remarks are %v", got)
			}
		}
	}
}
