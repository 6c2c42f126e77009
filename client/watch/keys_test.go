package watch

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/state"
)

// fingerprints returns ALICE's present contacts as release 0.6.0 wrote them in a position.
func (s *scene) fingerprints() string {
	holder, err := s.client.Holder(s.t.Context(), "ALICE")
	logtest.Must(s.t, err)
	var texts []string
	for _, contact := range holder.Contacts {
		text := contact.Key.String()
		if contact.Roles&entry.RoleTransfer != 0 {
			text += fmt.Sprintf(" transfer %d", holder.TransferThreshold)
		}
		sum := sha256.Sum256([]byte(text))
		texts = append(texts, hex.EncodeToString(sum[:12]))
	}
	return strings.Join(texts, ",")
}

// roster returns them as release 0.7.0 did.
func (s *scene) roster() string {
	holder, err := s.client.Holder(s.t.Context(), "ALICE")
	logtest.Must(s.t, err)
	text := fmt.Sprintf("%s,k%d.%d.true", s.fingerprints(), holder.TransferThreshold, holder.ManageThreshold)
	for _, contact := range holder.Contacts {
		text += fmt.Sprintf("/%d.%s", uint8(contact.Roles), contact.Key)
	}
	return text
}

// inEveryForm runs a test from a position of each release, and from the log's start. before sets the scene up to that position.
func inEveryForm(t *testing.T, before, test func(s *scene)) {
	for name, rewrite := range map[string]func(s *scene, p *Position){
		"whole": func(*scene, *Position) {},
		"0.7.0": func(s *scene, p *Position) {
			p.Keys, p.Sold, p.Told = s.roster(), "7.6.1:10.9.0.0/24,9:-"+entry.ID{1}.String(), "Dg"
		},
		"0.6.0":          func(s *scene, p *Position) { p.Keys = s.fingerprints() },
		"no keys":        func(_ *scene, p *Position) { *p = Position{Epoch: p.Epoch, Next: p.Next, Holder: p.Holder} },
		"an index alone": func(_ *scene, p *Position) { *p = Position{Next: p.Next} },
		"the start": func(s *scene, p *Position) {
			*p = Position{Next: 1}
			s.events()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScene(t)
			before(s)
			s.startAfresh()
			rewrite(s, &s.position)
			test(s)
		})
	}
}

func TestANewKeyCountsAndARemovedOneDoesNot(t *testing.T) {
	inEveryForm(t, func(s *scene) { s.Do(s.add("old", entry.AllRoles), "ALICE") }, func(s *scene) {
		added := s.Do(s.add("new", entry.AllRoles), "ALICE")
		s.editBy("new")
		s.log(s.Change(s.remove("old"), "new")) // the registry goes on listing it
		if events := s.wantForeign(s.editBy("old")); events[0].ID != added || !events[0].Confirm || events[1].Flagged() || !events[2].Confirm {
			s.t.Errorf("it printed %v", events)
		}
		s.editBy("new")
		s.wantForeign(s.editBy("old"), s.stealUnnamed("10.1.5.0/24"))
	})
}

func TestAKeyThatTooFewManagersAddedNeverCounts(t *testing.T) {
	inEveryForm(t, func(s *scene) {
		s.Do(s.add("clerk", entry.AllRoles), "ALICE")
		s.Do(s.need(entry.RoleManage, 2), "ALICE")
	}, func(s *scene) {
		forge := func(op entry.Op) entry.ID {
			s.Forge(s.Change(op, "ALICE", "clerk"), s.Change(op, "clerk"))
			logged, err := s.Entries(int64(s.size()-2), 1)
			logtest.Must(s.t, err)
			change, err := entry.ParseChange(logged[0])
			logtest.Must(s.t, err)
			return change.ID()
		}
		s.wantForeign(forge(s.add("intruder", entry.AllRoles)))
		s.wantForeign(forge(s.need(entry.RoleManage, 1)), forge(s.add("second", entry.AllRoles)), s.editBy("intruder"))
		s.editBy("clerk")
		s.wantForeign(s.editBy("second"))
	})
}

func TestAKeyDoesNotComeBackWhenItsAdditionIsLoggedAgain(t *testing.T) {
	var addition *entry.Change
	inTurn := func(s *scene) {
		addition = s.Change(s.add("clerk", entry.AllRoles), "ALICE")
		s.save(addition)
		s.Do(s.remove("clerk"), "ALICE")
	}
	for _, firstRunIsLater := range []bool{false, true} {
		s := newScene(t)
		if inTurn(s); firstRunIsLater {
			s.startAfresh()
		}
		s.Forge(s.Change(addition.Op, "ALICE"), addition)
		s.wantForeign(s.editBy("clerk"))
		s.Do(s.remove("clerk"), "ALICE")
		s.Do(addition.Op, "ALICE") // signed afresh
		s.editBy("clerk")
		s.wantForeign()
	}
}

func TestAnEnrolmentThatIsLoggedAgainBringsNoKeyBack(t *testing.T) {
	inEveryForm(t, func(s *scene) {
		s.Do(s.add("new", entry.AllRoles), "ALICE")
		s.Do(s.remove("ALICE"), "new")
	}, func(s *scene) {
		all, err := s.Entries(0, int(s.size()))
		logtest.Must(s.t, err)
		enrolment, err := entry.ParseChange(all[slices.IndexFunc(all, func(b []byte) bool { return entry.CodeOf(b) == entry.CodeEnrol })])
		logtest.Must(s.t, err)
		s.wantForeign(s.log(enrolment), s.editBy("ALICE"))
	})
}

