package explain

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/verdict"
)

func TestVictimsOfAnOvertakenRecoveryAreListed(t *testing.T) {
	told, untold := entry.HolderID{1}, entry.HolderID{2}
	c, _ := caseOf(nil)
	c.Holders = map[entry.HolderID]findings.Holder{told: {Exists: true}, untold: {Exists: true}}
	c.Quarantine = []findings.Change{
		{Index: 5, Class: verdict.Unauthorized, Parties: []entry.HolderID{told}},
		{Index: 9, Class: verdict.Unauthorized, Parties: []entry.HolderID{untold}},
	}
	c.Quarantine[0].Earlier, c.Quarantine[1].Earlier = true, true
	c.UntoldFrom = new(uint64(7))
	if victims := c.Impact().Victims; len(victims) != 1 || victims[0].ID != untold {
		t.Errorf("the victims are %v", victims)
	}
}
