package routes

import (
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/report"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

var victim, other = entry.ImportedHolder("VICTIM"), entry.ImportedHolder("OTHER")

// forge has the replica serve the effects of changes that only the registrar's key signed.
func (s *scene) forge(ops ...entry.Op) { s.logAs(s.Registrar(), ops...) }

// logAs logs changes that key signs, without admission.
func (s *scene) logAs(key *sig.PrivateKey, ops ...entry.Op) {
	s.StopReplicas()
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		for _, op := range ops {
			site.Must(in.Log(op, site.Keys{key}))
		}
	})
	s.StartReplicas()
}

// hiding removes some fields of one of the victim's records, or deletes it if none is named.
func hiding(kind entry.Kind, numbers string, fields ...string) *entry.RecordOp {
	op := &entry.RecordOp{Action: entry.CodeDeleteRecord, Holder: victim, Name: entry.Name{Kind: kind, Range: site.Block(numbers)}, Addresses: site.Block(numbers)}
	for _, name := range fields {
		op.Action, op.Fields = entry.CodeEditRecord, op.Fields.With(name, "")
	}
	return op
}

func sale(from, to entry.HolderID, numbers string) entry.Op {
	return &entry.Transfer{From: from, To: to, Range: site.Block(numbers)}
}

// firstPage returns the address of the first page of one of the victim's sets.
func (s *scene) firstPage(set string) string {
	return regexp.MustCompile(`"` + set + `\\n[^"]*?page ([0-9a-f:]+)`).FindStringSubmatch(s.run("lookup --json AS64496"))[1] + "/128"
}

// manyMembers returns enough for a set to need a page.
func manyMembers(first int) (members []string) {
	for n := range 400 {
		members = append(members, routes.ASN(first+n).String())
	}
	return members
}

func (s *scene) victimsNotice() string {
	s.run("notices --out notices --dir", s.AuditDir)
	return s.run("verify", site.Must(filepath.Glob(s.path("notices/VICTIM-*.notice")))...)
}

func TestRoutingCommandsWipeNothingThatAForgeryHid(t *testing.T) {
	s := newScene(t)
	const deleted, soldAndBack, partSold, emptied, invented = "10.1.0.0/16", "10.1.1.0/24", "10.1.2.0/24", "10.1.3.0/24", "10.1.4.0/24"
	const signedAgain = "10.1.5.0/24"
	for _, prefix := range []string{deleted, soldAndBack, partSold, emptied, signedAgain} {
		s.run("route add --key victim.key", prefix, "AS1")
	}
	s.run("route add --key victim.key", emptied, "AS2")
	s.run("route reverse 10.1.0.0/16 ns.victim.example --key victim.key")
	s.run("route providers AS64496 AS64500 --key victim.key")
	invention := hiding(entry.KindHolding, invented)
	invention.Action, invention.Fields = entry.CodeCreateRecord, entry.Fields{}.With("route-as64666", "max-length 24")
	s.forge(hiding(entry.KindHolding, deleted), hiding(entry.KindHolding, "AS64496"), hiding(entry.KindHolding, signedAgain), invention,
		sale(victim, other, soldAndBack), sale(other, victim, soldAndBack), sale(victim, other, "10.1.2.0/25"), sale(other, victim, "10.1.2.0/25"),
		hiding(entry.KindHolding, emptied, "route-as1"))

	for _, prefix := range []string{deleted, soldAndBack, partSold, invented} {
		s.run("route add --key victim.key", prefix, "AS2")
		s.Expect(s.run("lookup", prefix), "route "+prefix+" AS2", "!route "+prefix+" AS1")
	}
	s.run("route remove --key victim.key", emptied, "AS2")
	s.run("route add --key victim.key", signedAgain, "AS1")

	s.refused("audit --dir audit", "RESTORES route 10.1.0.0/16 AS1")
	s.Recover(0, "--source", s.Disk)
	s.Serve()
	for _, prefix := range []string{deleted, soldAndBack, partSold} {
		s.Expect(s.run("lookup", prefix), "route "+prefix+" AS1", "route "+prefix+" AS2")
	}
	s.Expect(s.run("lookup", deleted), "ns.victim.example", "OURS")
	s.Expect(s.run("lookup", emptied), "route "+emptied+" AS1", "!route "+emptied+" AS2")
	s.Expect(s.run("lookup", invented), "route "+invented+" AS2", "!AS64666")
	s.Expect(s.run("lookup AS64496"), "AS64500", "AS-VICTIM")
	s.Expect(s.victimsNotice(), "!NOT RESTORED", "RESTORED.*ns.victim.example", "RESTORED.*10.1.1.0/24 AS1", `!RESTORED.* 10\.1\.[012]\.0/\d+ AS2`)
}

