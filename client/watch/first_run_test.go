package watch

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"meridian.example/cadastre/client/watch/internal/filter"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

func TestAFirstWatchCountsNoPlantedKey(t *testing.T) {
	forge := func(s *scene, signers ...string) {
		op := s.add("planted", entry.AllRoles)
		s.Forge(s.Change(op, "heir", "second"), s.Change(op, signers...))
	}
	for name, plant := range map[string]func(s *scene){
		"by a stranger":    func(s *scene) { forge(s, "THIEF") },
		"by a removed key": func(s *scene) { forge(s, "ALICE") },
		"by no entry": func(s *scene) {
			s.Forge(s.Change(s.add("planted", entry.AllRoles), "heir"), s.Change(&entry.Withdraw{Holder: s.thief}, "THIEF"))
		},
		"behind its own details": func(s *scene) {
			forge(s, "THIEF")
			s.save(s.Change(&entry.SetDetails{Holder: s.alice, Key: key("planted"), Details: entry.Hash{1}}, "planted"))
		},
		"by one manager of two": func(s *scene) {
			s.Do(s.need(entry.RoleManage, 2), "heir")
			forge(s, "heir")
		},
		"by one key where two are demanded": func(s *scene) {
			s.Do(s.demand("2"), "heir", "second")
			forge(s, "heir")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.Do(s.add("heir", entry.AllRoles), "ALICE")
			s.Do(s.remove("ALICE"), "heir")
			s.Do(s.add("second", entry.AllRoles), "heir")
			plant(s)
			s.startAfresh()
			s.wantWarning(key("planted").String())
			s.routeBy("heir", "second")
			s.wantForeign(s.editBy("planted"))
			s.options.Relist = true
			s.wantForeign(s.editBy("planted"))
		})
	}
}

func TestAWatchFromAnIndexJudgesByTheThresholdOfItsOwnEntry(t *testing.T) {
	s := newScene(t)
	s.Do(s.add("clerk", entry.AllRoles), "ALICE")
	s.Do(s.need(entry.RoleTransfer, 2), "ALICE")
	s.position = Position{Next: s.size()}
	theft := s.log(s.Change(s.sale("10.1.5.0/24"), deal...))
	s.Do(s.need(entry.RoleTransfer, 1), "ALICE")
	s.wantForeign(theft)
}

func TestARoutingChangeByTheHoldersOwnKeyIsToConfirm(t *testing.T) {
	s := newScene(t)
	set := routes.Set{Name: "AS64500:AS-CUSTOMERS"}
	for _, field := range []string{"route-as64666", routes.FieldProviders, routes.FieldNameServers, routes.FieldDS, set.Field()} {
		for _, value := range []string{"24", ""} {
			written := entry.Fields{}.With(field, value)
			s.want("flagged", Event.Flagged, []entry.ID{
				s.log(s.Change(s.writeOwn(entry.CodeEditRecord, written), "ALICE")),
				s.log(s.Change(s.writeOwn(entry.CodeCreateRecord, written.WithMergeFlag()), "ALICE")),
			})
		}
	}
}

func TestAnEditThatIsLoggedAgainIsToConfirm(t *testing.T) {
	var edits sync.Map // by scene, since those run in parallel
	describe := func(s *scene, text string) *entry.Change {
		return s.Change(s.writeOwn(entry.CodeEditRecord, entry.Fields{}.With("descr", text)), "ALICE")
	}
	inEveryForm(t, func(s *scene) {
		edit := describe(s, "old")
		edits.Store(s, edit)
		s.log(edit)
	}, func(s *scene) {
		s.log(describe(s, "new"))
		s.want("flagged", Event.Flagged, nil)
		edit, _ := edits.Load(s)
		s.want("flagged", Event.Flagged, []entry.ID{s.log(edit.(*entry.Change))})
	})
}

func TestACountryIsToConfirmOnlyWhereAStoredStatusMakesItAFact(t *testing.T) {
	assign := func(s *scene, numbers string, written entry.Fields) *entry.Change {
		name := entry.Name{Kind: entry.KindAssignment, Range: block(numbers)}
		return s.Change(&entry.RecordOp{Action: entry.CodeCreateRecord, Holder: s.alice, Name: name, Addresses: name.Range, Fields: written.WithMergeFlag()}, "ALICE")
	}
	independent, moved := entry.Fields{}.With("status", "ASSIGNED PI"), entry.Fields{}.With("country", "UG")
	inEveryForm(t, func(s *scene) { s.save(assign(s, "10.1.5.0/24", independent)) }, func(s *scene) {
		s.save(assign(s, "10.1.6.0/24", independent))
		s.events()
		s.log(assign(s, "10.1.7.0/24", moved))
		s.want("flagged", Event.Flagged, []entry.ID{s.log(assign(s, "10.1.5.0/24", moved)), s.log(assign(s, "10.1.6.0/24", moved))})
	})
}

