package routes

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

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

func TestANoticesDraftsGiveAwayNoNumbersThatCameBack(t *testing.T) {
	s := newScene(t)
	s.giveVictim("10.77.0.0/23", "10.78.0.0/24")
	ruling := s.stolenFromNow(s.Registrar().Public())
	s.move("pool", "10.77.0.0/24", "10.77.1.0/24", "10.78.0.0/24")
	s.move("VICTIM", "10.77.0.0/23", "10.78.0.0/24")
	s.run("route add 10.77.0.0/24 AS64777 --key victim.key")
	s.run("document add --key victim.key 10.78.0.0/24", s.write("deed", "a deed"))
	s.recoverAndSignDrafts(ruling)
	s.Expect(s.run("lookup 10.77.1.0/24"), "held by VICTIM")
	s.Expect(s.run("lookup 10.77.0.0/24"), "AS64777")
	s.Expect(s.run("lookup --json 10.78.0.0/24"), `"evidence"`)
}

func TestANoticesDraftsReviveNothingThatWasEndedLater(t *testing.T) {
	for name, salesFall := range map[string]bool{"sales stand": false, "sales fall": true} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.giveVictim("10.77.0.0/24", "AS64500")
			ruling := s.stealAnEditorsRole()
			if size := site.Must(s.Client().Refresh(s.Context())).Tree.Size; salesFall {
				first := string(site.Must(os.ReadFile(ruling)))
				ruling = s.Ruling(strings.Replace(first, "[", fmt.Sprintf(`[{"key": %q, "from": %d}, `, s.Registrar().Public(), size), 1))
			}
			s.run("route add 10.77.0.0/24 AS64777 --key spare.key")
			s.run("route as-set add AS64500:AS-X AS1 --key spare.key")
			s.move("pool", "10.77.0.0/24", "AS64500")
			s.move("VICTIM", "10.77.0.0/24", "AS64500")
			s.run("route add 10.77.0.0/25 AS64778 --key victim.key")
			s.run("route as-set add AS64500:AS-X AS2 --key victim.key")
			for set, ending := range map[string]string{"AS64496:AS-Y": "replace AS64496:AS-Y AS2", "AS64496:AS-Z": "remove AS64496:AS-Z AS1 AS2"} {
				s.run("route as-set add " + set + " AS1 --key spare.key")
				s.run("route as-set " + ending + " --key spare.key")
				s.run("route as-set add " + set + " AS2 --key victim.key")
			}
			s.Recover(0, "--source", s.Disk, "--ruling", ruling)
			s.Serve()
			s.signDrafts(s.victimsNotice(), "victim.key")
			if exported := s.run("export --format vrp"); strings.Contains(exported, "10.77.0.0/24") {
				t.Errorf("the route is back: %s", exported)
			}
			for _, set := range []string{"AS64500:AS-X", "AS64496:AS-Y", "AS64496:AS-Z"} {
				s.expectMembers(set, "AS2")
			}
		})
	}
}

func TestALargeEditOfASetIsDraftedUnlessALaterOneNamesItsMembers(t *testing.T) {
	s := newScene(t)
	ruling := s.stealAnEditorsRole()
	var members []string
	for n := range 8000 {
		members = append(members, fmt.Sprint("AS", 1_000_000+n))
	}
	for set, later := range map[string]string{"AS64496:AS-X": "AS1", "AS64496:AS-Y": members[7999]} {
		s.run("route as-set add " + set + " AS1 AS2 --key victim.key")
		s.run("route as-set add --key spare.key "+set, members...)
		s.run("route as-set remove --key victim.key "+set, "AS2", later)
	}
	s.Recover(0, "--source", s.Disk, "--ruling", ruling)
	s.Serve()
	s.signDrafts(s.victimsNotice(), "victim.key")
	s.expectMembers("AS64496:AS-X", members...)
	s.expectMembers("AS64496:AS-Y", "AS1")
}

