package irregular

import (
	"fmt"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/sig"
)

func (s *scene) create(kind entry.Kind, numbers, field, value string) *entry.RecordOp {
	r := site.Block(numbers)
	return &entry.RecordOp{Action: entry.CodeCreateRecord, Holder: s.acme, Name: entry.Name{Kind: kind, Range: r}, Addresses: r, Fields: entry.Fields{}.With(field, value)}
}

func (s *scene) rename(name string) *entry.SetFields {
	return &entry.SetFields{Holder: s.acme, Fields: entry.Fields{}.With("name", name)}
}

func TestWhatTheLogKeyAndOneEditKeyForgeIsListedAndVoided(t *testing.T) {
	s := found(t)
	s.StopReplicas()
	second := sig.GenerateKey()
	s.forge(&entry.AddContact{Holder: s.acme, Contact: entry.Contact{Key: second.Public(), Roles: entry.RoleManage}}, s.acmeKey)
	s.forge(&entry.SetFields{Holder: s.acme, Fields: entry.Fields{}.With(routes.FieldThreshold, "2")}, s.acmeKey, second)
	s.forge(s.create(entry.KindHolding, "10.200.0.0/24", "route-as1", "max-length 24"), s.acmeKey, second)

	route := s.forge(s.create(entry.KindHolding, "10.200.1.0/24", "route-as2", "max-length 24"), s.acmeKey)
	name := s.forge(s.rename("A Central Bank"), s.acmeKey)
	country := s.forge(s.create(entry.KindHolding, "10.200.2.0/24", "country", "US"), s.acmeKey)
	claim := s.forge(s.create(entry.KindAssignment, "10.200.3.0/24", "status", "LEGACY"), s.acmeKey)
	s.says(findings.FoundStatus, "IRREGULAR:   4", s.auditArgs()...)
	s.wantIrregular(map[uint64]string{route: "too-few-keys", name: "unapproved-fact", country: "unapproved-fact", claim: "false-claim"})

	if r := s.Recover(0, "--irregular", "void", "--ruling", s.Ruling(fmt.Sprintf(`{"void": [{"index": %d}]}`, claim))); r.Quarantined != 4 {
		t.Errorf("%d are quarantined, not 4", r.Quarantined)
	}
	s.Verify(0, "--log", s.Disk)
}
