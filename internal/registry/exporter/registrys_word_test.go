package exporter

import (
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/internal/registry/routes"
)

func TestAZoneIsExportedOnceForItsMostSpecificPrefix(t *testing.T) {
	r := newRegistry(t, saved(t, delegatedFile("ipv4|10.1.0.0|1024|20200101|allocated|310248", "asn|2|1|20200101|allocated|F36B9F4B"))...)
	for prefix, host := range map[string]string{"10.1.0.0/22": "ns.wide.example", "10.1.2.0/23": "ns.half.example", "10.1.2.0/24": "ns.one.example"} {
		r.do(write(entry.CodeEditRecord, r.alice, entry.KindHolding, prefix, map[string]string{routes.FieldNameServers: host}), "alice")
	}
	dump := r.export("rpsl", everything)
	for text, want := range map[string]int{"\ndomain:": 4, "ns.wide.example": 2, "ns.half.example": 1, "ns.one.example": 1} {
		if got := strings.Count(dump, text); got != want {
			t.Errorf("%q comes %d times, want %d", text, got, want)
		}
	}
	if _, err := (importer.Options{}).Load(saved(t, r.export("delegated", everything), dump)...); err != nil {
		t.Errorf("the export does not import: %v", err)
	}
}

func TestNoSaleRenamesTheRegistry(t *testing.T) {
	r := newRegistry(t, saved(t, `2|north|1|4|||+0000
north|KE|ipv4|10.1.0.0|1024|20200101|allocated|310248
north|KE|ipv4|10.2.0.0|1024|20200101|allocated|310248
south|KE|ipv4|10.3.0.0|1024|20200101|allocated|F36B9F4B
south|KE|ipv4|10.4.0.0|1024|20200101|allocated|F36B9F4B
`)...)
	for _, sale := range []*entry.Transfer{{From: r.bob, To: r.alice, Range: parse("10.3.1.0/24")}, {From: r.alice, To: r.bob, Range: parse("10.1.0.0/22")}} {
		r.do(sale, "alice", "bob")
		if file := r.export("delegated", everything); !strings.Contains(file, "|north|") {
			t.Errorf("after the sale of %s the header does not name north:\n%s", sale.Range, file)
		}
	}
}

func TestAMarkedHolderWithItsOwnKeyDoesNotSpeakForTheRegistry(t *testing.T) {
	r := newCustodial(t, transitRows)
	holder := r.txn.HoldersByHandle("A")[0]
	r.do(&entry.BindKeys{Bindings: []entry.Binding{{Holder: holder, Key: key("alice")}}}, "trustee-0", "trustee-1", "trustee-2")
	r.do(write(entry.CodeCreateRecord, holder, entry.KindAssignment, "10.0.1.0/24", map[string]string{"source": "RIPE", "duplicate-objects": "netname: MADE-UP"}), "alice")
	r.do(&entry.SetFields{Holder: holder, Fields: entry.Fields{}.With("organisation", "ORG-CHOSEN")}, "alice")
	for line := range strings.Lines(r.export("rpsl", everything)) {
		for _, word := range []string{"RIPE", "MADE-UP", "ORG-CHOSEN"} {
			if strings.Contains(line, word) && !strings.HasPrefix(line, "remarks:") {
				t.Errorf("the export has %q", line)
			}
		}
	}
}
