package whois

import (
	"strings"
	"testing"
)

// A verifier writes an error again, so a new kind of query must not alter one.
func TestAKeyThatBeginsWithSetKeepsItsError(t *testing.T) {
	if q := parseAs(9, "set AS-EXAMPLE"); !strings.Contains(q.fault.advice, "neither numbers nor an ordinary handle") {
		t.Errorf("got %q", q.fault.advice)
	}
}
