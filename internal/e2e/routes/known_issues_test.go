package routes

import (
	"encoding/json"
	"fmt"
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

// saveAndVoid runs a command that saves a change, and returns a ruling that voids it.
func (s *scene) saveAndVoid(line string, more ...string) string {
	var saved struct{ Index uint64 }
	s.Check(json.Unmarshal(s.JSON(0, append(append(strings.Fields(line), more...), "--trust", s.Trust)...).All, &saved))
	return s.Ruling(fmt.Sprintf(`{"void": [{"index": %d}]}`, saved.Index))
}

func TestKnownIssueAnOldPageThatFallsLeavesItsSetIncomplete(t *testing.T) {
	s := newSceneUnder(t, rules.SetsVersion-1)
	keys := []string{"--key", s.path("victim.key"), "--key", s.path("other.key"), "--key", s.Keys.Registrars[0]}
	s.run("transfer 2001:db8::/32 --from VICTIM --to OTHER", keys...)
	ruling := s.saveAndVoid("transfer 2001:db8::/32 --from OTHER --to VICTIM", keys...)
	members := manyMembers(100_000)
	s.run("route as-set replace --key victim.key "+customers, members...)
	s.adoptNewestRules()
	s.expectMembers(customers, members...)
	s.Recover(0, "--source", s.Disk, "--ruling", ruling)
	s.Serve()
	s.signDrafts(s.victimsNotice(), "victim.key")
	if out, err := s.try("route as-set show " + customers); err != nil && strings.Contains(out, "lost a page") {
		t.Skip("known issue: the set's page fell with the addresses that it was stored at, and no draft completes the set")
	}
	s.expectMembers(customers, members...)
}

func TestKnownIssueSetsThatAFallenOrderHadEndedAreNotListed(t *testing.T) {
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
	if !strings.Contains(report, "RESTORES as-set "+customers) {
		t.Skip("known issue: the set is back, and the audit did not list it")
	}
	s.Expect(s.victimsNotice(), `RESTORED to "VICTIM": as-set `+customers)
}

func TestKnownIssueASetWhosePageComesBackAfterAnAdoptionIsNotListed(t *testing.T) {
	s := newSceneUnder(t, rules.SetsVersion-1)
	members := manyMembers(100_000)
	s.run("route as-set replace --key victim.key "+customers, members...)
	ruling := s.saveAndVoid("transfer 2001:db8::/32 --from VICTIM --to OTHER", "--key", s.path("victim.key"), "--key", s.path("other.key"), "--key", s.Keys.Registrars[0])
	s.adoptNewestRules()
	s.refused("route as-set show "+customers, "lost a page")
	s.Recover(0, "--source", s.Disk, "--ruling", ruling)
	s.Serve()
	s.expectMembers(customers, members...)
	if !strings.Contains(s.victimsNotice(), `RESTORED to "VICTIM": as-set `+customers) {
		t.Skip("known issue: the set is whole again, and the notice does not list it")
	}
}
