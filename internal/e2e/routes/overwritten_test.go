package routes

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/report"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

func (s *scene) logAsVictim(ops ...entry.Op) {
	s.logAs(site.Must(sig.ReadKeyFile(s.path("victim.key"))), ops...)
}

// inFirstSlot adds a member to one of the sets of AS64496.
func inFirstSlot(set, member string) *entry.RecordOp {
	edit := routes.Edit{List: routes.Set{Name: set, Members: []string{member}}}
	op := hiding(entry.KindHolding, "AS64496", edit.Field())
	op.Fields = entry.Fields{}.With(edit.Field(), edit.Value())
	return op
}

func TestAHolderIsToldOfAnEditThatALaterOneOverwrote(t *testing.T) {
	fill, hide, members := fillSlots(1)
	useAll, freeAll, _ := fillSlots(routes.EditSlots)
	_, _, useAll.Fields = useAll.Fields.Cut() // all but the hidden slot
	s := newSceneUnder(t, 5)
	if got := s.editAfter([]entry.Op{fill}, hide, useAll, freeAll); !slices.Equal(got, []string{"AS9999"}) {
		t.Fatalf("the new edit was to take the hidden slot, and the set has %v", got)
	}
	s.Expect(string(site.Must(os.ReadFile(filepath.Join(s.AuditDir, report.File)))), "overwrote: the edit .*AS64496:AS-EDITED, "+members[0])
	s.Expect(s.victimsNotice(), "NOT RESTORED: part of AS64496:AS-EDITED, .* cadastre history AS64496", "The list is complete")
	s.Expect(s.run("history AS64496"), `AS-EDITED\\n`+members[0])
	s.Expect(s.run("audit --dir again"), "!DOES NOT RESTORE")
}

func TestAHolderIsToldOfAnEditThatAnotherSetsReplacementEmptied(t *testing.T) {
	s := newSceneUnder(t, 5)
	s.logAsVictim(inFirstSlot("AS64496:AS-TRUE", "AS1"))
	s.forge(inFirstSlot("AS64496:AS-FORGED", "AS2"))
	s.changeOldSet(rules.SetReplace, "AS64496:AS-FORGED")
	s.refused("audit --dir audit", `overwrote: the edit "add to AS64496:AS-TRUE, AS1"`)
	s.refused("audit --dir audit", "overwrote") // from its saved progress
	s.changeOldSet(rules.SetReplace, "AS64496:AS-TRUE", "AS1")
	out, _ := s.try("audit --dir audit")
	s.Expect(out, "Routing:", "!overwrote")
}

// A false seal can hide a page with no forged change.
func TestAHolderIsToldOfAnOverwrittenPageThoughNoChangeFalls(t *testing.T) {
	s := newSceneUnder(t, 5)
	s.changeOldSet(rules.SetReplace, "AS64496:AS-PAGED", manyMembers(100_000)...)
	page := hiding(entry.KindHolding, s.firstPage("AS64496:AS-PAGED"), routes.FieldPageOf)
	page.Fields = entry.Fields{}.With(routes.FieldPageOf, "AS64496:AS-NEW").With("as-set-page-1", "AS1")
	s.logAsVictim(page)
	s.Recover(0, "--source", s.Disk)
	s.Serve()
	s.Expect(s.victimsNotice(), "NOT RESTORED: part of AS64496:AS-PAGED")

	file := site.Must(os.ReadFile(site.Must(filepath.Glob(s.path("notices/VICTIM-*.notice")))[0]))
	for why, alter := range map[string]func(*notice.File){
		"not a set's name": func(f *notice.File) { f.Overwrites[0].Set = "add AS666" },
		"not valid":        func(f *notice.File) { f.Overwrites[0].By.Index-- },
		"no other format":  func(f *notice.File) { f.Format = notice.FormatIndexed },
	} {
		var f notice.File
		s.Check(json.Unmarshal(file, &f))
		alter(&f)
		s.write("altered.notice", string(site.Must(f.Marshal())))
		s.refused("verify altered.notice", why)
	}
}

func TestNobodyIsToldOfWhatAHolderMeantToEnd(t *testing.T) {
	s := newSceneUnder(t, 5)
	const set = "AS64496:AS-BUSY"
	for _, whole := range [][]string{nil, manyMembers(200_000), nil} {
		s.changeOldSet(rules.SetAdd, set, manyMembers(100_000)...)
		s.changeOldSet(rules.SetRemove, set, "AS100000")
		s.changeOldSet(rules.SetReplace, set, whole...)
	}
	s.Expect(s.run("audit --dir audit"), "!DOES NOT RESTORE")
}
