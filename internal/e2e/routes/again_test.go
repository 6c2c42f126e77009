package routes

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// stolenFromNow returns a ruling that a key is stolen from the next entry on.
func (s *scene) stolenFromNow(key sig.PublicKey) string {
	return s.Ruling(fmt.Sprintf(`{"stolen": [{"key": %q, "from": %d}]}`, key, site.Must(s.Client().Refresh(s.Context())).Tree.Size))
}

// stealAnEditorsRole lets spare.key edit, and returns the ruling under which its edits fall.
func (s *scene) stealAnEditorsRole() string {
	s.run("key new spare.key")
	s.run("key new manager.key")
	s.run("contact add VICTIM manager.key --roles manage --key victim.key")
	s.run("contact add VICTIM spare.key --roles transfer --key victim.key")
	ruling := s.stolenFromNow(site.Must(sig.ReadKeyFile(s.path("manager.key"))).Public())
	s.run("contact grant VICTIM spare.key edit --key manager.key")
	return ruling
}

// move transfers numbers between the pool and VICTIM.
func (s *scene) move(to string, all ...string) {
	for _, numbers := range all {
		s.run("transfer "+numbers+" --to "+to+" --key victim.key --key", s.Keys.Registrars[0])
	}
}

func (s *scene) giveVictim(all ...string) {
	for _, numbers := range all {
		s.run("pool add "+numbers+" --key", s.Keys.Registrars[0])
	}
	s.move("VICTIM", all...)
}

func (s *scene) recoverAndSignDrafts(ruling string) {
	s.Recover(0, "--source", s.Disk, "--ruling", ruling)
	s.Serve()
	s.signDrafts(s.victimsNotice(), "victim.key", s.NewPoolKey)
}

func TestChangeAgainRestoresRecordsThatFellInPart(t *testing.T) {
	s := newScene(t)
	s.giveVictim("10.77.0.0/23")
	s.run("pool add 10.77.2.0/23 --key", s.Keys.Registrars[0])
	ruling := s.stolenFromNow(s.Registrar().Public())
	s.move("VICTIM", "10.77.2.0/23")
	s.run("record create 10.77.0.0/22 --holding netname=WIDE --key victim.key")
	s.run("route add 10.77.0.0/22 AS64777 --key victim.key")
	s.run("record edit 10.77.0.0/22 --holding descr=Later --key victim.key")
	s.run("record create 10.77.1.0-10.77.2.255 netname=CUSTOMER --key victim.key")
	s.recoverAndSignDrafts(ruling)
	s.Expect(s.run("lookup 10.77.3.1"), "WIDE", "Later", "AS64777")
	s.Expect(s.run("lookup 10.77.2.1"), "CUSTOMER")
}

func TestAVoidedSetChangeIsCalledSetAside(t *testing.T) {
	s := newScene(t)
	ruling := s.stolenFromNow(site.Must(sig.ReadKeyFile(s.path("victim.key"))).Public())
	var members []string
	for n := range 8000 {
		members = append(members, fmt.Sprint("AS", 1_000_000+n))
	}
	s.run("route as-set replace --out set.change --key victim.key "+customers, members...)
	s.run("change submit set.change")
	s.run("lookup --save answer set:" + customers)
	s.Recover(0, "--source", s.Disk, "--ruling", ruling)
	s.Serve()
	verified, _ := s.try("verify answer --certificate", s.AuditDir+"/certificate")
	resent, _ := s.try("change submit set.change --json")
	s.Expect(verified+resent, "QUARANTINED", `"set_aside"`)
}

func TestNoSetIsProvenAbsentBeforeVersion7(t *testing.T) {
	s := newSceneUnder(t, rules.SetsVersion-1)
	s.changeOldSet(rules.SetReplace, customers, "AS1")
	s.refused("lookup set:"+customers, "route as-set show")
	s.refused("lookup --all sets:AS64496", "route as-set show")
}

