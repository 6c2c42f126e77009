package exporter

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/internal/registry/rpsl"
)

const twoRows = `2|example|1|2|20100101|20260101|+0000
example|BR|ipv4|10.0.0.0|256|20010203|allocated|310248
example|PE|ipv4|10.1.0.0|256|20010203|allocated|F36B9F4B
`

func TestNoFieldOrHandleMakesAHolderTheOrganisationOfAnothersNumbers(t *testing.T) {
	for _, field := range []string{rpsl.FieldOrganisation, entry.FieldHandle} {
		r := newRegistry(t, saved(t, twoRows, "inetnum: 10.0.0.0/24\norg: ORG-A\nsource: EXAMPLE\n")...)
		r.do(&entry.SetFields{Holder: r.bob, Fields: entry.NewFields(map[string]string{field: "ORG-A", "org-name": "Usurper"})}, "bob")
		dump := r.export("rpsl", everything)
		if strings.Contains(dump, "10.0.0.255\norg:            ORG-A\n") && strings.Contains(dump, "organisation:   ORG-A\norg-name:       Usurper") {
			t.Errorf("by its %s, a holder has taken another's object:\n%s", field, dump)
		}
	}
}

func TestARowOfSeveralASNumbersIsExportedAsTheObjectsThatCameIn(t *testing.T) {
	files := saved(t, strings.Replace(twoRows, "ipv4|10.0.0.0|256", "asn|64500|2", 1),
		"aut-num: AS64500\nas-name: A\nsource: EXAMPLE\n\naut-num: AS64501\nas-name: B\nsource: EXAMPLE\n\ninetnum: 10.1.0.0/24\nsource: EXAMPLE\n")
	r := newRegistry(t, files...)
	rows, dump := r.export("delegated", everything), r.export("rpsl", everything)
	if must(importer.Options{Publish: sampleLosses.Publish}.Load(saved(t, rows, dump)...)).Report.Manifest != must(tolerant(importer.Options{}).Load(files...)).Report.Manifest {
		t.Errorf("the export imports as another registry:\n%s", dump)
	}
}

func TestAnExportPassesOverNoSourceThatWasNamed(t *testing.T) {
	r := newRegistry(t, samples...)
	down := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }))
	defer down.Close()
	if _, err := Open(t.Context(), r.founding, []string{r.archive.Dir, down.URL}, nil); err == nil || !strings.Contains(err.Error(), down.URL) {
		t.Errorf("got %v", err)
	}
}

func TestThePoolsNumbersAreNotExportedAsAHolders(t *testing.T) {
	rows := strings.Replace(twoRows, "|2|", "|3|", 1) + "example|ZZ|ipv4|10.2.0.0|256||available|\n"
	const dump = "inetnum: 10.0.0.0/24\norg: ORG-A\nsource: EXAMPLE\n\ninetnum: 10.2.0.0/24\nnetname: FREE\norg: ORG-A\nsource: EXAMPLE\n\norganisation: ORG-A\nsource: EXAMPLE\n"
	exported := newRegistry(t, saved(t, rows, dump)...).export("rpsl", everything)
	if strings.Count(exported, "org:            ORG-A") != 1 || !strings.Contains(exported, "FREE") {
		t.Errorf("want the free block, and one block of ORG-A:\n%s", exported)
	}
}

func TestNoObjectInThePoolIsExportedAsAHolders(t *testing.T) {
	rows := strings.Replace(twoRows, "|2|", "|4|", 1) + "example|ZZ|ipv4|10.2.0.0|1024||available|\nexample|ZZ|asn|64500|4||available|\n"
	const held = "inetnum: 10.0.0.0/24\norg: ORG-A\nsource: EXAMPLE\n\norganisation: ORG-A\nsource: EXAMPLE\n\n"
	object := func(key, org string) string { return key + "\ndescr: FREE\norg: " + org + "\nsource: EXAMPLE\n\n" }
	for name, free := range map[string]string{
		"part of a row": object("inetnum: 10.2.0.0/24", "ORG-A"),
		"an AS number":  object("aut-num: AS64501", "ORG-A"),
		"a comment":     object("inetnum: 10.2.0.0/24", "ORG-A # since 2011"),
		"a second line": object("inetnum: 10.2.0.0/24", "ORG-OTHER\norg: ORG-A"),
		"a row's id":    object("inetnum: 10.2.0.0/24", "310248"),
		"a duplicate":   object("inetnum: 10.2.0.0/24", "ORG-A") + object("inetnum: 10.2.0.0/24", "ORG-OWN"),
	} {
		exported := newRegistry(t, saved(t, rows, held+free)...).export("rpsl", everything)
		named := strings.Count(exported, "org:            ORG-A") + strings.Count(exported, "org:            310248")
		if named != 1 || strings.Count(exported, "FREE") != strings.Count(free, "FREE") || strings.Count(exported, "ORG-OWN") != strings.Count(free, "ORG-OWN") {
			t.Errorf("%s: want the free objects, and one block of the holder:\n%s", name, exported)
		}
	}
}

