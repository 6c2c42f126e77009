package feeds

import (
	"fmt"
	"testing"
)

func TestAMappedPrefixNeitherStopsAComparisonNorHidesFromIt(t *testing.T) {
	published, err := ParseVRP([]byte(`{"roas": [{"prefix": "::ffff:192.0.2.0/120", "maxLength": 120, "asn": 1}, {"prefix": "::ffff:0.0.0.0/96", "asn": 3},
		{"prefix": "::ffff:10.0.1.0/120", "maxLength": 128, "asn": 2}, {"prefix": "10.0.0.0/16", "maxLength": 16, "asn": 1}]}`))
	unsigned, _ := Compare(newWorld("10.0.0.0/16").State, published.Routes)
	if want := "[route 10.0.0.0/16 AS1 route ::ffff:0.0.0.0/96 AS3 route ::ffff:10.0.1.0/120 AS2 max-length 128]"; fmt.Sprint(unsigned) != want {
		t.Errorf("got %v, %v", unsigned, err)
	}
}
