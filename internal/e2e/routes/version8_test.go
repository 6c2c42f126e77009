package routes

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/store/archive/setaside"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict/verdictindex"
)

func TestARegistryTakesVersion8AndRecoversFromACustomersStolenKey(t *testing.T) {
	s := newSceneUnder(t, rules.SetsVersion)
	for _, name := range []string{"customer", "clerk"} {
		s.run("key new " + name + ".key")
	}
	const giveKey = "contact add VICTIM customer.key --roles edit --range 10.1.4.0/24 --key victim.key"
	s.run("route add 10.1.0.0/16 AS64496 --key victim.key")
	s.run("contact add VICTIM clerk.key --roles edit,transfer --key victim.key")
	s.refused(giveKey, "upkeep --newest-rules")

	s.adoptNewestRules()
	s.run(giveKey)
	s.Expect(s.run("lookup holder:VICTIM"), "edit, only in 10.1.4.0/24")
	s.Expect(s.run("lookup holder:VICTIM --json"), `"range": ?"10.1.4.0/24"`)
	s.run("route add 10.1.4.0/24 AS64500 --key customer.key")
	s.run("watch VICTIM --once --state watch.state")

	// The thief has the customer's key, and then the log key too.
	hijack := s.save("route add 10.1.4.0/24 AS666", "--key", s.path("customer.key"))
	s.refused("route remove 10.1.0.0/16 AS64496 --key customer.key", "range")
	victim := site.Must(s.Client().Holder(s.Context(), "VICTIM")).ID
	stolen, clerk := site.Must(sig.ReadKeyFile(s.path("customer.key"))), site.Must(sig.ReadKeyFile(s.path("clerk.key")))
	whole := site.Block("10.1.0.0/16")
	var deletion, removal intruder.Planted
	c := s.Client()
	site.Must(c.Refresh(s.Context()))
	s.Founding = c.Chain() // the intruder signs for the present epoch
	s.StopReplicas()
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		op := &entry.RecordOp{Action: entry.CodeDeleteRecord, Holder: victim, Name: entry.Name{Range: whole}, Addresses: whole}
		deletion = site.Must(in.Log(op, site.Keys{stolen}))
		removal = site.Must(in.Log(&entry.RemoveContact{Holder: victim, Key: clerk.Public()}, site.Keys{stolen}))
	})
	s.StartReplicas()
	s.run("contact add VICTIM clerk.key --key victim.key") // the holder sees only that its clerk is gone

	alarms := s.run("watch VICTIM --once --state watch.state")
	s.Expect(alarms, `delete holding 10.1.0.0/16.*\n.*\n *NOT signed`, `remove contact.*\n.*\n *NOT signed`, `route-as666.*\n.*\n *CONFIRM`)
	report, status := s.Text("audit", "--trust", s.Trust, "--dir", s.path("audit"), "--source", s.Disk)
	if status != findings.FoundStatus || !strings.Contains(report, "2 unauthorized") {
		t.Errorf("with no ruling, the audit has status %d:\n%s", status, report)
	}

	s.Recover(0, "--source", s.Disk, "--ruling", s.Ruling(fmt.Sprintf(`{"stolen": [{"key": %q, "from": %d}]}`, stolen.Public(), hijack)))
	s.Serve()
	s.Verify(0)
	s.Expect(s.run("lookup 10.1.4.0/24"), "AS64496", "AS64500", "OURS", "!AS666")
	s.Expect(s.run("lookup holder:VICTIM"), clerk.Public().String()+"  edit,transfer", "!"+stolen.Public().String())
	s.Expect(s.victimsNotice(), "ROLES ARE BACK: contact "+clerk.Public().String(), fmt.Sprint(deletion.Index), fmt.Sprint(removal.Index))
}

func TestAPutContactUnderVersion7SpoilsNoProofOfWhatARecoveryUndid(t *testing.T) {
	s := newSceneUnder(t, rules.SetsVersion)
	s.run("route add 10.1.0.0/16 AS64496 --key victim.key")
	victim, whole := site.Must(s.Client().Holder(s.Context(), "VICTIM")).ID, site.Block("10.1.0.0/16")
	var deletion intruder.Planted
	s.StopReplicas()
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		junk := &entry.Change{Op: &entry.AddContact{Holder: victim, Contact: entry.Contact{Key: s.LogKey.Public(), Roles: entry.AllRoles}, Put: true}}
		junk.Sign(s.LogKey)
		s.Check(in.Raw(junk.Bytes()))
		deletion = site.Must(in.Log(&entry.RecordOp{Action: entry.CodeDeleteRecord, Holder: victim, Name: entry.Name{Range: whole}, Addresses: whole}, site.Keys{s.LogKey}))
	})

	s.Recover(0, "--source", s.Disk)
	s.Serve()
	record := site.Must(trust.ParseRecord(site.Must(os.ReadFile(filepath.Join(s.AuditDir, "record")))))
	q := setaside.Question{Holder: victim, Limit: 9}
	s.await(fmt.Sprintf("entries [%d]", deletion.Index), func() string {
		indexes, _, err := verdictindex.Verify(record.VerdictIndex, q.Query(), site.Get(s.Replicas[0].URL+q.Target(record.Epoch)))
		return fmt.Sprint("entries ", indexes, err)
	})
	s.Expect(s.victimsNotice(), "Undone: 1 change", "The list is complete")
}
