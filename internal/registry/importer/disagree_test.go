package importer

import (
	"strings"
	"testing"
)

func TestARowAndAnObjectThatNameDifferentHoldersStopTheImport(t *testing.T) {
	rows, _ := registry(2)
	const dump = "inetnum: 10.0.0.0/24\norg: H1\nsource: EXAMPLE\n\ninetnum: 10.1.0.0/24\norg: H1\nsource: EXAMPLE\n"
	if _, err := loadWith(t, Options{}, rows, dump); err == nil || !strings.Contains(err.Error(), "10.0.0.0/24 has two holders") {
		t.Errorf("got %v", err)
	}
	if _, err := loadWith(t, Options{AcceptLoss: []string{"other-holder"}}, rows, dump); err != nil {
		t.Errorf("with the loss accepted: %v", err)
	}
}

func TestAnOrganisationThatMatchesTwoHoldersIsNoted(t *testing.T) {
	rows, _ := registry(2)
	r, err := loadWith(t, Options{}, rows, "inetnum: 10.0.0.0/24\norg: ORG-A\nsource: EXAMPLE\n\ninetnum: 10.1.0.0/24\norg: ORG-A\nsource: EXAMPLE\n")
	if err != nil || r.Report.Count(Note) != 1 {
		t.Errorf("got %+v and %v", r, err)
	}
}

func TestAnOrganisationsHandleIsNotDroppedUnseen(t *testing.T) {
	rows, _ := registry(1)
	_, err := loadWith(t, Options{}, rows, "organisation: H0\nhandle: LEGACY-4711\nsource: EXAMPLE\n")
	if err == nil || !strings.Contains(err.Error(), "rename it") {
		t.Errorf("got %v", err)
	}
}

func TestAnObjectWithAFreeRowsRangeIsAFinding(t *testing.T) {
	rows, _ := registry(3)
	rows = strings.Replace(rows, "20200101|allocated|H2", "|available|", 1)
	const held = "inetnum: 10.0.0.0/24\norg: ORG-A\nsource: EXAMPLE\n\n"
	for free, stops := range map[string]bool{
		"org: H1":                          true,
		"org: ORG-A\nstatus: ALLOCATED PA": true,
		"org: ORG-B\nstatus: ALLOCATED PA": false,
		"netname: RESERVED":                false,
	} {
		dump := held + "inetnum: 10.2.0.0/24\n" + free + "\nsource: EXAMPLE\n"
		_, err := loadWith(t, Options{}, rows, dump)
		if stops != (err != nil) || stops && !strings.Contains(err.Error(), "10.2.0.0/24 has two holders") {
			t.Errorf("%q: got %v", free, err)
		}
		r, err := loadWith(t, Options{AcceptLoss: []string{LossOtherHolder}}, rows, dump)
		if err != nil || r.Report.Count(Orphan) != 1 {
			t.Errorf("%q, with the loss accepted: got no orphan, and %v", free, err)
		}
	}
}

func TestADelegationInsideAnotherHoldersRowStopsTheImport(t *testing.T) {
	rows, _ := registry(3)
	rows = strings.Replace(rows, "ipv4|10.2.0.0|256", "asn|64500|2", 1)
	const paired = "inetnum: 10.0.0.0/24\norg: ORG-A\nsource: EXAMPLE\n\ninetnum: 10.1.0.0/24\norg: ORG-B\nsource: EXAMPLE\n\n"
	for inner, stops := range map[string]bool{
		"aut-num: AS64501\norg: H1":                              true,
		"aut-num: AS64501\norg: ORG-B":                           true,
		"inetnum: 10.0.0.0/25\norg: ORG-B\nstatus: ALLOCATED PA": true,
		"inetnum: 10.0.0.0/24\norg: H1\nstatus: ASSIGNED PI":     true,
		"aut-num: AS64501\norg: H2\norg: H1":                     true,
		"inetnum: 10.0.0.0/25\norg: H1\nstatus: ALLOCATED  PA":   true,
		"aut-num: AS64501\norg: H2":                              false,
		"aut-num: AS64501\norg: ORG-C":                           false,
		"inetnum: 10.0.0.0/25\norg: ORG-A\nstatus: ALLOCATED PA": false,
		"inetnum: 10.0.0.0/25\norg: ORG-B\nstatus: ASSIGNED PA":  false,
		"inetnum: 10.0.0.0/25\norg: ORG-B\nstatus: LEGACY":       false,
	} {
		dump := paired + inner + "\nsource: EXAMPLE\n"
		_, err := loadWith(t, Options{}, rows, dump)
		if stops != (err != nil) || stops && !strings.Contains(err.Error(), "has two holders") {
			t.Errorf("%q: got %v", inner, err)
		}
		if _, err := loadWith(t, Options{AcceptLoss: []string{LossOtherHolder}}, rows, dump); err != nil {
			t.Errorf("%q, with the loss accepted: %v", inner, err)
		}
	}
}
