package irr

import (
	"strings"
	"testing"

	"meridian.example/cadastre/internal/node/server/servertest"
)

// After an error reply bgpq4 would print an empty filter.
func TestALongQueryIsLoggedAndNotAnswered(t *testing.T) {
	if reply, logged := ask(servertest.Sample(t), "!i"+strings.Repeat("A", 5000)); reply != "" || !strings.Contains(logged, "too long") {
		t.Errorf("it gets %q, and the log has %q", reply, logged)
	}
}
