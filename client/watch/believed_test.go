package watch

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

var formsOfKeys = map[string]func(*scene) string{
	"whole": func(s *scene) string { return s.position.Keys }, "0.7.0": (*scene).roster, "0.6.0": (*scene).fingerprints,
}

func TestAThresholdThatFallsOnlyInTheStateDoesNotPassASaleByTooFew(t *testing.T) {
	for name, keys := range formsOfKeys {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.Do(s.add("clerk", entry.RoleTransfer), "ALICE")
			s.Do(s.need(entry.RoleTransfer, 2), "ALICE")
			s.startAfresh()
			s.position.Keys = keys(s)
			sale := s.Change(s.sale("10.1.5.0/24"), "clerk", "THIEF", "registrar")
			s.Forge(s.Change(s.need(entry.RoleTransfer, 1), "ALICE"), sale)
			s.wantForeign(sale.ID())
		})
	}
}

func TestARemovedKeyDoesNotCountThoughTheListShowsAThresholdThatItsRemovalMisses(t *testing.T) {
	s := newScene(t)
	s.Do(s.add("clerk", entry.AllRoles), "ALICE")
	s.startAfresh()
	s.position.Keys = s.fingerprints()
	removal := s.Change(s.remove("clerk"), "ALICE")
	s.Forge(s.Change(s.need(entry.RoleManage, 2), "ALICE"), removal)
	theft := s.Do(s.sale("10.1.5.0/24"), "clerk", "THIEF", "registrar")
	s.Do(s.sale("10.1.6.0/24"), deal...)
	s.wantForeign(removal.ID(), theft)
}

func TestASaleByAKeyThatWasAddedUnderAFalseThresholdIsFlagged(t *testing.T) {
	for name, keys := range formsOfKeys {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.Do(s.add("clerk", entry.AllRoles), "ALICE")
			s.Do(s.need(entry.RoleTransfer, 2), "ALICE")
			s.Do(s.need(entry.RoleManage, 2), "ALICE")
			s.startAfresh()
			s.position.Keys = keys(s)
			s.Forge(s.Change(s.need(entry.RoleManage, 1), "ALICE", "clerk"), s.Change(&entry.Withdraw{Holder: s.thief}, "THIEF"))
			want := []entry.ID{s.Do(s.add("intruder", entry.AllRoles), "clerk"), s.Do(s.sale("10.1.5.0/24"), "clerk", "intruder", "THIEF", "registrar")}
			s.Do(s.sale("10.1.6.0/24"), "ALICE", "clerk", "THIEF", "registrar")
			s.wantForeign(want...)
		})
	}
}

func TestAnOldPositionFlagsASaleUnderTwoFalseThresholds(t *testing.T) {
	s := newScene(t)
	s.Do(s.add("clerk", entry.RoleManage), "ALICE")
	s.Do(s.add("seller", entry.RoleTransfer), "ALICE")
	roles := []entry.Roles{entry.RoleTransfer, entry.RoleManage}
	for _, role := range roles {
		s.Do(s.need(role, 2), "ALICE")
	}
	s.startAfresh()
	s.position.Keys = s.fingerprints()
	for _, role := range roles {
		s.Forge(s.Change(s.need(role, 1), "ALICE", "clerk"), s.Change(&entry.Withdraw{Holder: s.thief}, "THIEF"))
	}
	s.wantForeign(s.Do(s.add("intruder", entry.AllRoles), "clerk"), s.Do(s.sale("10.1.5.0/24"), "intruder", "THIEF", "registrar"))
}

func TestAKeyThatWasReplacedSinceAPositionCountsUntilThen(t *testing.T) {
	for name, keys := range formsOfKeys {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.startAfresh()
			s.position.Keys = keys(s)
			s.editBy("ALICE")
			s.Do(s.add("new", entry.AllRoles), "ALICE")
			s.Do(s.remove("ALICE"), "new")
			s.editBy("new")
			s.wantForeign(s.editBy("ALICE"))
		})
	}
}

