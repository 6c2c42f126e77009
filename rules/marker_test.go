package rules_test

import (
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
)

func TestOnlyAMarkerPassesTheLimitOfAFullRecord(t *testing.T) {
	const name = "10.0.0/23"
	for version, code := range map[uint64]string{6: rules.RefusedLimit, 7: ""} {
		l, long := newLeader(t).under(version), strings.Repeat("x", entry.MaxFieldValue)
		editing := func(values map[string]string) *entry.RecordOp {
			return l.write(entry.CodeEditRecord, entry.KindAssignment, name, values)
		}
		l.want("", l.draft(editing(map[string]string{"a": long, "b": long, "c": long, "sync-marker": long}), trustee))
		part := editing(map[string]string{"sync-marker-2": ""})
		part.Addresses = block("10.0.0/24")
		for _, op := range []entry.Op{part, editing(map[string]string{"sync-marker-3": ""}), editing(map[string]string{"sync-marker-2": "x"}), editing(map[string]string{"sync-marker-2": "", "z": ""})} {
			a := l.draft(op, alice)
			if l.want(rules.RefusedLimit, a); rules.Irregular(l.txn, a) != rules.TooLarge {
				t.Errorf("%s is not too large", op)
			}
		}
		l.want(code, l.draft(editing(map[string]string{"sync-marker-2": ""}), alice))
	}
}