func TestARowOfASNumbersWithNoObjectsGainsNoAssignmentsFromItsExport(t *testing.T) {
	const others = "inetnum: 10.1.0.0/24\nsource: EXAMPLE\n\n"
	for _, dump := range []string{others, others + "aut-num: AS64501\nas-name: B\nsource: EXAMPLE\n"} {
		files := saved(t, strings.Replace(twoRows, "ipv4|10.0.0.0|256", "asn|64500|4", 1), dump)
		r := newRegistry(t, files...)
		exported := r.export("rpsl", everything)
		first, second := must(tolerant(importer.Options{}).Load(files...)).Report, must(importer.Options{}.Load(saved(t, r.export("delegated", everything), exported)...)).Report
		if second.Records != first.Records || strings.Count(exported, "aut-num:") != 4 {
			t.Errorf("%d records have become %d:\n%s", first.Records, second.Records, exported)
		}
	}
}

func TestAnAutNumKeepsASourceOfItsOwn(t *testing.T) {
	files := saved(t, strings.Replace(twoRows, "ipv4|10.0.0.0|256", "asn|64500|4", 1),
		"aut-num: AS64501\norg: 310248\nstatus: allocated\ncountry: BR\nsource: OTHER\n")
	if exported := newRegistry(t, files...).export("rpsl", everything); strings.Count(exported, "OTHER") != 1 {
		t.Errorf("it exported:\n%s", exported)
	}
}

// A sale leaves a row that names no registry, and one of IPv6 addresses that takes many lines.
func TestAnExportOfSeveralRegistriesRowsImportsAfterASale(t *testing.T) {
	files := saved(t, `2|example|1|4|20100101|20260101|+0000
example|PE|asn|64500|4|20010203|allocated|F36B9F4B
example|PE|ipv4|10.1.0.0|256|20010203|allocated|F36B9F4B
example|PE|ipv4|10.2.0.0|256|20010203|allocated|F36B9F4B
other|BR|ipv6|2001:db8::|32|20010203|allocated|310248
`)
	for _, sale := range []*entry.Transfer{
		{From: entry.ImportedHolder("310248"), To: entry.ImportedHolder("F36B9F4B"), Range: parse("2001:db8::/48")},
		{From: entry.ImportedHolder("F36B9F4B"), To: entry.ImportedHolder("310248"), Range: parse("10.1.0.0/25")},
	} {
		r := newRegistry(t, files...)
		r.do(sale, "alice", "bob")
		exported := saved(t, r.export("delegated", everything), r.export("rpsl", everything))
		if _, err := (importer.Options{}).Load(exported...); err != nil {
			t.Errorf("after the sale of %s: %v", sale.Range, err)
		} else if again := newRegistry(t, exported...).export("jsonl", everything); strings.Contains(again, "assignment") {
			t.Errorf("after the sale of %s, the import has made assignments", sale.Range)
		}
	}
}

func TestASaleThatMakesManyLinesDoesNotRenameTheExport(t *testing.T) {
	r := newRegistry(t, saved(t, `2|example|1|4|20100101|20260101|+0000
example|PE|ipv4|10.0.0.0|256|20010203|allocated|F36B9F4B
example|PE|ipv4|10.1.0.0|256|20010203|allocated|F36B9F4B
example|PE|ipv4|10.2.0.0|256|20010203|allocated|F36B9F4B
other|BR|ipv6|2001:db8::|32|20010203|allocated|310248
`)...)
	r.do(&entry.Transfer{From: r.alice, To: r.bob, Range: parse("2001:db8::/48")}, "alice", "bob")
	if file := r.export("delegated", everything); !strings.HasPrefix(file, "2|example|") {
		t.Errorf("it exported:\n%s", file)
	}
	if dump := r.export("rpsl", everything); strings.Contains(dump, "OTHER") {
		t.Errorf("it exported:\n%s", dump)
	}
}
