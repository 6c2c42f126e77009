package routes

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// adoptNewestRules has the trustees open the next epoch by an upkeep.
func (s *scene) adoptNewestRules() {
	replica := fmt.Sprintf("%s@%s", site.Must(sig.ReadKeyFile(s.Replicas[0].Key)).Public(), s.Replicas[0].Peer)
	s.run("operator upkeep --newest-rules --dir upkeep", append(s.trustees("--trustee-key"), "--key", s.Keys.Operator, "--replica", replica)...)
}

// trustees gives a quorum of the trustees' keys, each by this flag.
func (s *scene) trustees(flag string) []string {
	return []string{flag, s.Keys.Trustees[0], flag, s.Keys.Trustees[1], flag, s.Keys.Trustees[2]}
}

// save runs a command that saves a change, and returns its index.
func (s *scene) save(line string, more ...string) uint64 {
	var saved struct{ Index uint64 }
	s.Check(json.Unmarshal(s.JSON(0, append(append(strings.Fields(line), more...), "--trust", s.Trust)...).All, &saved))
	return saved.Index
}

// saveAndVoid is save, but returns a ruling that voids the change.
func (s *scene) saveAndVoid(line string, more ...string) string {
	return s.voiding(s.save(line, more...))
}

func (s *scene) voiding(index uint64) string {
	return s.Ruling(fmt.Sprintf(`{"void": [{"index": %d}]}`, index))
}

func TestANoticeCompletesASetWhoseOldPageFellAfterAnAdoption(t *testing.T) {
	s := newSceneUnder(t, rules.SetsVersion-1)
	keys := []string{"--key", s.path("victim.key"), "--key", s.path("other.key"), "--key", s.Keys.Registrars[0]}
	s.run("transfer 2001:db8::/32 --from VICTIM --to OTHER", keys...)
	ruling := s.saveAndVoid("transfer 2001:db8::/32 --from OTHER --to VICTIM", keys...)
	members := manyMembers(100_000)
	s.changeOldSet(rules.SetReplace, customers, members...)
	s.adoptNewestRules()
	s.expectMembers(customers, members...)
	s.run("route as-set remove --key victim.key "+customers, members[:2]...)
	s.run("route as-set add --key victim.key "+customers, members[1], "AS1")
	s.Recover(0, "--source", s.Disk, "--ruling", ruling)
	s.Serve()
	s.signDrafts(s.victimsNotice(), "victim.key")
	s.expectMembers(customers, append(members[1:], "AS1")...)
}

func TestSetsThatAFallenOrderHadEndedAreListed(t *testing.T) {
	s := newScene(t)
	s.run("route as-set replace --key victim.key "+customers, "AS1")
	ruling := s.saveAndVoid("record delete AS64496 --holding --whole", s.trustees("--key")...)
	if out, err := s.try("route as-set show " + customers); err == nil {
		t.Fatalf("the order left the set: %s", out)
	}
	report, _ := s.try("audit --dir audit --ruling", ruling) // the status says only that a change fell
	s.Recover(0, "--source", s.Disk, "--ruling", ruling)
	s.Serve()
	s.expectMembers(customers, "AS1")
	s.Expect(report, "RESTORES as-set "+customers)
	s.Expect(s.victimsNotice(), `RESTORED to "VICTIM": as-set `+customers)
}

func TestASetWhosePageComesBackAfterAnAdoptionIsListed(t *testing.T) {
	s := newSceneUnder(t, rules.SetsVersion-1)
	members := manyMembers(100_000)
	s.changeOldSet(rules.SetReplace, customers, members...)
	ruling := s.saveAndVoid("transfer 2001:db8::/32 --from VICTIM --to OTHER", "--key", s.path("victim.key"), "--key", s.path("other.key"), "--key", s.Keys.Registrars[0])
	s.adoptNewestRules()
	s.refused("route as-set show "+customers, "lost a page")
	s.Recover(0, "--source", s.Disk, "--ruling", ruling)
	s.Serve()
	s.expectMembers(customers, members...)
	s.Expect(s.victimsNotice(), `RESTORED to "VICTIM": as-set `+customers)
}

func TestNoSetIsListedThatAFallenChangeHadLeftAlone(t *testing.T) {
	s := newSceneUnder(t, rules.SetsVersion-1)
	s.changeOldSet(rules.SetReplace, customers, manyMembers(100_000)...)
	unrelated := s.changeOldSet(rules.SetReplace, "AS64496:AS-PEERS", "AS1")
	s.adoptNewestRules()
	sold := s.save("transfer 2001:db8::/32 --from VICTIM --to OTHER", "--key", s.path("victim.key"), "--key", s.path("other.key"), "--key", s.Keys.Registrars[0])
	deleted := s.save("record delete AS64496 --holding --whole", "--key", s.path("victim.key"), "--key", s.Keys.Registrars[0])
	report, _ := s.try("audit --dir audit --ruling", s.Ruling(fmt.Sprintf(`{"void": [{"index": %d}, {"index": %d}, {"index": %d}]}`, unrelated, sold, deleted)))
	if s.Expect(report, "WITHDRAWS as-set AS64496:AS-PEERS"); strings.Contains(report, customers) {
		t.Error(report)
	}
}

