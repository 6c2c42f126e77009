package exporter

import (
	"strings"
	"testing"
)

func TestASecondImportGainsNoFields(t *testing.T) {
	const object = "inetnum: 10.0.0.0/24\norg: 310248\nstatus: allocated\ncountry: BR\nsource: EXAMPLE\n\norganisation: 310248\nsource: EXAMPLE\n"
	for name, files := range map[string][]string{
		"bare rows": {twoRows},
		"real objects that say no more than their row": {twoRows, object},
		"rows of AS numbers":                           {delegatedFile("asn|1|1|20200101|allocated|310248", "asn|4|4|20200101|allocated|F36B9F4B")},
	} {
		first := newRegistry(t, saved(t, files...)...)
		dump := first.export("rpsl", everything)
		second := newRegistry(t, saved(t, first.export("delegated", everything), dump)...)
		if got, want := second.export("jsonl", everything), first.export("jsonl", everything); got != want {
			t.Errorf("%s: the export\n%s\ngives\n%s\nwant\n%s", name, dump, got, want)
		}
	}
}

func TestAMadeUpObjectKeepsWhatIsAddedToIt(t *testing.T) {
	first := newRegistry(t, saved(t, twoRows)...)
	dump := strings.NewReplacer("\nstatus:", "\nnetname: NET\nstatus:", " 310248\nsource:", " 310248\norg-name: Acme\nsource:").Replace(first.export("rpsl", everything))
	got := newRegistry(t, saved(t, twoRows, dump)...).export("rpsl", everything)
	if !strings.Contains(got, "NET\n") || !strings.Contains(got, "Acme\n") {
		t.Errorf("the dump\n%s\ngives\n%s", dump, got)
	}
}