func TestReplacingARecordLeavesItsSetsShortName(t *testing.T) {
	s := newScene(t)
	s.run("route as-set replace --key victim.key "+customers, "AS1")
	s.run("record create AS64496 --holding --replace as-set-aliases="+customers+" --key victim.key --key", s.Keys.Registrars[0])
	s.run("record create AS64496 --holding --replace as-name=NEW --key victim.key --key", s.Keys.Registrars[0])
	if got := site.Must(s.Client().Find(t.Context(), "AS64496")).Records[0].Fields; got["as-set-aliases"] != customers {
		t.Errorf("the record has %v", got)
	}
	s.Expect(s.run("record create AS64496 --holding --replace --whole as-name=NEW --key victim.key --key", s.Keys.Registrars[0]), `ends the short name "AS-CUSTOMERS"`)
}

func TestChangeAgainRestoresARouteThatFellInPart(t *testing.T) {
	s := newScene(t)
	s.run("pool add 10.77.0.0/22 --key", s.Keys.Registrars[0])
	s.run("transfer 10.77.0.0/23 --to VICTIM --key victim.key --key", s.Keys.Registrars[0])
	ruling := s.stolenFromNow(s.Registrar().Public())
	s.run("transfer 10.77.2.0/23 --to VICTIM --key victim.key --key", s.Keys.Registrars[0])
	s.run("route add 10.77.0.0/22 AS64777 --key victim.key")
	s.run("route add 10.77.0.0/22 AS64778 --key victim.key")
	s.Recover(0, "--source", s.Disk, "--ruling", ruling)
	s.Serve()
	s.signDrafts(s.victimsNotice(), "victim.key", s.NewPoolKey)
	s.Expect(s.run("export --format vrp"), "64777", "64778")
}

func TestRepeatedRoutesAndDelegationsDoNotRefuseEachOther(t *testing.T) {
	s := newScene(t)
	s.run("pool add 10.77.0.0/24 --key", s.Keys.Registrars[0])
	ruling := s.stolenFromNow(s.Registrar().Public())
	s.move("VICTIM", "10.77.0.0/24")
	for _, change := range []string{"add %s AS64777", "add %s AS64778", "remove %s AS64777", "reverse %s ns1.example.net"} {
		s.run("route " + fmt.Sprintf(change, "10.77.0.0/24") + " --key victim.key")
	}
	s.recoverAndSignDrafts(ruling)
	s.Expect(s.run("lookup 10.77.0.0/24"), "!AS64777", "AS64778", "ns1.example.net")
}

func TestARepeatedTransferKeepsItsDate(t *testing.T) {
	s := newScene(t)
	s.run("pool add 10.77.0.0/22 --key", s.Keys.Registrars[0])
	ruling := s.stolenFromNow(s.Registrar().Public())
	c := s.Client()
	allocation := s.Draft(c, &entry.Transfer{From: entry.Pool, To: site.Must(c.Holder(s.Context(), "VICTIM")).ID, Range: site.Must(number.Parse("10.77.0.0/22"))})
	allocation.Stamp.Seq = uint64(time.Date(2024, 2, 3, 12, 0, 0, 0, time.UTC).UnixMicro())
	allocation.Sign(s.Registrar())
	allocation.Sign(site.Must(sig.ReadKeyFile(s.path("victim.key"))))
	site.Must(c.Submit(s.Context(), allocation))
	s.recoverAndSignDrafts(ruling)
	s.Expect(s.run("export --format delegated"), `\|10.77.0.0\|1024\|20240203\|`)
	answer := s.await("2024-02-03", func() string { return string(site.Get(s.Followers[0].RDAP + "/ip/10.77.0.1")) })
	s.run("verify", s.write("network.json", answer))
}

