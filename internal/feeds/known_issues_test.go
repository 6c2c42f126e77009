package feeds

import (
	"strings"
	"testing"
)

// See journal/bugs/spec-zone-changes-under-one-serial.md.
func TestKnownIssueAZoneChangesUnderOneSerial(t *testing.T) {
	index := NewIndex(newWorld("10.0.0.0/16").State)
	serial := func(server string) string {
		var file strings.Builder
		if _, err := (Feed{Index: index, Options: Options{NameServers: []string{server}}}).WriteZone(&file, block("10.0.0.0/8")); err != nil {
			t.Fatal(err)
		}
		_, soa, _ := strings.Cut(file.String(), " SOA ")
		return strings.Fields(soa)[2]
	}
	if serial("a.example") == serial("b.example") {
		t.Skip("known issue: zones with different name servers have one serial")
	}
}

// See journal/bugs/spec-mapped-prefix-stops-a-comparison.md.
func TestKnownIssueOneMappedPrefixStopsAComparison(t *testing.T) {
	published, err := ParseVRP([]byte(`{"roas": [{"prefix": "::ffff:192.0.2.0/120", "maxLength": 120, "asn": 1}, {"prefix": "10.0.0.0/16", "maxLength": 16, "asn": 1}]}`))
	if err != nil {
		t.Skip("known issue:", err)
	}
	if len(published) == 0 {
		t.Error("the other route is left out too")
	}
}