// fillSlots returns a change that gives AS64496 an edit in each of its first slots, and one that removes them.
func fillSlots(count int) (fill, hide *entry.RecordOp, members []string) {
	values := map[string]string{}
	for slot := range count {
		members = append(members, routes.ASN(1000+slot).String())
		edit := routes.Edit{Slot: uint8(slot), List: routes.Set{Name: "AS64496:AS-EDITED", Members: members[slot:]}}
		values[edit.Field()] = edit.Value()
	}
	hide = hiding(entry.KindHolding, "AS64496", slices.Sorted(maps.Keys(values))...)
	fill = new(*hide)
	fill.Fields = entry.NewFields(values)
	return fill, hide, members
}

// editAfter has the victim sign some changes, and add a member once the forgeries follow. It returns the recovered set.
func (s *scene) editAfter(signed []entry.Op, forged ...entry.Op) []string {
	s.logAs(site.Must(sig.ReadKeyFile(s.path("victim.key"))), signed...)
	s.forge(forged...)
	s.changeOldSet(rules.SetAdd, "AS64496:AS-EDITED", "AS9999")
	s.Recover(0, "--source", s.Disk)
	s.Serve()
	return strings.Fields(s.run("route as-set show AS64496:AS-EDITED"))
}

func TestRecordCommandsWipeNothingThatAForgeryHid(t *testing.T) {
	s := newScene(t)
	const created, replaced, synced, restored = "10.1.1.0/24", "10.1.2.0/24", "10.1.3.0/24", "10.1.4.0/24"
	for _, prefix := range []string{created, replaced, synced, restored} {
		s.run("record create --key victim.key", prefix, "netname=OLD", "descr=Saved")
	}
	cut := hiding(entry.KindAssignment, restored)
	cut.Addresses = site.Block("10.1.4.0/25")
	s.forge(hiding(entry.KindAssignment, created), hiding(entry.KindAssignment, replaced), hiding(entry.KindAssignment, synced),
		hiding(entry.KindAssignment, restored, "descr"), cut)
	s.run("record create --key victim.key", created, "netname=NEW")
	s.run("record create --key victim.key --replace", replaced, "netname=NEW")
	s.run("record sync --key victim.key VICTIM", s.write("rows.csv", "range,netname\n"+synced+",NEW\n"))
	// A sync edits what is left of a record that has lost a part, and advises its creation.
	s.run("record edit --key victim.key --at 10.1.4.128/25", restored, "netname=NEW")
	s.run("record create --key victim.key", restored, "netname=NEW")
	s.Recover(0, "--source", s.Disk)
	s.Serve()
	for _, prefix := range []string{created, synced, restored} {
		s.Expect(s.run("lookup", prefix), "NEW", "Saved", "!OLD\n")
	}
	s.Expect(s.run("lookup", replaced), "NEW", "!Saved")
	s.Expect(s.run("history", created), `create assignment 10.1.1.0/24 for \w+: netname="NEW" \(keeps any other field, from rules version 5 on\)`)
}

func TestAnOperatorIsToldWhatOlderRulesRisk(t *testing.T) {
	s := newSceneUnder(t, 4)
	const risk = "version 4, under which a recovery can lose"
	s.refused("status", "takes no changes under version 4")
	s.Expect(s.run("audit --dir audit"), risk)
	s.StopReplicas()
	s.Recover(0, "--source", s.Disk)
	s.Serve()
	s.Expect(s.run("audit --dir again"), "!under which")
}

func TestAHolderIsToldOfARecordThatARecoveryDoesNotRestore(t *testing.T) {
	s := newSceneUnder(t, 4)
	s.run("route reverse 10.1.0.0/16 ns.victim.example --key victim.key")
	s.forge(hiding(entry.KindHolding, "10.1.0.0/16"))
	creation := hiding(entry.KindHolding, "10.1.0.0/16")
	creation.Action, creation.Fields = entry.CodeCreateRecord, entry.Fields{}.With("route-as64496", "max-length 16")
	s.logAsVictim(creation)
	s.refused("audit --dir audit", "DOES NOT RESTORE the fields that the record of 10.1.0.0/16 had")
	s.Recover(0, "--source", s.Disk)
	s.Expect(string(site.Must(os.ReadFile(filepath.Join(s.AuditDir, report.File)))), "Not restored: the fields")
	s.Serve()
	s.Expect(s.victimsNotice(), "NOT RESTORED: the fields", "!RESTORED to")
}
