package trust_test

import (
	"strings"
	"testing"

	"meridian.example/cadastre/internal/trusttest"
)

func TestAWitnessAndAMirrorThatSwapRolesAreAChange(t *testing.T) {
	now := trusttest.Founding(3, 2, 3).Config
	next := now.Clone()
	witness, mirror := now.Witnesses.Members[0], now.Mirrors.Members[0]
	next.Witnesses.Members[0], next.Mirrors.Members[0] = mirror, witness
	changes := now.Changes(&next)
	if len(changes) != 4 || !strings.HasPrefix(changes[3], "+ Mirror: ") || !strings.Contains(changes[3], witness.Name) {
		t.Errorf("the changes are %q", changes)
	}
}
