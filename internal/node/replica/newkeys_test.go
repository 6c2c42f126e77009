package replica

import (
	"strings"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
)

func TestLeaderGivesNoRoleToAKeyThatCannotSign(t *testing.T) {
	g := newRegistry(t, 3)
	g.save(0, g.fresh())
	mistyped, err := sig.ParsePublicKey("58" + strings.Repeat("6", 61) + "7")
	check(t, err)
	add := &entry.AddContact{Holder: entry.Pool, Contact: entry.Contact{Key: mistyped, Roles: entry.AllRoles}}
	result := g.submit(0, g.sign(add))
	if result.Outcome != api.Refused || result.Retry || !strings.Contains(result.Reason, "not a usable") {
		t.Errorf("got %s: %s", result.Outcome, result.Reason)
	}
}