func TestAThresholdFallsOnlyByAFreshChangeOfEnoughManagers(t *testing.T) {
	s := newScene(t)
	s.Do(s.add("clerk", entry.AllRoles), "ALICE")
	stale := s.Change(s.need(entry.RoleTransfer, 1), "ALICE")
	s.editBy("ALICE")
	s.Do(s.need(entry.RoleTransfer, 2), "ALICE")
	s.log(stale)
	s.wantForeign(s.log(s.Change(s.sale("10.1.5.0/24"), deal...)))
	s.Do(s.need(entry.RoleTransfer, 1), "ALICE")
	s.Do(s.sale("10.1.6.0/24"), deal...)
	s.wantForeign()
}

func TestAnOrderReplacesTheKeys(t *testing.T) {
	s := newScene(t)
	order := s.Do(&entry.BindKeys{Bindings: []entry.Binding{{Holder: s.alice}, {Holder: s.alice, Key: key("new")}}}, trustees...)
	s.editBy("new")
	s.wantForeign(order, s.editBy("ALICE"))
}

func TestAKeyThatWasDraftedBeforeTheFirstRunCountsOnceItIsRelisted(t *testing.T) {
	s := newScene(t)
	draft := s.Change(s.add("clerk", entry.RoleEdit), "ALICE")
	s.editBy("ALICE")
	s.startAfresh()
	s.save(draft)
	if e := s.wantForeign(s.editBy("clerk"))[0]; !e.Relist || !strings.Contains(e.String(), "--relist") {
		t.Errorf("the addition is %v", e)
	}
	s.editBy("clerk")
	planted := s.Change(s.add("intruder", entry.AllRoles), "THIEF")
	s.Forge(s.Change(planted.Op, "ALICE"), planted)
	s.options.Relist = true
	s.wantForeign(planted.ID(), s.editBy("intruder"))
	if len(s.believed) != 2 {
		t.Errorf("it showed %v", s.believed)
	}
}

func TestAWatchFromTheEntryThatGaveAKeyCountsIt(t *testing.T) {
	s := newScene(t)
	setup := entry.Setup{Contacts: []entry.Contact{s.add("BOB", entry.AllRoles).Contact}, TransferThreshold: 1, ManageThreshold: 1}
	enrolment := s.Change(&entry.Enrol{Fields: entry.Fields{}.With(entry.FieldHandle, "BOB"), Setup: setup}, "BOB", "registrar")
	binding := s.Change(&entry.BindKeys{Bindings: []entry.Binding{{Holder: s.alice, Key: key("new")}}}, trustees...)
	s.editBy("ALICE") // so that both were signed before the watch's first entry
	from := Position{Next: s.size()}
	s.save(binding)
	s.editBy("new")
	s.Do(&entry.SetFields{Holder: s.save(enrolment), Fields: entry.Fields{}.With("descr", "Bob")}, "BOB")
	s.position = from
	s.wantForeign(binding.ID())
	s.name, s.position = "BOB", from
	s.wantForeign()
}

func TestOnlyAFirstRunShowsTheContactsThatItBelieves(t *testing.T) {
	s := newScene(t)
	added := s.size()
	s.Do(s.add("clerk", entry.RoleEdit), "ALICE")
	s.startAfresh()
	if i := slices.IndexFunc(s.believed, func(c state.Contact) bool { return c.Key == key("clerk") }); len(s.believed) != 2 || s.believed[i].Index != added {
		t.Errorf("it showed %v", s.believed)
	}
	if s.events(); s.believed != nil {
		t.Errorf("the next run showed %v", s.believed)
	}
}

func TestAWatchThatIsToldToStartNowDoesSoWhateverKeysItIsGiven(t *testing.T) {
	s := newScene(t)
	s.Do(s.add("new", entry.AllRoles), "ALICE")
	s.position.Next = 0
	if events := s.events(); len(events) > 0 || len(s.believed) != 2 {
		t.Errorf("it printed %v, and believed %v", events, s.believed)
	}
}

func TestAKeyThatIsAddedWhileAWatchStartsCounts(t *testing.T) {
	s := newScene(t)
	addition := s.Change(s.add("clerk", entry.AllRoles), "ALICE")
	s.editBy("ALICE")
	var add sync.Once
	replica := proxy(t, s.URL(), func(_ http.ResponseWriter, request *http.Request) bool {
		if strings.Contains(request.URL.RawQuery, "holdings") {
			add.Do(func() { s.save(addition) })
		}
		return false
	})
	var err error
	s.client, err = client.New(s.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{replica}})
	logtest.Must(t, err)
	defer s.client.Close()
	s.startAfresh()
	s.editBy("clerk")
	s.wantForeign()
}

func TestAWatchThatResumesFromItsIndexAloneBelievesNoList(t *testing.T) {
	s := newScene(t)
	s.position = Position{Next: s.position.Next}
	s.Do(s.add("new", entry.AllRoles), "ALICE")
	s.Do(s.remove("ALICE"), "new")
	if s.wantForeign(s.stealUnnamed("10.1.5.0/24")); len(s.warnings)+len(s.believed) > 0 {
		t.Errorf("it warned %q, and believed %v", s.warnings, s.believed)
	}
	s.position = Position{Next: s.position.Next - 1} // where no watch stopped
	s.events()
	s.wantWarning("the position has no keys")
}
