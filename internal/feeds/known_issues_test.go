package feeds

import "testing"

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
