package recovery_test

import "testing"

func TestAWithdrawnDraftLeavesNoClosedEpochsSealsToAScan(t *testing.T) {
	s, seal, _ := afterAFalseSeal(t, honestlyWide, func(revival) {})
	draft := s.options.Ruling
	s.options.Ruling, s.options.Allowance = nil, nil
	must(s.audit(t.Context())) // which lists what is to be kept
	s.recover()
	s.options = s.attempt("third")
	s.options.Ruling, s.options.Allowance = draft, noWideChange
	must(s.audit(t.Context()))
	s.options.Ruling = nil
	if f := must(s.audit(t.Context())).Findings; len(f.Seals.Left) > 0 {
		t.Errorf("without the draft the seals are still %+v", f.Seals)
	} else if f.FirstFalseSeal(seal) != seal {
		t.Errorf("entry %d is a false seal, and the seals are %+v", seal, f.Seals)
	}
}
