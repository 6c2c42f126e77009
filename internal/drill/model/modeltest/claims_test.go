package modeltest

import (
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/model"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// In these scenes the registrar is the pool's only true contact, so whatever
// the outsider signs is skipped.
var registrar, outsider, stale, current = memberKeys[0], memberKeys[1], memberKeys[2], memberKeys[3]

func (s *scene) forge(op entry.Op) uint64 { return s.do(op, outsider).Index }

func addition(k model.Key, r entry.Roles) entry.Op {
	return &entry.AddContact{Holder: entry.Pool, Contact: entry.Contact{Key: sig.PublicKey(k), Roles: r}}
}

func removal(k model.Key) entry.Op {
	return &entry.RemoveContact{Holder: entry.Pool, Key: sig.PublicKey(k)}
}

func roleChange(k model.Key, r entry.Roles, grant bool) entry.Op {
	return &entry.SetRole{Holder: entry.Pool, Key: sig.PublicKey(k), Role: r, Grant: grant}
}

// use logs a change that needs the pool's transfer role.
func (s *scene) use(keys ...model.Key) uint64 {
	return s.do(&entry.AddNumbers{Range: theirRange(model.Range{Family: 1, First: model.Number{15: 1}, Last: model.Number{15: 1}})}, keys...).Index
}

// links fails unless both the model and the product give the change at index these
// links. With none, it must be unauthorized.
func (s *scene) links(t *testing.T, index uint64, want ...uint64) {
	t.Helper()
	got := agreed(t, "a scene", model.Read(s.Entries), s.Job(s.Size, len(s.Epochs))).Quarantine
	v := got.Find(index)
	if v == nil || !slices.Equal(v.ReliedOn, want) || len(want) == 0 && !v.Class.IsUnexplained() || len(want) > 0 && v.Class != verdict.Dependent {
		t.Errorf("want the change at %d to depend on %v, got %+v", index, want, v)
	}
}

func TestAGrantThatASkippedChangeTookBackIsLinkedOnlyAsALastResort(t *testing.T) {
	for name, takeBack := range map[string]entry.Op{
		"removal":     removal(stale),
		"revocation":  roleChange(stale, entry.RoleTransfer, false),
		"replacement": addition(stale, entry.RoleEdit),
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(registrar)
			first, second := s.forge(addition(stale, entry.AllRoles)), s.forge(addition(current, entry.AllRoles))
			s.forge(roleChange(stale, entry.RoleManage, false))
			s.links(t, s.use(stale, current), first, second)

			s.forge(takeBack)
			s.links(t, s.use(stale, current), second)
			s.links(t, s.use(stale), first)

			again := s.forge(roleChange(stale, entry.RoleTransfer, true))
			s.links(t, s.use(stale, current), second, again)
		})
	}
}

func TestAClaimedThresholdComesBeforeAShadowedClaim(t *testing.T) {
	need := func(n uint8) entry.Op {
		return &entry.SetThreshold{Holder: entry.Pool, Role: entry.RoleTransfer, Need: n}
	}
	s := newScene(registrar)
	s.do(need(2), registrar)
	first, second := s.forge(addition(stale, entry.AllRoles)), s.forge(addition(current, entry.AllRoles))
	s.forge(removal(stale))
	s.links(t, s.use(stale, current), first, second)
	lowered := s.forge(need(1))
	s.links(t, s.use(stale, current), second, lowered)
	s.links(t, s.use(stale), first, lowered)
}

func TestOnePartysLastResortDoesNotLinkTheOthersShadowedClaims(t *testing.T) {
	s, own := newScene(registrar), memberKeys[4]
	buyer := s.do(&entry.Enrol{Setup: everyRole(own)}, own).ID
	s.forge(addition(stale, entry.AllRoles))
	sellers := s.forge(addition(current, entry.AllRoles))
	buyers := s.forge(&entry.AddContact{Holder: buyer, Contact: entry.Contact{Key: sig.PublicKey(stale), Roles: entry.AllRoles}})
	s.forge(removal(stale))
	s.forge(&entry.RemoveContact{Holder: buyer, Key: sig.PublicKey(stale)})
	sale := s.do(&entry.Transfer{From: entry.Pool, To: buyer, Range: theirRange(model.Range{Family: 1, First: model.Number{15: 1}, Last: model.Number{15: 1}})}, stale, current)
	s.links(t, sale.Index, sellers, buyers)
}

