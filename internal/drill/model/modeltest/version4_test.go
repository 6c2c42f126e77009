package modeltest

import (
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/model"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// replacement leaves the pool with one contact.
func replacement(k model.Key) entry.Op {
	return &entry.BindKeys{Bindings: []entry.Binding{{}, {Key: sig.PublicKey(k)}}}
}

// superseded fails unless both the model and the product skip just these entries, as superseded.
func (s *scene) superseded(t *testing.T, want ...uint64) {
	t.Helper()
	q := agreed(t, "a scene", model.Read(s.Entries), s.Job(s.Size, len(s.Epochs))).Quarantine
	if !slices.EqualFunc(quarantineOf(q), want, func(v model.Verdict, index uint64) bool {
		return v.Index == index && rules.Fault(v.Fault) == rules.Superseded
	}) {
		t.Errorf("under version %d, want %v superseded, got %+v", s.Epochs[0].Version, want, q)
	}
}

func TestAReplacementEndsEveryContactsClaimsOnlyFromVersionFour(t *testing.T) {
	s := newScene(registrar)
	s.Epochs[0].Version = 3
	forged := s.forge(addition(stale, entry.AllRoles))
	s.do(replacement(registrar), trusteeKeys[0])
	use := s.use(stale)
	s.links(t, use)

	s.recover(registrar, rules.Ruling{})
	s.links(t, use)
	s.Epochs[1].Version = 3
	s.links(t, use, forged)
	s.recover(registrar, rules.Ruling{})
	s.links(t, use, forged)
}

func TestAReplacementThatWasSkippedOrPredatesVersionThreeLeavesClaimsAlone(t *testing.T) {
	s := newScene(registrar)
	first := s.forge(addition(stale, entry.AllRoles))
	s.forge(replacement(registrar))
	second := s.forge(addition(current, entry.AllRoles))
	s.links(t, s.use(stale, current), first, second)

	s.Epochs[0].Version = 2
	s.do(replacement(registrar), trusteeKeys[0])
	s.links(t, s.use(stale), first)
}

func TestAContactBlocksAnOvertakenOrderOnAnotherFieldOnlyInVersionThree(t *testing.T) {
	set := func(name string) entry.Op { return &entry.SetFields{Fields: entry.Fields{}.With(name, "x")} }
	s := newScene(registrar)
	held := signed(s.draft(set("a")), trusteeKeys[:1])
	s.Size++
	s.do(set("b"), trusteeKeys[0])
	s.do(set("a"), registrar)
	s.log(held)
	s.superseded(t)
	s.Epochs[0].Version = 3
	s.superseded(t, s.Size-1)
}

func TestFreeingARemovedFieldLetsNoOlderWriteBack(t *testing.T) {
	set := func(name, value string) entry.Op { return &entry.SetFields{Fields: entry.Fields{}.With(name, value)} }
	s := newScene(registrar)
	first := s.do(set("a", "x"), registrar)
	s.do(set("a", ""), registrar)
	s.do(set("b", ""), registrar)
	s.log(s.Entries[first.Index])
	s.superseded(t, s.Size-1)
}

func TestAReplacementKeepsTheClaimOnlyOfWhatMayBeALaterOrder(t *testing.T) {
	s := newScene(registrar)
	earlier := s.do(addition(stale, entry.AllRoles), trusteeKeys[0])
	held := signed(s.draft(replacement(registrar)), trusteeKeys[:1])
	s.forge(addition(outsider, entry.AllRoles))
	later := s.do(addition(current, entry.AllRoles), trusteeKeys[0])
	s.log(held)
	byEarlier, byForged, byLater := s.use(stale), s.use(outsider), s.use(current)
	s.recover(registrar, rules.Ruling{Void: []rules.Void{earlier, later}})
	s.links(t, byEarlier)
	s.links(t, byForged)
	s.links(t, byLater, later.Index)
}

func TestAnOrderAddsEvidenceOnceThoughTheNumbersLeaveAndReturn(t *testing.T) {
	s, own := newScene(registrar), memberKeys[4]
	other := s.do(&entry.Enrol{Setup: everyRole(own)}, own).ID
	numbers := theirRange(model.Range{Family: 1, First: model.Number{15: 1}, Last: model.Number{15: 1}})
	s.use(registrar)
	sale := signed(s.draft(&entry.Transfer{From: entry.Pool, To: other, Range: numbers}), []model.Key{registrar, own})
	s.Size++
	purchase := signed(s.draft(&entry.Transfer{From: other, To: entry.Pool, Range: numbers}), []model.Key{registrar, own})
	s.Size++
	order := s.do(&entry.AddEvidence{Holder: entry.Pool, Range: numbers, Document: entry.Hash{1}}, trusteeKeys[0])
	s.log(sale)
	s.log(purchase)
	s.log(s.Entries[order.Index])
	s.superseded(t, s.Size-1)
	s.Epochs[0].Version = 3
	s.superseded(t)
}
