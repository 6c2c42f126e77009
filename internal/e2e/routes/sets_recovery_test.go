package routes

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

const customers = "AS64496:AS-CUSTOMERS"

func setChange(action rules.SetAction, set, members string) entry.Op {
	return site.Must(rules.SetChange{Action: action, Name: set, Text: members}.Op(victim))
}

func (s *scene) noticeOf(holder string) string {
	s.run("notices --out notices --dir", s.AuditDir)
	return site.Must(filepath.Glob(s.path("notices/" + holder + "-*.notice")))[0]
}

// draftsOf returns the file of each draft that a notice names, in its order.
func (s *scene) draftsOf(told string) (files []string) {
	for _, name := range regexp.MustCompile(`\.[0-9a-f]+\.change`).FindAllString(told, -1) {
		files = append(files, site.Must(filepath.Glob(s.path("notices/*" + name)))[0])
	}
	return files
}

// repeatsOf returns each command that makes a change in a holder's notice again, in its order. A voided return to the pool is made afresh.
func (s *scene) repeatsOf(holder string) (commands []string) {
	file := s.noticeOf(holder)
	n := site.Must(notice.Verify(s.Founding, site.Must(os.ReadFile(file))))
	told := s.run("verify", file)
	for _, u := range n.Undone {
		if back, ok := u.Change.Op.(*entry.Transfer); ok && u.Own && back.To == entry.Pool && !u.Again {
			s.Expect(told, fmt.Sprint(`(?i)entry `, u.Index, `\b`))
			commands = append(commands, fmt.Sprint("transfer ", back.Range, " --to pool"))
		} else if strings.Contains(told, fmt.Sprintf("change again NOTICE %d\n", u.Index)) {
			commands = append(commands, fmt.Sprint("change again ", file, " ", u.Index))
		}
	}
	return commands
}

// signDrafts signs and saves the drafts that the victim was told of, and then makes each of its changes again.
func (s *scene) signDrafts(told string, keys ...string) {
	var args []string
	for _, key := range keys {
		args = append(args, "--key", key)
	}
	for _, draft := range s.draftsOf(told) {
		s.run("change submit "+draft, args...)
	}
	for _, again := range s.repeatsOf("VICTIM") {
		s.run(again, args...)
	}
}

func (s *scene) expectMembers(set string, want ...string) {
	s.Helper()
	got := strings.Fields(s.run("route as-set show " + set))
	if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		s.Errorf("%s has %d members, and not the %d expected: %.200s", set, len(got), len(want), strings.Join(got, " "))
	}
}

func TestARecoveryListsTheMembersThatItWithdrawsAndRestores(t *testing.T) {
	s := newScene(t)
	s.run("route as-set replace --key victim.key "+customers, "AS1", "AS2")
	s.run("key new third.key")
	s.run("holder bind NO-ADDRESSES=third.key", "--key", s.Keys.Trustees[0], "--key", s.Keys.Trustees[1], "--key", s.Keys.Trustees[2])
	s.forge(setChange(rules.SetReplace, customers, "AS2 AS666"), sale(entry.ImportedHolder("NO-ADDRESSES"), other, "AS64511"))
	s.run("route as-set add --key victim.key "+customers, "AS3")
	out, _ := s.try("audit --dir audit")
	s.Expect(out, "WITHDRAWS as-set "+customers+", AS666\n", "RESTORES as-set "+customers+", AS1\n", "RESTORES as-set AS64511:AS-LARGE, AS60000 ")
	s.Recover(0, "--source", s.Disk)
	s.Serve()
	s.Expect(s.victimsNotice(), "WITHDRAWN: as-set "+customers+", AS666\n", `RESTORED to "VICTIM": as-set `+customers+", AS1\n")
	s.Expect(s.run("verify", s.noticeOf("NO-ADDRESSES")), "RESTORED .* AS64511:AS-LARGE, AS60000 .* and 9000 more")
	s.expectMembers(customers, "AS1", "AS2", "AS3")
}

