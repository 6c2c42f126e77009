package exporter

import (
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
)

func TestTransferredNumbersHaveTheirHoldersCountryAndTheTransfersDate(t *testing.T) {
	r := newRegistry(t, samples...)
	r.drafted = time.Date(2025, 3, 4, 5, 0, 0, 0, time.UTC)
	r.do(&entry.SetFields{Holder: r.bob, Fields: entry.Fields{}.With("country", "ke")}, "bob")
	r.do(&entry.Transfer{From: r.alice, To: r.bob, Range: parse("10.0.128.0/24")}, "alice", "bob")
	r.do(&entry.Transfer{From: r.alice, To: r.bob, Range: parse("10.0.129.0/24")}, "trustee-0", "trustee-1", "trustee-2")
	r.do(&entry.Transfer{From: r.bob, To: r.alice, Range: parse("192.0.2.0/25")}, "alice", "bob")
	r.do(&entry.Transfer{From: r.alice, To: r.bob, Range: parse("10.0.130.0/24")}, "alice", "bob")
	r.do(write(entry.CodeCreateRecord, r.bob, entry.KindHolding, "10.0.130.0/24", map[string]string{"country": "UG", "delegated-date": "19990101"}), "bob")
	r.do(write(entry.CodeCreateRecord, r.bob, entry.KindHolding, "10.0.128.0/24", map[string]string{"netname": "NEW"}), "bob")
	r.drafted = r.drafted.AddDate(9, 0, 0)
	r.do(&entry.Transfer{From: r.alice, To: r.bob, Range: parse("10.0.131.0/24")}, "alice", "bob")
	rows := r.export("delegated", everything)
	for _, want := range []string{
		"|KE|ipv4|10.0.128.0|256|20250304|", "|KE|ipv4|10.0.129.0|256|20250304|", "|BR|ipv4|192.0.2.0|128|20250304|",
		"|UG|ipv4|10.0.130.0|256|19990101|", "|KE|ipv4|10.0.131.0|256|00000000|",
	} {
		if !strings.Contains(rows, want) {
			t.Errorf("the rows lack %s:\n%s", want, rows)
		}
	}
}

func TestAHolderAloneChangesNoRow(t *testing.T) {
	r := newRegistry(t, samples...)
	for year, numbers := range []string{"192.0.2.0/26", "192.0.2.64/26", "192.0.2.128/26"} {
		r.drafted = time.Date(2021+year, 3, 4, 5, 0, 0, 0, time.UTC)
		r.do(&entry.Transfer{From: r.bob, To: r.alice, Range: parse(numbers)}, "alice", "bob")
	}
	rows := func() []string { return dataRows(r.export("delegated", everything)) }
	before := rows()
	r.do(write(entry.CodeCreateRecord, r.alice, entry.KindHolding, "192.0.2.0/25", map[string]string{"netname": "BOTH"}), "alice")
	part := write(entry.CodeEditRecord, r.alice, entry.KindHolding, "10.0.0.0/16", map[string]string{"descr": "half"})
	part.Addresses = parse("10.0.128.0/17")
	r.do(part, "alice")
	r.do(write(entry.CodeCreateRecord, r.alice, entry.KindHolding, "192.0.2.128/27", map[string]string{"netname": "PART"}), "alice")
	r.do(&entry.AddEvidence{Holder: r.alice, Range: parse("192.0.2.176/28"), Document: entry.Hash{1}}, "alice")
	_, view, err := r.open().Export(t.Context(), everything)
	r.check(err)
	for _, row := range newTable(view).rows {
		if code := row.fields.Get("delegated-country"); row.holder == r.alice && code != "" { // which is then no longer as imported
			r.do(write(entry.CodeEditRecord, r.alice, entry.KindHolding, row.named.String(), map[string]string{"delegated-country": code}), "alice")
		}
	}
	if after := rows(); !slices.Equal(after, before) {
		t.Errorf("the rows were\n%s\nand are\n%s", strings.Join(before, "\n"), strings.Join(after, "\n"))
	}
}

