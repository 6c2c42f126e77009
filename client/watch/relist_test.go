package watch

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// passRecovery runs the watch up to a recovery, and relists only if that asks for it.
func (s *scene) passRecovery(edits ...func(*trust.Record)) {
	s.recover(edits...)
	s.options.Relist = s.events()[0].Relist
	s.events()
}

func TestAHolderWhoDoesAsARecoveryAsksIsNotAccusedOfItsOwnChanges(t *testing.T) {
	for name, forge := range map[string]func(s *scene) []entry.Op{
		"a higher threshold": func(s *scene) []entry.Op { return []entry.Op{s.need(entry.RoleTransfer, 2)} },
		"a revocation": func(s *scene) []entry.Op {
			return []entry.Op{&entry.SetRole{Holder: s.alice, Key: key("ALICE"), Role: entry.RoleTransfer}}
		},
		"fewer roles":     func(s *scene) []entry.Op { return []entry.Op{s.add("ALICE", entry.RoleEdit)} },
		"a removal twice": func(s *scene) []entry.Op { return []entry.Op{s.remove("ALICE"), s.remove("ALICE")} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScene(t)
			s.position = Position{Next: 1}
			for _, op := range forge(s) {
				s.void(s.log(s.Change(op, "THIEF")))
			}
			s.events()
			s.passRecovery()
			s.Do(s.sale("10.1.5.0/24"), deal...)
			s.wantForeign()
		})
	}
}

// The intruder writes the state that a first run believes, and needs no entry that names the holder for that.
func TestWhatAFirstRunBelievedOfAnIntruderDoesNotOutlastTheRecovery(t *testing.T) {
	s := newScene(t)
	falsified := s.Clone()
	unlogged := s.Change(&entry.Withdraw{Holder: s.thief}, "THIEF")
	falsified.Forge(s.Change(s.add("intruder", entry.AllRoles), "ALICE"), unlogged)
	falsified.Forge(s.Change(s.sale("10.1.5.0/24"), "ALICE", "THIEF"), unlogged)
	s.Pad(int(uint64(falsified.View().Tree.N) - s.size()))
	s.position = Position{}
	s.runOn(falsified)
	s.passRecovery()
	s.wantForeign(s.editBy("intruder"), s.stealUnnamed("10.1.5.0/24"))
}

func TestARecoveryAsksForRelistingOnlyIfItJudgesWhatTheWatchBelieved(t *testing.T) {
	s := newScene(t)
	edit := s.editBy("ALICE")
	void := rules.Void{Index: s.size() - 2, ID: edit}
	s.startAfresh()
	believing := s.position
	s.recover()
	s.recover()
	s.recover(func(record *trust.Record) { record.Ruling.Void = []rules.Void{void} })
	for from, want := range map[Position][3]bool{believing: {true, false, true}, {Next: 1}: {}} {
		s.position = from
		events := s.events()
		if e := events[len(events)-3:]; [3]bool{e[0].Relist, e[1].Relist, e[2].Relist} != want {
			t.Errorf("from %s it printed %v", from, e)
		}
	}
}

func TestAKeyOfABranchThatWasGivenUpDoesNotCountByAnOldPosition(t *testing.T) {
	s := newScene(t)
	branch := s.Clone()
	branch.Do(s.add("intruder", entry.AllRoles), "ALICE")
	s.runOn(branch)
	s.position.Keys = s.roster() + "/7." + key("intruder").String()
	s.recover(givingUp(branch))
	s.wantForeign(s.editBy("intruder"))
}
