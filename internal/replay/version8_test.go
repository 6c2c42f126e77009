package replay

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

func TestAChangeThatAFalseSealMisledIsNotCalledUnauthorized(t *testing.T) {
	s := parseScript(t, twoHolders+wholeBlock+`a create alpha 10.0.1/24 descr=first
		deletion: a delete alpha 10.0.1/24
		seal: pass 1
		honest: a edit alpha 10.0.1/24 descr=second`)
	// The intruder seals the earlier state again, so the record is proven to its holder.
	s.log[s.labels["seal"]] = entry.Seal(s.run(s.job(s.labels["deletion"])).State.Root())
	job := s.job(s.size())
	for version, want := range map[uint64]verdict.Class{rules.SetsVersion: verdict.Unauthorized, rules.PutVersion: verdict.Inapplicable} {
		job.Rules = version // as the record of the recovery that certifies it names
		if v := s.run(job).Quarantine.Find(s.labels["honest"]); v == nil || v.Class != want {
			t.Errorf("under version %d, the holder's own edit has the verdict %+v", version, v)
		}
	}
}