func TestChangeAgainMakesARecordThatOnlyAnOldSetHadMade(t *testing.T) {
	s := newSceneUnder(t, rules.SetsVersion-1)
	s.run("pool add AS64500 --key", s.Keys.Registrars[0])
	ruling := s.stolenFromNow(s.Registrar().Public())
	s.run("transfer AS64500 --to VICTIM --key victim.key --key", s.Keys.Registrars[0])
	s.changeOldSet(rules.SetAdd, "AS64500:AS-X", "AS1")
	s.run("route providers AS64500 AS64777 --key victim.key")
	s.Recover(0, "--source", s.Disk, "--ruling", ruling)
	s.Serve()
	s.signDrafts(s.victimsNotice(), "victim.key", s.NewPoolKey)
	s.Expect(s.run("lookup AS64500"), "AS64777")
}

func TestASellersRepeatedChangesDoNotGetTheBuyersRefused(t *testing.T) {
	s := newScene(t)
	s.run("pool add 10.77.0.0/24 --key", s.Keys.Registrars[0])
	s.run("pool add AS64500 --key", s.Keys.Registrars[0])
	ruling := s.stolenFromNow(s.Registrar().Public())
	s.move("VICTIM", "10.77.0.0/24", "AS64500")
	s.run("record create 10.77.0.0/25 netname=SELLERS --key victim.key")
	s.run("route as-set add AS64500:AS-X AS1 --key victim.key")
	s.move("OTHER --keep-assignments --key other.key", "10.77.0.0/24", "AS64500")
	s.run("record edit 10.77.0.0/25 netname=BUYERS --key other.key")
	s.run("route as-set add AS64500:AS-X AS2 --key other.key")
	s.Recover(0, "--source", s.Disk, "--ruling", ruling)
	s.Serve()
	sellers, buyers := s.repeatsOf("VICTIM"), s.repeatsOf("OTHER")
	for _, again := range sellers[:4] {
		s.run(again+" --key victim.key --key", s.NewPoolKey)
	}
	s.refused(sellers[4]+" --out sale.change", "choose with --keep-assignments")
	for _, again := range sellers[4:] {
		s.run(again + " --keep-assignments --key victim.key --out sale.change")
		s.run("change submit sale.change --key other.key --key", s.NewPoolKey)
		s.Check(os.Remove(s.path("sale.change")))
	}
	s.refused(buyers[2]+" --key other.key", "SELLERS") // the buyer's notice cannot show that this is the value that it edited
	s.run(buyers[2] + " --replace --key other.key")
	s.run(buyers[3] + " --key other.key")
	s.Expect(s.run("lookup 10.77.0.1"), "BUYERS")
	s.expectMembers("AS64500:AS-X", "AS2")
}

func TestChangeAgainEndsNothingUnaskedThatStandsNow(t *testing.T) {
	s := newScene(t)
	s.giveVictim("10.77.0.0/23")
	s.run("record create 10.77.0.0/23 netname=CUSTOMER --key victim.key")
	ruling := s.stolenFromNow(s.Registrar().Public())
	s.run("pool add 10.78.0.0/24 --key", s.Keys.Registrars[0])
	s.move("pool --drop-assignments", "10.77.0.0/23")
	s.move("VICTIM", "10.77.0.0/23", "10.78.0.0/24")
	s.run("route add 10.77.0.0/24 AS64777 --key victim.key")
	s.run("record create 10.78.0.0/25 netname=OLD --key victim.key")
	s.Recover(0, "--source", s.Disk, "--ruling", ruling)
	s.Serve()
	repeats := s.repeatsOf("VICTIM")
	s.refused(repeats[0]+" --out sale.change", "choose with --keep-assignments")
	s.Expect(s.run(repeats[0]+" --drop-assignments --out sale.change"), "Warning: it ends .*AS64777")

	s.run("pool add 10.78.0.0/24 --key", s.NewPoolKey)
	s.run(repeats[2]+" --key victim.key --key", s.NewPoolKey)
	s.run("record create 10.78.0.0/25 netname=NEW descr=Since --key victim.key")
	s.refused(repeats[3]+" --key victim.key", "--replace")
	s.run(repeats[3] + " --replace --key victim.key")
	s.Expect(s.run("lookup 10.78.0.1"), "OLD")
}

