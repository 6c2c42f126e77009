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
