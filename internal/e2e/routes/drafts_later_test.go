package routes

import (
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

func TestASaleIsNotDraftedWithoutTheSaleBack(t *testing.T) {
	s := newScene(t)
	s.giveVictim("10.77.0.0/24")
	s.run("key new retired.key")
	s.run("contact add OTHER retired.key --roles transfer --key other.key")
	ruling := s.stolenFromNow(s.Registrar().Public())
	s.move("pool", "10.77.0.0/24")
	s.run("transfer 10.77.0.0/24 --to OTHER --key other.key --key", s.Keys.Registrars[0])
	s.move("VICTIM --key retired.key", "10.77.0.0/24")
	s.run("contact remove OTHER retired.key --key other.key")
	s.recoverAndSignDrafts(ruling)
	s.Expect(s.run("lookup 10.77.0.0/24"), "held by VICTIM")
}

func TestNoDraftNeedsOneThatIsWithdrawn(t *testing.T) {
	const record = "10.77.1.0-10.77.2.255"
	s := newScene(t)
	s.giveVictim("10.77.0.0/23")
	s.run("pool add 10.77.2.0/23 --key", s.Keys.Registrars[0])
	ruling := s.stolenFromNow(s.Registrar().Public())
	s.move("VICTIM", "10.77.2.0/23")
	s.run("record create " + record + " netname=CUSTOMER --key victim.key")
	s.run("record edit " + record + " --at 10.77.2.0/24 descr=Fell --key victim.key")
	s.run("record edit " + record + " --at 10.77.1.0/24 netname=LATER --key victim.key")
	s.recoverAndSignDrafts(ruling)
	s.Expect(s.run("lookup 10.77.1.1"), "LATER")
}

func TestNoDraftRevivesWhatWasEndedLongAgo(t *testing.T) {
	s := newScene(t)
	ruling := s.stealAnEditorsRole()
	s.run("record create 10.1.5.0/24 netname=ENDED --key spare.key")
	s.run("record create 10.1.6.0/24 netname=WANTED --key spare.key")
	s.run("route add 10.1.7.0/24 AS64777 --key spare.key")
	s.run("route as-set add AS64496:AS-X AS1 --key spare.key")
	s.run("record delete 10.1.5.0/24 --key victim.key")
	s.run("route remove 10.1.7.0/24 AS64777 --key victim.key")
	s.run("route as-set replace AS64496:AS-X none --key victim.key")
	s.StopReplicas()
	s.Forge(s.Disk, true, func(in *intruder.Intruder) { // seals pass the time as well as changes do
		site.Must(0, in.Raw(slices.Repeat([][]byte{entry.Seal(entry.Hash{})}, rules.Window+1<<17)...))
		later := &entry.SetFields{Holder: victim, Fields: entry.Fields{}.With("descr", "Later")}
		site.Must(in.Log(later, site.Keys{site.Must(sig.ReadKeyFile(s.path("victim.key")))}))
	})
	s.recoverAndSignDrafts(ruling)
	s.Expect(s.run("lookup 10.1.5.1"), "!ENDED")
	s.Expect(s.run("lookup 10.1.6.1"), "WANTED")
	s.Expect(s.run("export --format vrp"), "!64777")
	if out, _ := s.try("route as-set show AS64496:AS-X"); slices.Contains(strings.Fields(out), "AS1") {
		t.Error("the set is back")
	}
}

func TestNoDraftRevivesASetThatARecordsDeletionEnded(t *testing.T) {
	s := newSceneUnder(t, rules.SetsVersion-1)
	s.run("pool add AS64500 --key", s.Keys.Registrars[0])
	ruling := s.stolenFromNow(s.Registrar().Public())
	s.move("VICTIM", "AS64500")
	for _, how := range []string{"--holding --whole", "--holding"} {
		s.run("route as-set add AS64500:AS-X AS1 --key victim.key")
		s.run("route as-set add AS64500:AS-X AS2 --key victim.key")
		s.run("record delete AS64500 --key victim.key " + how)
	}
	s.run("route as-set add AS64500:AS-X AS3 --key victim.key")
	s.recoverAndSignDrafts(ruling)
	s.expectMembers("AS64500:AS-X", "AS3")
}

func TestNoDraftOfARouteGetsItsDeletionRefused(t *testing.T) {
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
