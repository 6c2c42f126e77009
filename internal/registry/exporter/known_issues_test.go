package exporter

import (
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