func TestARecoveryListsASetWhosePageAThiefHadEnded(t *testing.T) {
	for name, theft := range map[string]func(page string) entry.Op{
		"sold":    func(string) entry.Op { return sale(victim, other, "2001:db8::/32") },
		"emptied": func(page string) entry.Op { return hiding(entry.KindHolding, page, "as-set-page-1") },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSceneUnder(t, rules.SetsVersion-1)
			s.changeOldSet(rules.SetReplace, customers, manyMembers(100_000)...)
			s.forge(theft(s.firstPage(customers)))
			s.refused("audit --dir audit", "RESTORES as-set "+customers+", which had lacked its page")
			s.Recover(0, "--source", s.Disk)
			s.Serve()
			s.Expect(s.victimsNotice(), `RESTORED to "VICTIM": as-set `+customers)
			s.expectMembers(customers, manyMembers(100_000)...)
		})
	}
}

func TestARulingListsASetWhosePageAStolenKeyHadSold(t *testing.T) {
	s := newSceneUnder(t, rules.SetsVersion-1)
	s.changeOldSet(rules.SetReplace, customers, manyMembers(100_000)...)
	s.run("key new spare.key")
	s.run("contact add VICTIM spare.key --roles transfer --key victim.key")
	theft := site.Must(s.Client().Refresh(t.Context())).Tree.Size
	s.run("transfer 2001:db8::/32 --from VICTIM --to OTHER --key spare.key --key other.key --key", s.Keys.Registrars[0])
	if shown, _ := s.try("route as-set show " + customers); strings.Contains(shown, "AS100000") {
		t.Fatal("the theft has not ended the set")
	}
	ruling := s.Ruling(fmt.Sprintf(`{"stolen": [{"key": %q, "from": %d}]}`, site.Must(sig.ReadKeyFile(s.path("spare.key"))).Public(), theft))
	s.Recover(0, "--source", s.Disk, "--ruling", ruling)
	s.Serve()
	s.Expect(string(site.Must(os.ReadFile(filepath.Join(s.AuditDir, "findings.json")))), `(?s)"paged_sets".*`+customers)
	s.Expect(s.victimsNotice(), `RESTORED to "VICTIM": as-set `+customers)
	s.expectMembers(customers, manyMembers(100_000)...)
}

func TestANoticeCompletesASetWhosePageFell(t *testing.T) {
	const set = "AS64496:AS-BOUGHT"
	s := newSceneUnder(t, rules.SetsVersion-1)
	s.run("transfer 2001:db8::/32 --from VICTIM --to OTHER --key victim.key --key other.key --key", s.Keys.Registrars[0])
	s.changeOldSet(rules.SetReplace, set, "AS1", "AS2")
	s.forge(sale(other, victim, "2001:db8::/32"))
	added := manyMembers(100_000)
	s.changeOldSet(rules.SetAdd, set, added...)
	s.changeOldSet(rules.SetRemove, set, "AS2", added[0])
	s.refused("audit --dir audit", "DOES NOT RESTORE as-set "+set+", which lacks a page")
	s.Recover(0, "--source", s.Disk)
	s.Serve()
	s.signDrafts(s.victimsNotice(), "victim.key")
	s.expectMembers(set, append(added[1:], "AS1")...)

	var f notice.File
	s.Check(json.Unmarshal(site.Must(os.ReadFile(s.noticeOf("VICTIM"))), &f))
	f.Sets.Paged[0].Lacks[0] = "AS666"
	s.refused("verify "+filepath.Base(s.write("altered.notice", string(site.Must(f.Marshal())))), "bears out")
}

func TestChangeAgainRepeatsAFallenSetChangeWithItsPages(t *testing.T) {
	const set = "AS64500:AS-ALLOCATED"
	var members []string
	for n := range 8000 {
		members = append(members, routes.ASN(1_000_000+n).String())
	}
	s := newScene(t)
	s.run("pool add AS64500 --key", s.Keys.Registrars[0])
	allocation := s.Allocate(s.Client(), victim, site.Must(sig.ReadKeyFile(s.path("victim.key"))), "AS64500")
	s.run("route as-set add --key victim.key "+set, "AS1")
	s.run("route as-set replace --key victim.key "+set, members...)
	s.run("route as-set remove --key victim.key "+set, members[0])
	s.Recover(0, "--source", s.Disk, "--ruling", s.Ruling(fmt.Sprintf(`{"stolen": [{"key": %q, "from": %d}]}`, s.Registrar().Public(), allocation.Index)))
	s.Serve()
	told := s.victimsNotice()
	s.Expect(told, "WITHDRAWN: as-set "+set+", ")
	s.signDrafts(told, "victim.key", s.NewPoolKey)
	s.expectMembers(set, members[1:]...)
}
