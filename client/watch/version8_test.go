package watch

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/rules"
)

func (s *scene) limit(name, numbers string) entry.Op {
	op := s.add(name, entry.RoleEdit)
	op.Range = block(numbers)
	return op
}

// assignBy logs an assignment of ALICE's.
func (s *scene) assignBy(name, numbers string) entry.ID {
	op := &entry.RecordOp{
		Action: entry.CodeCreateRecord, Holder: s.alice, Name: entry.Name{Kind: entry.KindAssignment, Range: block(numbers)},
		Addresses: block(numbers), Fields: entry.Fields{}.With("descr", name),
	}
	return s.log(s.Change(op, name))
}

func TestAChangeBeyondAKeysRangeIsFlagged(t *testing.T) {
	for _, firstRunIsLater := range []bool{false, true} {
		s := newScene(t)
		if s.Do(s.limit("customer", "10.1.4.0/24"), "ALICE"); firstRunIsLater {
			s.startAfresh()
		}
		s.events() // so that the range must last in the position
		s.assignBy("customer", "10.1.4.0/25")
		s.wantForeign(s.assignBy("customer", "10.1.4.0/23"), s.editBy("customer"))

		lifted := s.log(s.Change(s.add("customer", entry.RoleEdit), "customer"))
		s.wantForeign(lifted, s.assignBy("customer", "10.1.5.0/24"))
		s.Do(s.add("customer", entry.RoleEdit), "ALICE")
		s.assignBy("customer", "10.1.5.0/24")
		s.wantForeign()
	}
}

func TestAFirstRunBelievesNoRangeThatOnlyTheRegistryLifted(t *testing.T) {
	s := newScene(t)
	s.Do(s.limit("customer", "10.1.4.0/24"), "ALICE")
	lift := s.add("customer", entry.RoleEdit)
	s.Forge(s.Change(lift, "ALICE"), s.Change(lift, "customer"))
	s.startAfresh()
	s.wantForeign(s.assignBy("customer", "10.1.5.0/24"))
}

func TestAPutContactUnderVersion7IsCalledUnknown(t *testing.T) {
	s := newSceneOn(t, servertest.NewUnder(t, rules.SetsVersion), new(mirror))
	put := s.add("customer", entry.RoleEdit)
	put.Put = true
	for _, e := range s.wantForeign(s.log(s.Change(put, "ALICE"))) {
		if e.Reason != "unknown-operation" {
			t.Errorf("the reason is %q: %v", e.Reason, e)
		}
	}
}
