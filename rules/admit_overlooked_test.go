package rules_test

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
)

// This leader has no memory but the state, as after a restart.
func TestAWriteThatOverlookedAnotherVouchesForNothing(t *testing.T) {
	for version, code := range map[uint64]string{6: "", 7: rules.RefusedConflict} {
		l := newLeader(t).under(version)
		removal := &entry.RemoveContact{Holder: l.a, Key: bob}
		for _, ops := range [][3]entry.Op{
			{removal, removal, &entry.AddContact{Holder: l.a, Contact: entry.Contact{Key: bob}}},
			{l.set(map[string]string{"descr": "hers"}), &entry.SetThreshold{Holder: l.a, Role: entry.RoleTransfer, Need: 1}, l.set(map[string]string{"descr": "mine"})},
		} {
			acts := []*rules.Act{l.draft(ops[0], anna), l.draft(ops[1], alice), l.draft(ops[1], alice), l.draft(ops[2], alice)}
			for i, a := range acts {
				a.Stamp.Seq = uint64(i)
			}
			l.wantAll("", acts[:3]...)
			l.want(code, acts[3])
		}
	}
}
