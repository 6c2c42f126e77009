package exporter

import (
	"regexp"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/state"
)

// again founds another registry from r's export.
func (r *registry) again() *registry {
	other := foundRegistry(r.t, sampleLosses, saved(r.t, r.export("delegated", everything), r.export("rpsl", everything))...)
	other.seal()
	return other
}

func TestProvidersOutliveAnExportAndAnImport(t *testing.T) {
	r := newRegistry(t, samples...)
	r.do(write(entry.CodeEditRecord, r.alice, entry.KindHolding, "AS64496", map[string]string{routes.FieldProviders: "AS1 AS2"}), "alice")
	var got string
	for d := range inforce.Overlapping(r.again().txn.Commit(), parse("AS64496")) {
		got += routes.JoinASNs(d.Providers)
	}
	if got != "AS1 AS2" {
		t.Errorf("the providers are %q after\n%s", got, r.export("rpsl", everything))
	}
}

func TestObjectsThatCameWithNoSourceHaveThePools(t *testing.T) {
	r := newRegistry(t, samples...)
	r.do(&entry.SetFields{Holder: entry.Pool, Fields: entry.Fields{}.With("source", "newdb")}, "registrar")
	r.do(write(entry.CodeEditRecord, r.alice, entry.KindHolding, "10.0.0.0/16", map[string]string{"route-as1": "max-length 16"}), "alice")
	dump := r.export("rpsl", everything)
	for _, want := range []string{`inetnum: +10.0.0.0 - 10.0.255.255\n(.+\n)*source: +EXAMPLE\n`, `route: +10.0.0.0/16\n(.+\n)*source: +NEWDB\n`} {
		if !regexp.MustCompile(want).MatchString(dump) {
			t.Errorf("want %s in\n%s", want, dump)
		}
	}
}

func TestNamingTheSourceAddsNoOrganisationToADump(t *testing.T) {
	r := newRegistry(t, samples...)
	want := strings.Count(r.export("rpsl", everything), "\norganisation:")
	r.do(&entry.SetFields{Holder: entry.Pool, Fields: entry.Fields{}.With("source", "newdb")}, "registrar")
	if dump := r.export("rpsl", everything); strings.Count(dump, "\norganisation:") != want {
		t.Errorf("want %d organisations in\n%s", want, dump)
	}
}

// A piece of one record may have the range of another. To leave either out would lose its fields.
func TestOfTwoObjectsWithOneRangeTheLastIsALookupsAnswer(t *testing.T) {
	r := newRegistry(t, samples...)
	r.do(write(entry.CodeCreateRecord, r.alice, entry.KindAssignment, "10.0.200.0/25", map[string]string{"netname": "INNER"}), "alice")
	order := write(entry.CodeCreateRecord, r.alice, entry.KindAssignment, "10.0.200.0/24", map[string]string{"netname": "OUTER"})
	order.Addresses = parse("10.0.200.0/25")
	r.do(order, "trustee-0", "trustee-1", "trustee-2")
	if dump := r.export("rpsl", everything); !regexp.MustCompile(`(?s)OUTER.*INNER`).MatchString(dump) {
		t.Errorf("got\n%s", dump)
	}
	again := r.again()
	for _, registry := range []*registry{r, again} {
		if a := must(registry.txn.Commit().Lookup(state.Query{Kind: state.QueryNumbers, Range: parse("10.0.200.1")})); a.Records[0].Fields["netname"] != "INNER" {
			t.Errorf("a lookup gives %v", a.Records)
		}
	}
	if !strings.Contains(again.export("rpsl", everything), "OUTER") {
		t.Error("a second import loses the other object")
	}
}
