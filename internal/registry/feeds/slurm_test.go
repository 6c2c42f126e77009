package feeds

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"
)

// A validator must refuse a whole file for one member that RFC 8416 does not define (3.1), or that is missing (3.2 and 3.4.1).
func TestSLURMHasExactlyTheMembersOfItsStandard(t *testing.T) {
	const file = `{"slurmVersion": 1, "validationOutputFilters": {"prefixFilters": [], "bgpsecFilters": []},
		"locallyAddedAssertions": {"prefixAssertions": [%s], "bgpsecAssertions": []}}`
	check := func(f Feed, assertions string) {
		t.Helper()
		var text strings.Builder
		var got, want any
		if _, err := f.WriteSLURM(&text); err != nil {
			t.Fatal(err)
		}
		if err := json.Unmarshal(fmt.Appendf(nil, file, assertions), &want); err != nil {
			t.Fatal(err)
		}
		if err := json.Unmarshal([]byte(text.String()), &got); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %s (%v), want %v", &text, err, want)
		}
	}
	for typed, written := range map[string]string{"192.0.2.0/24": "192.0.2.0/24", "2001:0D00:0:0::/24": "2001:d00::/24"} {
		w := newWorld(typed)
		check(Feed{Index: NewIndex(w.State)}, "")
		w.apply(w.create(1, block(typed), "route-as4294967295", "max-length 32"))
		route := fmt.Sprintf(`{"prefix": %q, "asn": 4294967295, "maxPrefixLength": 32`, written)
		check(Feed{Index: NewIndex(w.State)}, route+"}")
		check(Feed{Index: NewIndex(w.State), Source: Source{Unsealed: true}}, route+`, "comment": "unsealed"}`)
	}
}