func TestANewVersionChangesNoLinkThatAnOldRecoveryCertified(t *testing.T) {
	s := newScene(registrar)
	first, second := s.forge(addition(stale, entry.AllRoles)), s.forge(addition(current, entry.AllRoles))
	s.forge(removal(stale))
	old := s.use(stale, current)
	// No recovery holds it yet, so the founding's version does not count.
	s.Epochs[0].Version = 1
	s.links(t, old, second)

	s.recover(registrar, rules.Ruling{})
	s.Epochs[1].Version = 1
	s.links(t, old, first, second)
	s.recover(registrar, rules.Ruling{})
	s.links(t, old, first, second)
}

func TestVersionOneStillLinksToWhatARecoveryUndid(t *testing.T) {
	s := newScene(registrar)
	undone := s.forge(addition(stale, entry.AllRoles))
	s.recover(registrar, rules.Ruling{})
	again := s.use(stale)
	s.recover(registrar, rules.Ruling{})
	s.Epochs[2].Version = 1
	s.links(t, again, undone)
}

func TestWhatARecoveryUndidExcusesNoLaterChange(t *testing.T) {
	for version := range uint64(rules.Version) {
		s := newScene(registrar)
		s.forge(addition(stale, entry.AllRoles))
		s.recover(registrar, rules.Ruling{})
		s.Epochs[1].Version = 1 + version
		s.links(t, s.use(stale))
		fresh := s.forge(addition(current, entry.AllRoles))
		s.links(t, s.use(stale, current), fresh)
	}
}

func TestWhatARecoveryUndidHidesNoClaimThatALaterRulingMakes(t *testing.T) {
	for _, removed := range []bool{false, true} {
		s, own := newScene(registrar), memberKeys[4]
		holder := s.do(&entry.Enrol{Setup: everyRole(own)}, own).ID
		add := func(k model.Key) entry.Op {
			return &entry.AddContact{Holder: holder, Contact: entry.Contact{Key: sig.PublicKey(k), Roles: entry.AllRoles}}
		}
		first, second := s.do(add(stale), own), s.do(add(current), own)
		if removed {
			s.forge(&entry.RemoveContact{Holder: holder, Key: sig.PublicKey(stale)})
		} else {
			s.forge(add(stale))
		}
		s.recover(registrar, rules.Ruling{})
		use := s.do(&entry.SetFields{Holder: holder, Fields: entry.Fields{}.With("a", "x")}, stale, current)
		s.recover(registrar, rules.Ruling{Void: []rules.Void{first, second}})
		s.links(t, use.Index, first.Index, second.Index)
	}
}

func TestAPartlyUndoneChangeExcusesOnlyAtItsOtherNumbers(t *testing.T) {
	s, own := newScene(registrar), memberKeys[4]
	span := func(first, last byte) number.Range {
		return theirRange(model.Range{Family: 1, First: model.Number{15: first}, Last: model.Number{15: last}})
	}
	buyer := s.do(&entry.Enrol{Setup: everyRole(own)}, own).ID
	s.do(&entry.AddNumbers{Range: span(1, 1)}, registrar)
	sale := s.do(&entry.Transfer{From: entry.Pool, To: buyer, Range: span(1, 2)}, registrar, own)
	s.recover(registrar, rules.Ruling{})
	moved := s.do(&entry.AddEvidence{Holder: buyer, Range: span(1, 1), Document: entry.Hash{1}}, own)
	never := s.do(&entry.AddEvidence{Holder: buyer, Range: span(1, 2), Document: entry.Hash{2}}, own)
	beyond := s.do(&entry.AddEvidence{Holder: buyer, Range: span(2, 2), Document: entry.Hash{3}}, own)
	s.recover(registrar, rules.Ruling{Void: []rules.Void{sale}})
	s.links(t, moved.Index, sale.Index)
	s.links(t, never.Index)
	s.links(t, beyond.Index)
}

func TestAReplayedEnrolmentExcusesNoOrderOverAHolderThatExists(t *testing.T) {
	s, own := newScene(registrar), memberKeys[4]
	enrolment := s.do(&entry.Enrol{Setup: everyRole(own)}, own)
	s.log(s.Entries[enrolment.Index])
	order := s.do(&entry.BindKeys{Bindings: []entry.Binding{{Holder: enrolment.ID, Key: sig.PublicKey(current)}}}, trusteeKeys[0])
	s.links(t, order.Index)
}