func TestARecordWithoutFactsHidesNoneOfThoseBelowIt(t *testing.T) {
	r := newRegistry(t, samples...)
	r.do(&entry.Transfer{From: r.bob, To: r.alice, Range: parse("192.0.2.0/24")}, "alice", "bob")
	r.do(write(entry.CodeCreateRecord, r.alice, entry.KindHolding, "192.0.2.128/25", map[string]string{"country": "UG"}), "alice")
	before := dataRows(r.export("delegated", everything))
	r.do(write(entry.CodeCreateRecord, r.alice, entry.KindHolding, "192.0.2.0/24", map[string]string{"netname": "OVER"}), "alice")
	if after := dataRows(r.export("delegated", everything)); !slices.Equal(after, before) {
		t.Errorf("the rows were\n%s\nand are\n%s", strings.Join(before, "\n"), strings.Join(after, "\n"))
	}
}

func TestRowsThatShareARecordGoOutAsTheyCame(t *testing.T) {
	const rows = "2|example|1|3|20100101|20260101|+0000\nexample|KE|ipv4|10.0.0.0|128|20200101|allocated|F36B9F4B\n" +
		"example|KE|ipv4|10.0.0.128|64|20200101|allocated|F36B9F4B\nexample|KE|ipv4|10.1.0.0|256|20200101|allocated|310248\n"
	r := newRegistry(t, saved(t, rows, "inetnum: 10.0.0.0 - 10.0.0.191\nnetname: WHOLE\n")...)
	got := slices.DeleteFunc(dataRows(r.export("delegated", everything)), func(row string) bool { return strings.HasSuffix(row, "summary") })
	if dump := r.export("rpsl", everything); !slices.Equal(got, dataRows(rows)) || strings.Count(dump, "inetnum:        10.0.0.") != 1 {
		t.Errorf("got rows %q, and\n%s", got, dump)
	}
}

func TestAStoredValueThatBreaksItsStandardIsExportedAsARemark(t *testing.T) {
	r := newRegistry(t, samples...)
	r.do(write(entry.CodeCreateRecord, r.bob, entry.KindAssignment, "10.1.1.0/24", map[string]string{"country": "KE\nXX", "origin": "banana"}), "bob")
	if dump := r.export("rpsl", everything); !strings.Contains(dump, "country:        KE\nremarks:        country: XX\nremarks:        origin: banana\n") {
		t.Errorf("got\n%s", dump)
	}
}

func TestAnAssignmentsOldFieldUnderARoutingNameIsExportedAsARemark(t *testing.T) {
	r := newRegistry(t, samples...)
	r.do(write(entry.CodeCreateRecord, r.bob, entry.KindAssignment, "10.1.1.0/24", map[string]string{"reverse-ns": "ns.example.net"}), "bob")
	if dump := r.export("rpsl", everything); !strings.Contains(dump, "remarks:        reverse-ns: ns.example.net\n") || strings.Contains(dump, "nserver:") {
		t.Errorf("got\n%s", dump)
	}
}

func TestASaleOfOtherNumbersChangesNoBoughtBlocksCountry(t *testing.T) {
	r := newRegistry(t, saved(t, "2|example|1|2|||+0000\nexample|KE|ipv4|10.0.0.0|512|20200101|allocated|310248\nexample|UG|ipv4|10.3.0.0|256|20200101|allocated|F36B9F4B\n")...)
	r.do(&entry.Transfer{From: r.alice, To: r.bob, Range: parse("10.0.1.0/24")}, "alice", "bob")
	r.do(&entry.Transfer{From: r.bob, To: r.alice, Range: parse("10.3.0.0/24")}, "alice", "bob")
	if rows := r.export("delegated", everything); !strings.Contains(rows, "|UG|ipv4|10.0.1.0|") {
		t.Errorf("the rows are\n%s", rows)
	}
	if log := r.export("transfers", everything); strings.Count(log, `"country_code": "UG"`) != 2 {
		t.Errorf("the transfer log is\n%s", log)
	}
}
