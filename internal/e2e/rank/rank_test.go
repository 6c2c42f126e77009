package rank

import (
	"math"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/sig"
)

func TestMain(m *testing.M) { site.Main(m) }

// Each change is signed offline. Meanwhile the key that it would restrain sends one of its own.
func TestALesserKeyCannotVetoAGreaterOne(t *testing.T) {
	s := site.FoundSmall(t)
	c := s.Client()
	acme, manager := s.Enrol(c, "ACME")
	s.Allocate(c, acme, manager, "10.200.0.0/23")
	contact := func(roles entry.Roles) (*entry.AddContact, *sig.PrivateKey) {
		key := sig.GenerateKey()
		op := &entry.AddContact{Holder: acme, Contact: entry.Contact{Key: key.Public(), Roles: roles}}
		site.Must(c.Do(t.Context(), op, site.Keys{manager}))
		return op, key
	}
	survives := func(what string, draft *client.Change, veto entry.Op, by *sig.PrivateKey) {
		t.Helper()
		site.Must(c.Submit(t.Context(), s.Draft(c, veto, by)))
		if _, err := c.Submit(t.Context(), draft); err != nil {
			t.Errorf("%s was stopped by %s: %v", what, veto, err)
		}
	}
	details := func(key *sig.PrivateKey) entry.Op { return &entry.SetDetails{Holder: acme, Key: key.Public()} }
	removal := func(key *sig.PrivateKey) entry.Op { return &entry.RemoveContact{Holder: acme, Key: key.Public()} }

	_, key := contact(entry.RoleEdit)
	survives("the manager's removal", s.Draft(c, removal(key), manager), details(key), key)
	_, key = contact(entry.RoleEdit)
	survives("the manager's revocation", s.Draft(c, &entry.SetRole{Holder: acme, Key: key.Public(), Role: entry.RoleEdit}, manager), details(key), key)
	survives("the trustees' removal", s.Draft(c, removal(key), s.Trustees()...), details(key), key)

	_, editor := contact(entry.RoleEdit)
	again, rogue := contact(entry.AllRoles)
	remark := &entry.SetFields{Holder: acme, Fields: entry.NewFields(map[string]string{"remarks": "hello"})}
	survives("a higher threshold", s.Draft(c, &entry.SetThreshold{Holder: acme, Role: entry.RoleTransfer, Need: 2}, manager), remark, editor)
	survives("the removal of a manager", s.Draft(c, removal(rogue), s.Trustees()...), again, rogue)

	closure := s.Draft(c, &entry.Transfer{From: acme, To: entry.Pool, Range: site.Block("10.200.0.0/24")}, s.Trustees()...)
	survives("a closure", closure, &entry.Withdraw{Holder: acme, Transfer: closure.ID()}, manager)
	closure = s.Draft(c, &entry.Transfer{From: acme, To: entry.Pool, Range: site.Block("10.200.1.0/25")}, s.Trustees()...)
	across := entry.Name{Kind: entry.KindAssignment, Range: site.Block("10.200.1.0/24")}
	survives("a closure", closure, &entry.RecordOp{Action: entry.CodeCreateRecord, Holder: acme, Name: across, Addresses: across.Range}, editor)
}

func TestOneOrderReplacesEveryContact(t *testing.T) {
	s := site.FoundSmall(t)
	c := s.Client()
	acme, stolen := s.Enrol(c, "ACME")
	heir, order := sig.GenerateKey(), filepath.Join(t.TempDir(), "order.change")
	s.JSON(0, "contact", "replace", "ACME", heir.Public().String(), "--trust", s.Trust, "--out", order)
	hidden := sig.GenerateKey()
	site.Must(c.Do(t.Context(), &entry.AddContact{Holder: acme, Contact: entry.Contact{Key: hidden.Public(), Roles: entry.AllRoles}}, site.Keys{stolen}))
	submit := []string{"change", "submit", order, "--trust", s.Trust, "--yes"}
	for _, trustee := range s.Trustees() {
		path := filepath.Join(t.TempDir(), "trustee.key")
		s.Check(sig.WriteKeyFile(path, trustee))
		submit = append(submit, "--key", path)
	}
	s.JSON(0, submit...)

	site.Must(c.Refresh(t.Context()))
	for key, may := range map[*sig.PrivateKey]bool{stolen: false, hidden: false, heir: true} {
		_, err := c.Do(t.Context(), &entry.SetThreshold{Holder: acme, Role: entry.RoleTransfer, Need: 1}, site.Keys{key})
		if may != (err == nil) {
			t.Errorf("a key that may act: %v; but the change gave: %v", may, err)
		}
	}
}

func TestASavedRemovalSurvivesRecovery(t *testing.T) {
	s := site.FoundSmall(t)
	owner := s.Client()
	acme, manager := s.Enrol(owner, "ACME")
	accomplice, accompliceKey := s.Enrol(owner, "ACCOMPLICE")
	s.Allocate(owner, acme, manager, "10.200.0.0/24")
	former := sig.GenerateKey()
	site.Must(owner.Do(t.Context(), &entry.AddContact{Holder: acme, Contact: entry.Contact{Key: former.Public(), Roles: entry.RoleTransfer}}, site.Keys{manager}))
	removal := s.Draft(owner, &entry.RemoveContact{Holder: acme, Key: former.Public()}, manager)
	s.StopReplicas()
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		bump := &entry.Change{Context: removal.Context, Stamp: entry.Stamp{Seen: in.Size(), Seq: math.MaxUint64}, Op: &entry.SetDetails{Holder: acme, Key: former.Public()}}
		bump.Sign(former)
		s.Check(in.Raw(bump.Bytes(), removal.Bytes()))
	})
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		site.Must(in.Log(&entry.Transfer{From: acme, To: accomplice, Range: site.Block("10.200.0.0/24")}, site.Keys{former, accompliceKey}))
	})
	s.Recover(0, "--source", s.Disk)
	s.Serve()
	if now := s.HolderOf(s.Client(), "10.200.0.0/24"); now != "ACME" {
		t.Errorf("the saved removal was dropped, and the removed key's sale to %s stands", now)
	}
}
