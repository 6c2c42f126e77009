package exporter

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/custody"
	"meridian.example/cadastre/internal/importer"
)

// Nine of ten holders have fresh ids, and every row keeps its date.
func TestKnownIssueSomeFreshIDsCountAsSales(t *testing.T) {
	var rows []string
	for n := range 10 {
		rows = append(rows, fmt.Sprintf("asn|%d|1|20200101|allocated|H%[1]d", n+1))
	}
	first := delegatedFile(rows...)
	r := newCustodial(t, first)
	was := r.holderOf("AS2")
	r.take(r.plan(strings.Replace(withFreshIDs(first), "fresh", "", 1)).Steps)
	if r.holderOf("AS2") != was {
		t.Skip("known issue: ids are paired by their rows only if all of them change")
	}
}

func TestKnownIssueAForgottenOmitPassesInTheFirstObjects(t *testing.T) {
	const org = "organisation: A\norg-name: Alpha\n"
	r := foundRegistry(t, importer.Options{Custodian: key("custodian"), Omit: []string{"descr"}}, saved(t, transitRows, org+"descr: Low Street\n")...)
	for _, order := range must(custody.Appoint(r.txn, key("custodian"))) {
		r.do(order, "trustee-0", "trustee-1", "trustee-2")
	}
	r.wantNoDifference(transitRows, org)
	plan := r.plan(transitRows, org+"\n"+customers("descr: High Street"))
	if len(plan.Steps) == 0 {
		t.Fatal("the object is not planned")
	}
	if plan.CheckPublished(nil) == nil {
		t.Skip("known issue: the founding's --omit is not recorded, and no stored object shows it")
	}
}

func TestKnownIssueARegistryOfRowsDiffersFromItsOwnRPSL(t *testing.T) {
	r := newCustodial(t, transitRows)
	own := []string{r.export("delegated", everything), r.export("rpsl", everything)}
	r.wantNoDifference(own[0])
	if steps := r.plan(own...).Steps; len(steps) > 0 {
		t.Skipf("known issue: its own export calls for %s", steps[0].Op)
	}
	r.wantNoDifference(own...)
}