func TestAnAdditionThatIsLoggedAgainBringsNoOtherKeyBack(t *testing.T) {
	s := newScene(t)
	s.Do(s.add("clerk", entry.AllRoles), "ALICE")
	s.Do(s.remove("clerk"), "ALICE")
	addition := s.Change(s.add("spare", entry.AllRoles), "ALICE")
	s.save(addition)
	s.startAfresh()
	s.log(addition)
	theft := s.save(s.Change(s.sale("10.1.5.0/24"), "clerk", "THIEF", "registrar"))
	s.log(s.Change(s.sale("10.1.6.0/24"), "spare", "THIEF", "registrar"))
	s.wantForeign(theft)
}

func TestAPositionWithVeryManyKeysFollowsThem(t *testing.T) {
	s := newScene(t)
	for i := range 250 {
		s.Do(s.add(fmt.Sprint("clerk", i), entry.AllRoles), "ALICE")
	}
	if s.startAfresh(); !strings.Contains(s.position.Keys, "#") {
		t.Fatal("the keys are too few to need a file")
	}
	s.Do(s.remove("clerk0"), "clerk1")
	s.Do(s.add("new", entry.AllRoles), "clerk2")
	s.editBy("new")
	if s.wantForeign(s.editBy("clerk0")); len(s.warnings) > 0 {
		t.Errorf("it warned %q", s.warnings)
	}
}

func TestARecoveryThatUndoesABelievedKeyDoesNotLowerTheThreshold(t *testing.T) {
	s := newScene(t)
	s.void(s.Do(s.add("undone", entry.AllRoles), "ALICE"))
	s.Do(s.add("second", entry.AllRoles), "ALICE")
	s.Do(s.need(entry.RoleTransfer, 2), "ALICE", "second")
	s.startAfresh()
	s.Do(s.add("ordered", entry.AllRoles), trustees...)
	s.events()
	s.recover()
	s.log(s.Change(s.sale("10.1.6.0/24"), "ordered", "second", "THIEF", "registrar"))
	s.wantForeign(s.log(s.Change(s.sale("10.1.5.0/24"), "ordered", "THIEF", "registrar")))
}

func TestKeysThatWereAddedSinceTheStartOutlastARulingOnAnotherChange(t *testing.T) {
	inBothKinds(t, func(_ *testing.T, s *scene) {
		undone := s.void(s.Do(s.add("undone", entry.AllRoles), "ALICE"))
		s.startAfresh()
		s.Do(s.add("first", entry.AllRoles), "ALICE")
		s.Do(s.add("second", entry.AllRoles), "first")
		s.wantForeign()
		s.recover(func(record *trust.Record) {
			record.Ruling.Void = []rules.Void{{Index: s.verdicts[0].Index, ID: undone}}
		})
		s.editBy("second")
		s.wantForeign(s.editBy("undone"))
	})
}

func TestNoUndoneForgeryFromBeforeTheFirstRunExcusesTheNextTheft(t *testing.T) {
	for name, forge := range map[string]func(s *scene, numbers string){
		"a gift": func(s *scene, numbers string) { s.void(s.log(s.Change(s.purchase(numbers), "THIEF", "registrar"))) },
		"stolen and given back": func(s *scene, numbers string) {
			s.void(s.stealUnnamed(numbers))
			s.void(s.Do(s.purchase(numbers), deal...))
		},
	} {
		for _, numbers := range []string{"10.1.5.0/24", "10.2.5.0/24"} {
			t.Run(name, func(t *testing.T) {
				s := newScene(t)
				s.Do(s.purchase("10.2.5.0/24"), deal...)
				forge(s, numbers)
				s.startAfresh()
				s.recover()
				if events := s.wantForeign(s.stealUnnamed(numbers)); !events[len(events)-1].Flagged() {
					t.Errorf("it printed %v", events)
				}
				s.wantForeign(s.resell(numbers))
			})
		}
	}
}