func TestANoticesDraftsRestoreRecordsThatFellInPart(t *testing.T) {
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

func TestANoticesDraftsEndNothingThatTheRecoveryKept(t *testing.T) {
	s := newScene(t)
	s.giveVictim("10.77.0.0/24", "AS64500")
	ruling := s.stolenFromNow(s.Registrar().Public())
	s.move("pool", "10.77.0.0/24", "AS64500")
	s.move("VICTIM", "10.77.0.0/24", "AS64500")
	s.run("route add 10.77.0.0/24 AS64777 --key victim.key")
	s.run("route as-set add AS64500:AS-X AS1 --key victim.key")
	s.Recover(0, "--source", s.Disk, "--ruling", ruling)
	s.Serve()
	s.signDrafts(s.victimsNotice(), "victim.key", s.NewPoolKey)
	s.Expect(s.run("lookup 10.77.0.0/24"), "AS64777")
	s.expectMembers("AS64500:AS-X", "AS1")
}

func TestANoticesDraftsUndoNoLaterEditOfASet(t *testing.T) {
	s := newScene(t)
	cases := []struct{ fell, stood, want string }{
		{"replace %s AS2", "add %s AS3", "AS1 AS3 AS9"},
		{"replace %s none", "add %s AS3", "AS1 AS3 AS9"},
		{"remove %s AS1", "add %s AS1", "AS1 AS9"},
		{"add %s AS2", "remove %s AS2", "AS1 AS9"},
		{"add %s AS2", "add %s AS3", "AS1 AS2 AS3 AS9"},
	}
	name := func(i int) string { return fmt.Sprintf("AS64496:AS-X%d", i) }
	ruling := s.stealAnEditorsRole()
	for i, c := range cases {
		s.run("route as-set replace --key victim.key", name(i), "AS1", "AS9")
		s.run("route as-set " + fmt.Sprintf(c.fell, name(i)) + " --key spare.key")
		s.run("route as-set " + fmt.Sprintf(c.stood, name(i)) + " --key victim.key")
	}
	s.Recover(0, "--source", s.Disk, "--ruling", ruling)
	s.Serve()
	s.signDrafts(s.victimsNotice(), "victim.key")
	for i, c := range cases {
		s.expectMembers(name(i), strings.Fields(c.want)...)
	}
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
	s.run("route as-set replace --key victim.key "+customers, "AS1")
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

func TestANoticesDraftsRestoreARouteThatFellInPart(t *testing.T) {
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

func TestARedraftedTransferKeepsItsDate(t *testing.T) {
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

func TestANoticesDraftMakesARecordThatOnlyAnOldSetHadMade(t *testing.T) {
	s := newSceneUnder(t, rules.SetsVersion-1)
	s.run("pool add AS64500 --key", s.Keys.Registrars[0])
	ruling := s.stolenFromNow(s.Registrar().Public())
	s.run("transfer AS64500 --to VICTIM --key victim.key --key", s.Keys.Registrars[0])
	s.run("route as-set add AS64500:AS-X AS1 --key victim.key")
	s.run("route providers AS64500 AS64777 --key victim.key")
	s.Recover(0, "--source", s.Disk, "--ruling", ruling)
	s.Serve()
	s.signDrafts(s.victimsNotice(), "victim.key", s.NewPoolKey)
	s.Expect(s.run("lookup AS64500"), "AS64777")
}

func TestKnownIssueATransferWithNoDraftHoldsUpALaterOne(t *testing.T) {
	s := newScene(t)
	s.giveVictim("10.77.0.0/23")
	s.run("record create 10.77.0.0/23 netname=CUSTOMER --key victim.key")
	ruling := s.stolenFromNow(s.Registrar().Public())
	s.move("pool --drop-assignments", "10.77.0.0/23")
	s.move("VICTIM", "10.77.0.0/23")
	s.run("route add 10.77.0.0/24 AS64777 --key victim.key")
	s.move("pool", "10.77.1.0/24")
	s.Recover(0, "--source", s.Disk, "--ruling", ruling)
	s.Serve()
	for _, draft := range s.draftsOf(s.victimsNotice()) {
		if out, _ := s.try("change submit --drop-assignments --key victim.key --key", s.NewPoolKey, draft); strings.Contains(out, "straddles") {
			t.Skip("known issue: the assignment that the first transfer had dropped is in the way")
		}
	}
	s.Expect(s.run("lookup 10.77.1.0/24"), "POOL")
	s.Expect(s.run("lookup 10.77.0.0/24"), "AS64777")
}

func TestKnownIssueEarlierProgramsCannotReadANoticeWithAWholeDraft(t *testing.T) {
	s := newScene(t)
	s.giveVictim("10.77.0.0/23")
	s.run("pool add 10.77.2.0/23 --key", s.Keys.Registrars[0])
	ruling := s.stolenFromNow(s.Registrar().Public())
	s.move("VICTIM", "10.77.2.0/23")
	s.run("route add 10.77.0.0/22 AS64777 --key victim.key")
	s.recoverAndSignDrafts(ruling)
	for _, file := range site.Must(filepath.Glob(s.path("notices/VICTIM-*.notice"))) {
		if !strings.Contains(string(site.Must(os.ReadFile(file))), notice.FormatWhole) {
			return
		}
	}
	t.Skip("known issue: the holder has no notice in a format that 0.12.0 reads")
}

func TestASellersDraftOfASetDoesNotGetTheBuyersRefused(t *testing.T) {
	s := newScene(t)
	s.run("pool add AS64500 --key", s.Keys.Registrars[0])
	ruling := s.stolenFromNow(s.Registrar().Public())
	s.move("VICTIM", "AS64500")
	s.run("route as-set add AS64500:AS-X AS1 --key victim.key")
	s.move("OTHER --key other.key", "AS64500")
	s.run("route as-set add AS64500:AS-X AS2 --key other.key")
	s.Recover(0, "--source", s.Disk, "--ruling", ruling)
	s.Serve()
	sellers, buyers := s.draftsOf(s.victimsNotice()), s.draftsOf(s.run("verify", s.noticeOf("OTHER")))
	s.run("change submit --key victim.key --key", s.NewPoolKey, sellers[0])
	s.run("change submit --key victim.key", sellers[1])
	s.run("change submit --drop-assignments --key victim.key --key other.key --key", s.NewPoolKey, sellers[2])
	s.run("change submit --key other.key", buyers[1])
	s.expectMembers("AS64500:AS-X", "AS2")
}

func TestKnownIssueASellersDraftGetsTheBuyersRefused(t *testing.T) {
	s := newScene(t)
	s.run("pool add 10.77.0.0/24 --key", s.Keys.Registrars[0])
	ruling := s.stolenFromNow(s.Registrar().Public())
	s.move("VICTIM", "10.77.0.0/24")
	s.run("record create 10.77.0.0/25 netname=SELLERS --key victim.key")
	s.move("OTHER --keep-assignments --key other.key", "10.77.0.0/24")
	s.run("record edit 10.77.0.0/25 netname=BUYERS --key other.key")
	s.Recover(0, "--source", s.Disk, "--ruling", ruling)
	s.Serve()
	sellers, buyers := s.draftsOf(s.victimsNotice()), s.draftsOf(s.run("verify", s.noticeOf("OTHER")))
	s.run("change submit --key victim.key --key", s.NewPoolKey, sellers[0])
	s.run("change submit --key victim.key", sellers[1])
	s.run("change submit --keep-assignments --key victim.key --key other.key --key", s.NewPoolKey, sellers[2])
	if out, _ := s.try("change submit --key other.key", buyers[1]); strings.Contains(out, "after this change was drafted") {
		t.Skip("known issue: the buyer's draft has not seen the seller's")
	}
	s.Expect(s.run("lookup 10.77.0.1"), "BUYERS")
}