func TestChangeAgainAsksWhichPartOfATransferAndRepeatsNoVoidedOne(t *testing.T) {
	s := newScene(t)
	s.giveVictim("10.77.1.0/24", "10.78.0.0/24")
	var voids []string
	voidNext := func() string {
		index := site.Must(s.Client().Refresh(s.Context())).Tree.Size
		voids = append(voids, fmt.Sprintf(`{"index": %d}`, index))
		return fmt.Sprint(index)
	}
	for _, numbers := range []string{"10.77.0.0/24", "10.77.2.0/23"} {
		s.run("pool add "+numbers+" --key", s.Keys.Registrars[0])
		voidNext()
		s.move("VICTIM", numbers)
	}
	s.move("OTHER --key other.key", "10.77.0.0/22")
	coerced := voidNext()
	s.move("OTHER --key other.key", "10.78.0.0/24")
	s.Recover(0, "--source", s.Disk, "--ruling", s.Ruling(`{"void": [`+strings.Join(voids, ", ")+`]}`))
	s.Serve()
	repeats := s.repeatsOf("VICTIM")
	if len(repeats) != 1 {
		t.Fatalf("want only the sale that fell in part, and the notice has %q", repeats)
	}
	again := "change again --key victim.key " + s.noticeOf("VICTIM")
	s.refused(again+" "+coerced, "voided by the trustees")
	s.refused(again+" 1", "lists no undone change")
	s.refused(again+" first", "not an entry's index")
	s.refused(repeats[0]+" --out sale.change", "[10.77.0.0/24 10.77.2.0/23]: give one of those with --part")
	s.run("transfer 10.77.2.0/23 --to VICTIM --key victim.key --key", s.NewPoolKey)
	s.run(repeats[0]+" --part 10.77.2.0/23 --key victim.key --key other.key --key", s.NewPoolKey)
	s.Expect(s.run("lookup 10.77.3.1"), "held by OTHER")
}

// No release writes such a notice any more, and its holder may still have it.
func TestANoticeOfFormat7StillGivesItsDrafts(t *testing.T) {
	s := newScene(t)
	s.giveVictim("10.77.0.0/23")
	s.run("pool add 10.77.2.0/23 --key", s.Keys.Registrars[0])
	ruling := s.stolenFromNow(s.Registrar().Public())
	s.move("VICTIM", "10.77.2.0/23")
	s.run("route add 10.77.0.0/22 AS64777 --key victim.key")
	s.Recover(0, "--source", s.Disk, "--ruling", ruling)
	s.Serve()
	var f notice.File
	s.Check(json.Unmarshal(site.Must(os.ReadFile(s.noticeOf("VICTIM"))), &f))
	allocation, route := f.Entries[0].Index, f.Entries[1].Index
	f.Format, f.Drafted, f.Whole = notice.FormatWhole, []uint64{allocation, route}, []uint64{route}
	for _, draft := range site.Must(notice.Verify(s.Client().Chain(), site.Must(f.Marshal()))).ToSign() {
		change := &client.Change{Change: draft.Change, Replaces: true}
		s.run("change submit --key victim.key --key", s.NewPoolKey, s.write("draft.change", string(change.Marshal())))
	}
	s.Expect(s.run("lookup 10.77.3.1"), "AS64777")
}

func TestARepeatedRouteDoesNotGetItsDeletionRefused(t *testing.T) {
	s := newScene(t)
	s.run("pool add 10.77.0.0/24 --key", s.Keys.Registrars[0])
	ruling := s.stolenFromNow(s.Registrar().Public())
	s.move("VICTIM", "10.77.0.0/24")
	s.run("route add 10.77.0.0/24 AS64777 --key victim.key")
	s.run("record delete 10.77.0.0/24 --holding --whole --key victim.key")
	s.run("route add 10.77.0.0/24 AS64778 --key victim.key")
	s.recoverAndSignDrafts(ruling)
	s.Expect(s.run("export --format vrp"), "!64777", "64778")
}

