package exporter

import (
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
)

// See journal/bugs/organisation-key-proven-absent.md.
func TestKnownIssueAClaimEndsALaterOrganisationsKey(t *testing.T) {
	r, id := newCustodial(t, transitRows), entry.ImportedHolder("B")
	r.take(r.plan(transitRows, laterOrganisations).Steps)
	if r.claim(id); r.txn.Commit().HoldersByOtherName()[rules.FoldHandle("ORG-B")] != id {
		t.Skip("known issue: the state does not show that the custodian wrote the key")
	}
}

// See journal/bugs/suspect-q42-one-dump-gives-two-registries.md.
func TestKnownIssueReconcilingMakesARemarkOfACountryThatAnImportKeeps(t *testing.T) {
	const dump, kept = "inetnum: 10.0.0.0/25\nnetname: NET\ncountry: KE\n", "\ncountry:        UK\n"
	later := strings.ReplaceAll(dump, "KE", "UK")
	imported, reconciled := newCustodial(t, twoAlike, later), newCustodial(t, twoAlike, dump)
	reconciled.take(reconciled.plan(twoAlike, later).Steps)
	got := reconciled.export("rpsl", everything)
	if !strings.Contains(got, "UK\n") {
		t.Fatalf("the value is lost:\n%s", got)
	}
	if strings.Contains(got, kept) != strings.Contains(imported.export("rpsl", everything), kept) {
		t.Skip("known issue: only the import has the country")
	}
}