func TestAPurchaseThatNoRegistrarApprovedIsToConfirm(t *testing.T) {
	s := newScene(t)
	s.want("flagged", Event.Flagged, []entry.ID{s.save(s.Change(s.purchase("10.2.5.0/24"), "ALICE", "THIEF"))})
}

func TestASetsShortNameIsToConfirm(t *testing.T) {
	s := newScene(t)
	op := s.writeOwn(entry.CodeEditRecord, entry.Fields{}.With(routes.FieldAliases, "AS64500:AS-BIG"))
	s.want("flagged", Event.Flagged, []entry.ID{s.log(s.Change(op, "ALICE"))})
}

func TestAPositionKeepsItsKeysWhateverTheAssignments(t *testing.T) {
	contacts, records := filter.Listed(9, 2, 2, true), new(filter.Records)
	contacts.Believe(key("ALICE"), entry.AllRoles, number.Range{}, 2)
	for i := range maxListBytes {
		records.Given = append(records.Given, block(fmt.Sprintf("10.%d.%d.0/24", i/256, i%256)))
	}
	home, abroad := overflow{t.TempDir()}, overflow{t.TempDir()}
	p, err := Position{Epoch: 1, Next: 9, Holder: entry.ID{1}.String(), Keys: formatKeys(&contacts) + formatRecords(records)}.shortened(home)
	logtest.Must(t, err)
	p, err = ParsePosition(p.String())
	logtest.Must(t, err)
	for o, wantRecords := range map[overflow]*filter.Records{home: records, abroad: nil} {
		if got, err := p.contacts(o); err != nil || !reflect.DeepEqual(got, &contacts) {
			t.Errorf("with the file: %v, the contacts are %v, %v", o == home, got, err)
		}
		if got, err := p.records(o); err != nil || !reflect.DeepEqual(got, wantRecords) {
			t.Errorf("with the file: %v, the records are wrong: %v", o == home, err)
		}
	}
}

func TestAFirstWatchShowsTheRoutesInForce(t *testing.T) {
	s := newScene(t)
	s.save(s.Change(s.writeOwn(entry.CodeCreateRecord, entry.Fields{}.With("route-as64666", "max-length 24").WithMergeFlag()), "ALICE"))
	var shown []string
	s.options.InForce = func(_ entry.HolderID, lines []string) { shown = append(shown, lines...) }
	s.startAfresh()
	if s.events(); len(shown) != 1 || !strings.Contains(shown[0], "AS64666") {
		t.Errorf("two runs show %q", shown)
	}
}

func TestAFirstWatchShowsTheSetsInForce(t *testing.T) {
	s := newSceneOn(t, servertest.NewUnder(t, rules.SetsVersion), new(mirror))
	s.Do(&entry.AddNumbers{Range: servertest.Range("AS64496-AS64511")}, "registrar")
	s.Do(&entry.Transfer{From: entry.Pool, To: s.alice, Range: servertest.Range("AS64496-AS64499")}, "ALICE", "registrar")
	s.Member("NEIGHBOUR", "AS64500")
	s.ChangeSet("NEIGHBOUR", rules.SetAdd, "AS64500:AS-OTHER", "AS1")
	var want []string
	for i := range 2*state.DefaultLimit + 1 {
		name := fmt.Sprintf("AS64497:AS-%04d", i)
		s.ChangeSet("ALICE", rules.SetAdd, name, "AS1", "AS64666")
		want = append(want, routes.Set{Name: name, Members: []string{"AS1", "AS64666"}}.String())
	}
	var shown []string
	s.options.InForce = func(_ entry.HolderID, lines []string) { shown = append(shown, lines...) }
	s.startAfresh()
	if s.events(); !slices.Equal(shown, want) {
		t.Errorf("two runs show %d sets, want %d: %q", len(shown), len(want), shown)
	}
}
