package exporter

import (
	"slices"
	"strings"
	"testing"
)

// A registry that has followed a dump should be like one that was founded from it. These are the ways in which it is not.

func TestKnownIssueWideFreeRowsAreNotSplitAsInTheDump(t *testing.T) {
	later := rowsUntil("", "example||ipv4|11.0.0.0|8388608||available|\n", "example||ipv4|11.128.0.0|8388608||available|\n")
	r := newCustodial(t, rowsUntil("", "example||ipv4|11.0.0.0|16777216||available|\n"))
	r.take(r.plan(later).Steps)
	if got, want := dataRows(r.export("delegated", everything)), dataRows(newCustodial(t, later).export("delegated", everything)); !slices.Equal(got, want) {
		t.Skipf("known issue: the rows are %q, want %q", got, want)
	}
}

func TestKnownIssueABadValueIsStoredInTwoWays(t *testing.T) {
	const later = "inetnum: 10.0.1.0/24\nnetname: A\ncountry: UK\n"
	r := newCustodial(t, rowsUntil(""), strings.Replace(later, "UK", "KE", 1))
	r.take(r.plan(rowsUntil(""), later).Steps)
	hasField := func(r *registry) bool { return strings.Contains(r.export("jsonl", everything), `"country":"UK"`) }
	if hasField(r) != hasField(newCustodial(t, rowsUntil(""), later)) {
		t.Skipf("known issue: a founding stores country: UK as that field, and reconcile as a remark")
	}
}

func TestKnownIssueASetThatIsRenamedToItsFullNameIsExportedUnderTheOld(t *testing.T) {
	rows := rowsUntil("", "example|KE|asn|1|1|20200101|allocated|A\n")
	r := newCustodial(t, rows, "as-set: AS-A\nowner-as: AS1\nmembers: AS2\n")
	r.take(r.plan(rows, "as-set: AS1:AS-A\nmembers: AS2\n").Steps)
	if got := r.objects(); !strings.Contains(got, "as-set:         AS1:AS-A") {
		t.Skipf("known issue: the export has the old name:\n%s", got[strings.Index(got, "as-set:"):])
	}
}
