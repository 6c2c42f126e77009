package routes

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/report"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/rules"
)

const victimAS, thiefAS = 64496, 64666

// forbid fails the test if a feed ever shows the thief's route or name server.
func (s *scene) forbid(files ...string) {
	var watcher sync.WaitGroup
	s.Cleanup(watcher.Wait)
	watcher.Go(func() {
		for !s.Failed() && sleep.For(s.Context(), 20*time.Millisecond) {
			for _, file := range files {
				s.Expect(s.read(file), `!"asn":64666`, "!thief")
			}
		}
	})
}

// replicasFeed is what a script would make of the replica's proven answer.
func (s *scene) replicasFeed(prefix string) string {
	var answer struct{ Routing []routes.Data }
	s.Check(json.Unmarshal(s.JSON(0, "lookup", "--trust", s.Trust, prefix).All, &answer))
	return s.write("replicas.json", string(site.Must(json.Marshal(map[string]any{"roas": answer.Routing[0].Routes}))))
}

func TestAStolenBlocksRouteNeverReachesARouterThroughAFollower(t *testing.T) {
	program(t, "stayrtr")
	program(t, "bird")
	s := newScene(t)
	const block = "10.1.0.0/16"
	s.forbid("vrp.json", "slurm.json", "delegations.zone")
	s.run("route add 10.1.0.0/16 AS64496 --key victim.key")
	s.run("route reverse 10.1.0.0/16 ns.victim.example --key victim.key")
	s.awaitFile("vrp.json", block)
	s.awaitFile("slurm.json", block)
	followers := []router{
		s.startRouter("vrp", "vrp.json"),
		s.startRouter("slurm", s.write("rpki.json", `{"roas":[{"prefix":"192.0.2.0/24","maxLength":24,"asn":1}]}`), "-checktime=false", "-slurm", "slurm.json"),
	}
	judge := func(victims, thiefs string, routers ...router) {
		t.Helper()
		for _, r := range routers {
			r.awaitVerdict(block, victimAS, victims)
			r.awaitVerdict(block, thiefAS, thiefs)
		}
	}
	judge(valid, invalid, followers...)

	s.StopReplicas()
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		site.Must(in.Log(&entry.Transfer{From: entry.ImportedHolder("VICTIM"), To: entry.ImportedHolder("OTHER"), Range: site.Block(block)}, site.Keys{s.Registrar()}))
	})
	s.StartReplicas()
	s.run("route add 10.1.0.0/16 AS64666 --key other.key")
	s.run("route reverse 10.1.0.0/16 ns.thief.example --key other.key")
	judge(invalid, valid, s.startRouter("robbed", s.replicasFeed(block), "-checktime=false"))
	published := s.write("published.json", s.read("replicas.json"))

	// An honest change after the thief's shows that the feed has passed them.
	s.run("route add 10.2.3.0/24 AS64498 --key other.key")
	s.Expect(s.awaitFile("vrp.json", "10.2.3.0/24"), `"sealed":false`)
	followers[0].awaitVerdict("10.2.3.0/24", 64498, valid)
	s.Expect(s.awaitFile("delegations.zone", "; unsealed"), "ns.victim.example")
	s.awaitFile("slurm.json", "unsealed")
	judge(valid, invalid, followers...)

	s.refused("audit --dir audit", "a recovery WITHDRAWS route 10.1.0.0/16 AS64666")
	s.Recover(0, "--source", s.Disk)
	s.Serve()
	s.awaitFile("vrp.json", `"sealed":true`)
	judge(valid, invalid, append(followers, s.startRouter("recovered", s.replicasFeed(block), "-checktime=false"))...)
	s.refused("route compare "+filepath.Base(published), "route 10.1.0.0/16 AS64666, in the numbers of VICTIM")
	s.Expect(s.run("route compare vrp.json"), "Compared 3 of 3 .*: 0 unsigned")
	s.Expect(string(site.Must(os.ReadFile(filepath.Join(s.AuditDir, report.File)))), `bad">route 10.1.0.0/16 AS64666<br>reverse DNS.*good">route 10.1.0.0/16 AS64496`)
	s.run("notices --out notices --dir", s.AuditDir)
	for holder, want := range map[string]string{"VICTIM": `RESTORED to "VICTIM": route 10.1.0.0/16 AS64496
.*ns.victim.example`, "OTHER": "WITHDRAWN: route 10.1.0.0/16 AS64666"} {
		s.Expect(s.run("verify", site.Must(filepath.Glob(s.path("notices/"+holder+"-*.notice")))...), want, "The list is complete")
	}
	var altered notice.File
	s.Check(json.Unmarshal(site.Must(os.ReadFile(site.Must(filepath.Glob(s.path("notices/VICTIM-*.notice")))[0])), &altered))
	altered.Routed[0].Proof = bytes.Replace(altered.Routed[0].Proof, []byte("as64496"), []byte("as64666"), 1)
	s.write("altered.notice", string(site.Must(altered.Marshal())))
	s.refused("verify altered.notice", "the routes of 10.1.0.0/16 are not proven")

	again, _ := s.try("audit --dir again")
	s.Expect(again, "Replayed:", "!Routing:")
}

// forgeField has the replica serve a field in one of the victim's records that the victim did not sign.
func (s *scene) forgeField(numbers, name, value string) {
	s.forge(&entry.RecordOp{
		Action: entry.CodeEditRecord, Holder: victim, Name: inforce.Name(site.Block(numbers)), Addresses: site.Block(numbers),
		Fields: entry.Fields{}.With(name, value),
	})
}

func TestAHoldersLaterRouteDoesNotSaveAForgedOne(t *testing.T) {
	s := newScene(t)
	s.forgeField("10.1.0.0/16", "route-as64666", "max-length 16")
	s.run("route add 10.1.0.0/16 AS64496 --key victim.key")
	s.Expect(s.run("lookup 10.1.0.0/16"), "AS64496", "AS64666")
	s.Expect(s.awaitFile("vrp.json", `"asn":64496`), `!"asn":64666`)
}

func TestAHolderThatEditsASetSignsOnlyTheMembersThatItNames(t *testing.T) {
	s := newSceneUnder(t, 6)
	s.changeOldSet(rules.SetReplace, "AS64496:AS-CUSTOMERS", "AS1", "AS2", "AS3")
	s.changeOldSet(rules.SetAdd, "AS64496:AS-CUSTOMERS", "AS4")
	forged := routes.Set{Name: "AS64496:AS-CUSTOMERS", Members: []string{"AS1", "AS3", "AS64666"}}
	s.forgeField("AS64496", forged.Field(), forged.Value())
	s.changeOldSet(rules.SetAdd, "AS64496:AS-CUSTOMERS", "AS64497")
	s.changeOldSet(rules.SetRemove, "AS64496:AS-CUSTOMERS", "AS3")
	s.Expect(s.run("route as-set show", forged.Name), "AS1\nAS4\nAS64497\nAS64666\n$")
	s.refused("audit --dir audit", "WITHDRAWS as-set AS64496:AS-CUSTOMERS, AS1 AS4 AS64497 AS64666")
	s.Recover(0, "--source", s.Disk)
	s.Serve()
	s.Expect(s.run("route as-set show", forged.Name), "AS1\nAS2\nAS4\nAS64497\n$")
}
