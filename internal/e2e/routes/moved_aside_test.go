package routes

import (
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/rules"
)

func TestAnEditLosesNoneThatAForgeryHid(t *testing.T) {
	useAll, freeAll, _ := fillSlots(routes.EditSlots)
	_, _, useAll.Fields = useAll.Fields.Cut() // so that the first slot has been free longest
	for name, hidden := range map[string]int{"one slot": 1, "all but one": routes.EditSlots - 1, "all": routes.EditSlots} {
		t.Run(name, func(t *testing.T) {
			s := newSceneUnder(t, 6)
			fill, hide, members := fillSlots(hidden)
			if got := s.editAfter([]entry.Op{fill}, hide, useAll, freeAll); !slices.Equal(got, append(members, "AS9999")) {
				t.Errorf("of %d members, the set has %d: %v", hidden+1, len(got), got)
			}
			s.Expect(s.victimsNotice(), "!NOT RESTORED")
			s.run("route as-set replace --key victim.key AS64496:AS-EDITED none")
			s.refused("route as-set show AS64496:AS-EDITED", "has no set")
		})
	}
}

func TestAReplacementEndsNothingThatAForgeryPassedOffAsItsSets(t *testing.T) {
	s := newSceneUnder(t, 6)
	s.logAsVictim(inFirstSlot("AS64496:AS-TRUE", "AS1"))
	s.changeOldSet(rules.SetReplace, "AS64496:AS-PAGED", manyMembers(100_000)...)
	page := hiding(entry.KindHolding, s.firstPage("AS64496:AS-PAGED"), routes.FieldPageOf)
	page.Fields = entry.Fields{}.With(routes.FieldPageOf, "AS64496:AS-FORGED")
	s.forge(page, inFirstSlot("AS64496:AS-FORGED", "page "+page.Addresses.String()+" "+strings.Repeat("0", 32)))
	s.changeOldSet(rules.SetReplace, "AS64496:AS-FORGED")
	s.Expect(s.run("lookup --json", page.Addresses.String()), "!"+routes.FieldPageOf)

	s.Recover(0, "--source", s.Disk)
	s.Serve()
	s.Expect(s.run("route as-set show AS64496:AS-TRUE"), "AS1\n")
	s.Expect(s.run("route as-set show AS64496:AS-PAGED"), "AS100000", "AS100399")
	s.Expect(s.victimsNotice(), "!NOT RESTORED")
}

func TestAPageLosesNoneThatAForgeryHidAtTheOnlyAddress(t *testing.T) {
	s := newSceneUnder(t, 6)
	s.run("transfer 10.1.0.1-10.1.255.255 2001:db8::/32 --from VICTIM --to pool --out return.bundle", "--key", s.Keys.Trustees[0], "--key", s.Keys.Trustees[1], "--key", s.Keys.Trustees[2])
	s.run("change submit return.bundle")
	s.pageAt = site.Block("10.1.0.0")
	// Each fills most of a page, so the two are more than the leader would admit at one address.
	sets := map[string][]string{}
	for n := range 6 {
		sets["AS64496:AS-HIDDEN"] = append(sets["AS64496:AS-HIDDEN"], manyMembers(100_000+400*n)...)
		sets["AS64496:AS-NEW"] = append(sets["AS64496:AS-NEW"], manyMembers(200_000+400*n)...)
	}
	s.changeOldSet(rules.SetReplace, "AS64496:AS-HIDDEN", sets["AS64496:AS-HIDDEN"]...)
	s.forge(hiding(entry.KindHolding, "10.1.0.0"), hiding(entry.KindHolding, "AS64496", routes.Set{Name: "AS64496:AS-HIDDEN"}.Field()))
	s.changeOldSet(rules.SetReplace, "AS64496:AS-NEW", sets["AS64496:AS-NEW"]...)

	s.Expect(s.Recover(2, "--source", s.Disk, "--irregular", "void").Error, "too-large") // it may be honest, so the flag does not void it
	s.Recover(0, "--source", s.Disk, "--irregular", "keep")
	s.Serve()
	for set, members := range sets {
		if got := strings.Fields(s.run("route as-set show " + set)); !slices.Equal(got, members) {
			t.Errorf("of %d members, %s has %d", len(members), set, len(got))
		}
	}
	s.run("route as-set replace --key victim.key AS64496:AS-NEW none")
	s.Expect(s.run("route as-set show AS64496:AS-HIDDEN"), "AS102399")
	s.run("route as-set replace --key victim.key AS64496:AS-HIDDEN none")
	s.Expect(s.run("lookup --json 10.1.0.0"), "!as-set-")
}

func TestAnEndedSetStaysEndedThoughAForgeryHidAnEdit(t *testing.T) {
	for name, version := range map[string]uint32{"version 4": 4, "version 6": rules.MoveAsideVersion} {
		t.Run(name, func(t *testing.T) {
			s := newSceneUnder(t, version)
			fill, hide, _ := fillSlots(1)
			s.logAsVictim(fill)
			s.changeOldSet(rules.SetAdd, "AS64496:AS-EDITED", "AS2")
			s.forge(hide)
			s.changeOldSet(rules.SetReplace, "AS64496:AS-EDITED")
			s.Recover(0, "--source", s.Disk)
			s.Serve()
			s.refused("route as-set show AS64496:AS-EDITED", "has no set")
			s.Expect(s.run("lookup AS64496"), "!AS-EDITED")
			s.Expect(s.victimsNotice(), "!RESTORED")
			s.run("route as-set add --key victim.key AS64496:AS-EDITED AS3")
			s.Expect(s.run("route as-set show AS64496:AS-EDITED"), "^AS3\n$")
		})
	}
}
