package verdict

import (
	"strings"
	"testing"

	"meridian.example/cadastre/rules"
)

func TestAProperlySignedChangeIsNotJustCalledUnauthorized(t *testing.T) {
	for fault, inDoubt := range map[rules.Fault]bool{rules.NoRecord: true, rules.NotHeld: true, rules.NoContact: true, rules.NoAuthority: false, rules.Unsigned: false} {
		v := Verdict{Class: Unauthorized, Fault: fault}
		if text := v.Grounds(); strings.Contains(text, "false seal") != inDoubt {
			t.Errorf("of %s it says: %s", fault, text)
		}
	}
}
