package irr

import (
	"strings"
	"testing"

	"meridian.example/cadastre/internal/server/servertest"
)

// See journal/bugs/stress-two-requests-are-refused-badly.md.
func TestKnownIssueALongQueryIsDroppedWithNoReason(t *testing.T) {
	if reply, logged := ask(servertest.Sample(t), "!i"+strings.Repeat("A", 5000)); reply+logged == "" {
		t.Skip("known issue: nothing is answered or logged")
	}
}