func TestALargeSetChangeThatIsRuledGenuineStandsWithItsPages(t *testing.T) {
	s := newScene(t)
	change := func(action string, first int) (index uint64, members []string) {
		for n := range 20 {
			members = append(members, manyMembers(first+400*n)...)
		}
		return s.save("route as-set "+action+" "+customers, append(members, "--key", s.path("victim.key"))...), members
	}
	s.run("key new safe.key")
	s.run("contact add VICTIM safe.key --roles manage,edit,transfer --key victim.key")
	theft := site.Must(s.Client().Refresh(t.Context())).Tree.Size
	genuine, members := change("replace", 1_000_000)
	change("add", 2_000_000)
	key := site.Must(sig.ReadKeyFile(s.path("victim.key"))).Public()

	byHand := s.Ruling(fmt.Sprintf(`{"stolen": [{"key": %q, "from": %d, "except": [%d]}]}`, key, theft, genuine))
	report, _ := s.try("audit --dir audit --ruling", byHand)
	s.Expect(report, fmt.Sprintf(`not its pages, at entries %d, \d+\. `, theft))

	s.run(fmt.Sprintf("dispute VICTIM --key safe.key --stolen %s@%d --mine %d --out answer", key, theft, genuine))
	for range 2 {
		if said := s.run("rule --dir audit --ruling ruled.json --accept answer"); strings.Contains(said, "still falls") || strings.Contains(said, "does not confirm") {
			t.Error(said)
		}
	}
	s.Recover(0, "--source", s.Disk, "--ruling", s.path("ruled.json"))
	s.Serve()
	s.expectMembers(customers, members...)
}

func TestALaterDateForATheftLeavesNoDisownedChangeStanding(t *testing.T) {
	s := newScene(t)
	s.run("key new safe.key")
	s.run("contact add VICTIM safe.key --roles manage,edit,transfer --key victim.key")
	disowned := s.save("route as-set add "+customers+" AS666 --key", s.path("victim.key"))
	later := s.save("route as-set add "+customers+" AS667 --key", s.path("victim.key"))
	key := site.Must(sig.ReadKeyFile(s.path("victim.key"))).Public()
	s.run("audit --dir audit")
	s.run(fmt.Sprintf("dispute VICTIM --key safe.key --stolen %s@%d --not-mine %[2]d --out answer", key, disowned))
	s.run(fmt.Sprintf("rule --dir audit --ruling ruled.json --accept answer --stolen %s@%d", key, later))
	report, _ := s.try("audit --dir audit --ruling ruled.json")
	s.Expect(report, "WITHDRAWS as-set "+customers+", AS666 AS667")
}

func TestAnExceptedSetChangeOfVersion6StandsWithItsPages(t *testing.T) {
	s := newSceneUnder(t, rules.SetsVersion-1)
	key, members := s.path("victim.key"), manyMembers(100_000)
	theft := site.Must(s.Client().Refresh(t.Context())).Tree.Size
	s.changeOldSet(rules.SetReplace, "AS64496:AS-FORGED", manyMembers(200_000)...)
	genuine := s.changeOldSet(rules.SetReplace, customers, members...)
	s.run("audit --dir audit")
	s.run(fmt.Sprintf("rule --dir audit --ruling ruled.json --stolen %s@%d --except %[1]s@%[3]d", site.Must(sig.ReadKeyFile(key)).Public(), theft, genuine))
	var ruled rules.Ruling
	s.Check(json.Unmarshal(site.Must(os.ReadFile(s.path("ruled.json"))), &ruled))
	if except := ruled.Stolen[0].Except; len(except) != 2 {
		t.Errorf("want the change and its one page excepted, got %v", except)
	}
	s.Recover(0, "--source", s.Disk, "--ruling", s.path("ruled.json"))
	s.Serve()
	s.expectMembers(customers, members...)
}

func TestNoPagesAreAskedForAChangeThatARecoveryHasSetAside(t *testing.T) {
	s := newScene(t)
	var members []string
	for n := range 20 {
		members = append(members, manyMembers(1_000_000+400*n)...)
	}
	theft := site.Must(s.Client().Refresh(t.Context())).Tree.Size
	change := s.save("route as-set replace "+customers, append(members, "--key", s.path("victim.key"))...)
	stolen := fmt.Sprintf(`"key": %q, "from": %d`, site.Must(sig.ReadKeyFile(s.path("victim.key"))).Public(), theft)
	s.Recover(0, "--source", s.Disk, "--ruling", s.Ruling(fmt.Sprintf(`{"stolen": [{%s}]}`, stolen)))
	s.run("audit --dir audit --ruling", s.Ruling(fmt.Sprintf(`{"stolen": [{%s, "except": [%d]}]}`, stolen, change)))
}

func TestASetThatARecordsDeletionEndedBeforeAnAdoptionIsListed(t *testing.T) {
	s := newSceneUnder(t, rules.SetsVersion-1)
	s.changeOldSet(rules.SetAdd, customers, "AS1")
	ruling := s.saveAndVoid("record delete AS64496 --holding --key", s.path("victim.key"))
	s.changeOldSet(rules.SetAdd, "AS64496:AS-LATER", "AS2")
	s.adoptNewestRules()
	report, _ := s.try("audit --dir audit --ruling", ruling)
	if s.Expect(report, "RESTORES as-set "+customers+", AS1"); strings.Contains(report, "AS-LATER") {
		t.Error(report)
	}
}

func TestTheReplayUpToAnAdoptionComesBeforeTheFence(t *testing.T) {
	s := newSceneUnder(t, rules.SetsVersion-1)
	s.changeOldSet(rules.SetAdd, customers, "AS1")
	ruling := s.voiding(s.changeOldSet(rules.SetAdd, customers, "AS666"))
	s.adoptNewestRules()
	before, after, _ := strings.Cut(s.run("", s.RecoverArgs("--source", s.Disk, "--ruling", ruling)...), "writes stop now")
	const replays = "replaying up to entry"
	if !strings.Contains(before, replays) || after == "" || strings.Contains(after, replays) {
		t.Errorf("before the fence:\n%s\nafter it:\n%s", before, after)
	}
}
