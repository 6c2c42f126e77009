package exporter

import (
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
)

func TestFieldsThatAMemberWroteUnderAnEarlierReleaseGainNoMeaning(t *testing.T) {
	for _, written := range []map[string]string{
		{fields.OtherRegistry: "elsewhere"},
		{fields.CustodyID: "F36B9F4B"},
		{fields.Custody: fields.CustodyMark(key("alice")), "organisation": "ORG-FAKE"},
	} {
		r := newRegistry(t, samples...)
		before := dataRows(r.export("delegated", everything))
		r.do(&entry.SetFields{Holder: r.alice, Fields: entry.NewFields(written)}, "alice")
		if after := dataRows(r.export("delegated", everything)); !slices.Equal(after, before) {
			t.Errorf("with %v the rows are %q, want %q", written, after, before)
		}
		dump := r.export("rpsl", everything)
		if !strings.Contains(dump, written[fields.OtherRegistry]+written[fields.Custody]) {
			t.Errorf("the dump lacks %v", written)
		}
		if strings.Contains(dump, "ORG-FAKE") {
			t.Errorf("with %v the member has chosen its organisation's key", written)
		}
	}
}