func TestASetCommandUnderOldRulesNamesTheUpkeep(t *testing.T) {
	s := newSceneUnder(t, rules.SetsVersion-1)
	// A client whose first request was slow asks again until its timeout.
	s.refused("route as-set add --timeout 30s --key victim.key "+customers+" AS1", "cadastre operator upkeep --newest-rules")
}

// The spare key's changes fall with its role, and the victim's later ones stand.
func TestChangeAgainUndoesNoLaterChangeUnasked(t *testing.T) {
	s := newScene(t)
	s.giveVictim("10.77.0.0/22")
	s.run("record create 10.77.0.0/25 netname=FIRST --key victim.key")
	s.run("record create 10.77.1.0/25 netname=FIRST --key victim.key")
	for _, set := range []string{"A", "B", "C", "D", "E"} {
		s.run("route as-set replace AS64496:AS-" + set + " AS1 AS9 --key victim.key")
	}
	ruling := s.stealAnEditorsRole()
	cases := []struct{ fell, stood, lost string }{
		{"record edit 10.77.0.0/25 netname=OLD", "record edit 10.77.0.0/25 netname=NEW", "netname"},
		{"record delete 10.77.1.0/25", "record create 10.77.1.0/25 netname=NEW", "netname"},
		{"record create 10.77.2.0/24 --holding netname=OLD", "record create 10.77.2.0/24 --holding --replace netname=NEW", "netname"},
		{"route providers AS64496 AS1", "route providers AS64496 AS2", "as-providers"},
		{"route add 10.77.3.0/24 AS1", "route add 10.77.3.0/24 AS2", ""},
		{"route as-set replace AS64496:AS-A AS2", "route as-set add AS64496:AS-A AS3", "AS3"},
		{"route as-set replace AS64496:AS-B none", "route as-set add AS64496:AS-B AS3", "AS3"},
		{"route as-set remove AS64496:AS-C AS1", "route as-set add AS64496:AS-C AS1", "AS1"},
		{"route as-set add AS64496:AS-D AS2", "route as-set add AS64496:AS-D AS3", ""},
		{"holder set VICTIM --publish descr descr=OLD", "holder set VICTIM --publish descr descr=NEW", "descr"},
		{"holder set VICTIM --publish remarks remarks=OLD", "holder set VICTIM --publish descr descr=NEWER", ""},
		{"route add 10.77.3.0/24 AS3", "route remove 10.77.3.0/24 AS3", "route-as3"},
		{"route as-set add AS64496:AS-E AS2", "route as-set remove AS64496:AS-E AS2", "AS2"},
		{"record create 10.77.3.0/25 netname=OLD", "record delete 10.77.3.0/25", "delete"},
	}
	for _, c := range cases {
		s.run(c.fell + " --key spare.key")
		s.run(c.stood + " --key victim.key")
	}
	s.Recover(0, "--source", s.Disk, "--ruling", ruling)
	s.Serve()
	repeats := s.repeatsOf("VICTIM")
	if len(repeats) != len(cases) {
		t.Fatalf("the notice has %q", repeats)
	}
	for i, c := range cases {
		again := repeats[i] + " --key victim.key"
		if c.lost != "" {
			out, _ := s.try(again)
			s.Expect(out, c.lost+".*--replace")
			again += " --replace"
		}
		s.run(again)
	}
	s.Expect(s.run("lookup 10.77.0.1"), "OLD")
	s.expectMembers("AS64496:AS-D", "AS1", "AS2", "AS3", "AS9")
}

func TestChangeAgainTakesNoRoleFromAContactUnasked(t *testing.T) {
	s := newScene(t)
	ruling := s.stealAnEditorsRole()
	s.run("contact grant VICTIM spare.key manage --key manager.key")
	s.run("key new clerk.key")
	s.run("contact add VICTIM clerk.key --roles edit --key spare.key")
	s.Recover(0, "--source", s.Disk, "--ruling", ruling)
	s.Serve()
	s.run("contact add VICTIM clerk.key --roles edit,transfer --key victim.key")
	s.refused(s.repeatsOf("VICTIM")[0]+" --key victim.key", "(edit,transfer)")
}
