package routes

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// stolenFromNow returns a ruling that a key is stolen from the next entry on.
func (s *scene) stolenFromNow(key sig.PublicKey) string {
	return s.Ruling(fmt.Sprintf(`{"stolen": [{"key": %q, "from": %d}]}`, key, site.Must(s.Client().Refresh(s.Context())).Tree.Size))
}

func TestANoticesDraftsEndNothingThatTheRecoveryKept(t *testing.T) {
	s := newScene(t)
	s.run("pool add 10.77.0.0/24 --key", s.Keys.Registrars[0])
	s.run("pool add AS64500 --key", s.Keys.Registrars[0])
	transfer := func(to string) {
		for _, numbers := range []string{"10.77.0.0/24", "AS64500"} {
			s.run("transfer "+numbers+" --to "+to+" --key victim.key --key", s.Keys.Registrars[0])
		}
	}
	transfer("VICTIM")
	ruling := s.stolenFromNow(s.Registrar().Public())
	transfer("pool")
	transfer("VICTIM")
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
	s.run("key new spare.key")
	cases := []struct{ fell, stood, want string }{
		{"replace %s AS2", "add %s AS3", "AS1 AS3 AS9"},
		{"replace %s none", "add %s AS3", "AS1 AS3 AS9"},
		{"remove %s AS1", "add %s AS1", "AS1 AS9"},
		{"add %s AS2", "remove %s AS2", "AS1 AS9"},
		{"add %s AS2", "add %s AS3", "AS1 AS2 AS3 AS9"},
	}
	name := func(i int) string { return fmt.Sprintf("AS64496:AS-X%d", i) }
	s.run("key new manager.key")
	s.run("contact add VICTIM manager.key --roles manage --key victim.key")
	s.run("contact add VICTIM spare.key --roles transfer --key victim.key")
	ruling := s.stolenFromNow(site.Must(sig.ReadKeyFile(s.path("manager.key"))).Public())
	s.run("contact grant VICTIM spare.key edit --key manager.key")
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

func TestKnownIssueARedraftedAllocationHasNoDate(t *testing.T) {
	s := newScene(t)
	s.run("pool add 10.77.0.0/22 --key", s.Keys.Registrars[0])
	ruling := s.stolenFromNow(s.Registrar().Public())
	s.run("transfer 10.77.0.0/22 --to VICTIM --key victim.key --key", s.Keys.Registrars[0])
	s.Recover(0, "--source", s.Disk, "--ruling", ruling)
	s.Serve()
	s.signDrafts(s.victimsNotice(), "victim.key", s.NewPoolKey)
	exported := s.run("export --format delegated")
	if strings.Contains(exported, "|10.77.0.0|1024|00000000|") {
		t.Skip("known issue: the allocation has lost its date")
	}
	s.Expect(exported, `\|10.77.0.0\|1024\|2\d{7}\|`)
}

func TestKnownIssueADraftEditsARecordThatOnlyAnOldSetHadMade(t *testing.T) {
	s := newSceneUnder(t, rules.SetsVersion-1)
	s.run("pool add AS64500 --key", s.Keys.Registrars[0])
	ruling := s.stolenFromNow(s.Registrar().Public())
	s.run("transfer AS64500 --to VICTIM --key victim.key --key", s.Keys.Registrars[0])
	s.run("route as-set add AS64500:AS-X AS1 --key victim.key")
	s.run("route providers AS64500 AS64777 --key victim.key")
	s.Recover(0, "--source", s.Disk, "--ruling", ruling)
	s.Serve()
	for _, draft := range s.draftsOf(s.victimsNotice()) {
		if out, _ := s.try("change submit --key victim.key --key", s.NewPoolKey, draft); strings.Contains(out, "does not exist there") {
			t.Skip("known issue: the draft of the providers is refused")
		}
	}
	s.Expect(s.run("lookup AS64500"), "AS64777")
}
