package watch

import (
	"encoding/base64"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/number"
)

func (s *scene) demand(keys string) entry.Op {
	return &entry.SetFields{Holder: s.alice, Fields: entry.Fields{}.With("routing-threshold", keys)}
}

func (s *scene) writeOwn(action entry.Code, fields entry.Fields) entry.Op {
	numbers, err := number.Parse("10.1.5.0/24")
	logtest.Must(s.t, err)
	return &entry.RecordOp{Action: action, Holder: s.alice, Name: entry.Name{Kind: entry.KindHolding, Range: numbers}, Addresses: numbers, Fields: fields}
}

func (s *scene) routeBy(signers ...string) entry.ID {
	return s.log(s.Change(s.writeOwn(entry.CodeEditRecord, entry.Fields{}.With("route-as64500", "24")), signers...))
}

func demandTwoKeys(s *scene) {
	s.Do(s.add("second", entry.RoleTransfer), "ALICE")
	s.Do(s.demand("2"), "ALICE", "second")
}

func TestOneKeyDoesNotGetRoundADemandForTwoUnflagged(t *testing.T) {
	inEveryForm(t, demandTwoKeys, func(s *scene) {
		s.routeBy("ALICE", "second")
		s.editBy("ALICE")
		s.wantForeign()
		s.wantForeign(s.routeBy("ALICE"), s.log(s.Change(s.demand(""), "ALICE")), s.log(s.Change(s.add("twin", entry.AllRoles), "ALICE")))
		s.wantForeign(s.routeBy("ALICE"), s.routeBy("ALICE", "twin"))
		s.want("flagged", Event.Flagged, []entry.ID{s.log(s.Change(s.writeOwn(entry.CodeDeleteRecord, nil), "ALICE"))})
	})
}

func TestAWatchFollowsADemandAsItComesAndGoes(t *testing.T) {
	s := newScene(t)
	s.routeBy("ALICE")
	s.wantForeign()
	demandTwoKeys(s)
	s.wantForeign(s.routeBy("ALICE"))
	lowering := s.Change(s.demand(""), "ALICE", "second")
	s.log(lowering)
	s.want("to confirm", func(e Event) bool { return e.Confirm && !e.Foreign }, []entry.ID{lowering.ID(), s.routeBy("ALICE")})
	s.log(s.Change(s.demand("2"), "ALICE", "second"))
	s.log(lowering)
	s.wantForeign(s.routeBy("ALICE"))
}

func TestALoweringThatARecoveryVoidedExcusesNoRoute(t *testing.T) {
	s := newScene(t)
	demandTwoKeys(s)
	s.void(s.log(s.Change(s.demand(""), "ALICE", "second")))
	s.recover()
	if events := s.wantForeign(s.routeBy("ALICE")); !slices.ContainsFunc(events, func(e Event) bool { return e.Recovery && e.Relist }) {
		t.Errorf("it does not ask for the lists again: %v", events)
	}
}

func TestAPositionOfAnEarlierReleaseLearnsTheDemand(t *testing.T) {
	s := newScene(t)
	demandTwoKeys(s)
	s.startAfresh()
	contacts, err := s.position.contacts(overflow{})
	logtest.Must(t, err)
	b, err := base64.RawURLEncoding.DecodeString(strings.Split(s.position.Keys, ".")[1])
	logtest.Must(t, err)
	s.position.Keys = "v2." + base64.RawURLEncoding.EncodeToString(b[:len(b)-len(appendThreshold(nil, contacts.Demand))])
	s.routeBy("ALICE", "second")
	s.wantForeign(s.routeBy("ALICE"))
}

func TestAChangeToAFactIsToConfirm(t *testing.T) {
	s := newScene(t)
	s.want("flagged", Event.Flagged, []entry.ID{
		s.log(s.Change(&entry.SetFields{Holder: s.alice, Fields: entry.Fields{}.With("name", "Another Ltd")}, "ALICE")),
		s.log(s.Change(s.writeOwn(entry.CodeEditRecord, entry.Fields{}.With("country", "US")), "ALICE")),
	})
}

func TestAWatchFromAnIndexJudgesByTheDemandOfItsOwnEntry(t *testing.T) {
	fromAnIndex := func(s *scene) {
		s.startAfresh()
		s.position = Position{Epoch: s.position.Epoch, Next: s.position.Next, Holder: s.position.Holder}
	}
	t.Run("raised since", func(t *testing.T) {
		s := newScene(t)
		fromAnIndex(s)
		s.routeBy("ALICE")
		demandTwoKeys(s)
		events := s.events()
		s.options.Relist = true
		s.routeBy("ALICE", "second")
		s.wantForeign(s.routeBy("ALICE"))
		if slices.ContainsFunc(events, func(e Event) bool { return e.Foreign }) {
			t.Error("the holder's own changes from before its demand are foreign")
		}
	})
	t.Run("lifted since", func(t *testing.T) {
		s := newScene(t)
		demandTwoKeys(s)
		fromAnIndex(s)
		s.save(s.Change(s.demand(""), "ALICE"))
		s.routeBy("ALICE")
		events := s.events()
		if len(events) != 2 || !events[0].Flagged() {
			t.Fatalf("want the lifting flagged, and then the route: %v", events)
		}
		if !events[1].Foreign {
			t.Error("one key lifted the demand, and its route is not marked")
		}
	})
}

func TestAChangeOfDetailsOrEvidenceOrOneThatMayWipeFactsIsToConfirm(t *testing.T) {
	s := newScene(t)
	claim := s.writeOwn(entry.CodeCreateRecord, entry.Fields{}.With("status", "ALLOCATED PA")).(*entry.RecordOp)
	claim.Name.Kind = entry.KindAssignment
	for _, op := range []entry.Op{
		&entry.SetDetails{Holder: s.alice, Key: key("ALICE"), Details: entry.Hash{1}},
		&entry.Erase{Holder: s.alice, Index: 3, Document: entry.Hash{1}},
		&entry.AddEvidence{Holder: s.alice, Range: block("10.1.0.0/16"), Document: entry.Hash{1}},
		&entry.SetFields{Holder: s.alice, Fields: entry.Fields{}.With("e-mail", "noc@thief.example")},
		s.writeOwn(entry.CodeDeleteRecord, nil),
		s.writeOwn(entry.CodeCreateRecord, entry.Fields{}.With("descr", "x")),
		claim,
	} {
		s.want("flagged", Event.Flagged, []entry.ID{s.log(s.Change(op, "ALICE"))})
	}
}

func TestALoweringThatAnotherFieldHasSupersededExcusesNoRoute(t *testing.T) {
	s := newScene(t)
	demandTwoKeys(s)
	heldBack := s.Change(&entry.SetFields{Holder: s.alice, Fields: entry.NewFields(map[string]string{"routing-threshold": "1", "descr": "old"})}, "ALICE", "second")
	s.Pad(2)
	s.Do(&entry.SetFields{Holder: s.alice, Fields: entry.Fields{}.With("descr", "new")}, "ALICE")
	s.events()
	s.log(heldBack)
	s.wantForeign(s.routeBy("ALICE"))
}
