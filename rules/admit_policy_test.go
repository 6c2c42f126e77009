package rules_test

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

func TestThePoolsThresholdHoldsForMembersSales(t *testing.T) {
	l, second := newLeader(t), sig.PublicKey{0xc1}
	l.want("", l.draft(addKey(entry.Pool, second), registrar))
	l.want("", l.draft(&entry.SetThreshold{Holder: entry.Pool, Role: entry.RoleTransfer, Need: 2}, registrar))
	for _, op := range []entry.Op{
		&entry.Transfer{From: l.a, To: l.b, Range: block("10.0.4/24")},
		setField(l.b, entry.FieldHandle, "OTHER-REGISTRY-ARIN"),
		setField(l.b, fields.OtherRegistry, "arin"),
		setField(l.b, entry.FieldHandle, "BACK"),
		setField(entry.Pool, fields.LastResortPolicy, ""),
	} {
		l.want(rules.RefusedApproval, l.draft(op, alice, bob, registrar))
		l.want("", l.draft(op, alice, bob, registrar, second))
	}
	l.want(rules.RefusedValue, l.draft(setField(l.b, fields.OtherRegistry, "apnic"), bob, registrar, second))
	l.want("", l.draft(setField(l.b, fields.OtherRegistry, ""), bob))
	l.want("", l.draft(&entry.Transfer{From: l.a, To: l.b, Range: block("10.0.5/24")}, trustee))
	l.logUnchecked(l.draft(&entry.Transfer{From: l.a, To: l.b, Range: block("10.0.6/24")}, alice, bob, registrar))
}

func TestARegistryCanRefuseHoldersThatShutOutOrders(t *testing.T) {
	l := newLeader(t)
	closed := func(handle string) *rules.Act {
		op := enrol(handle, bob)
		op.LastResort = false
		return l.draft(op, bob, registrar)
	}
	l.want("", closed("BEFORE"))
	l.want(rules.RefusedValue, l.draft(setField(entry.Pool, fields.LastResortPolicy, "yes"), registrar))
	l.want("", l.draft(setField(entry.Pool, fields.LastResortPolicy, fields.LastResortRequired), registrar))
	l.want(rules.RefusedPolicy, closed("AFTER"))
	l.want("", l.draft(enrol("OPEN", bob), bob, registrar))
	l.logUnchecked(closed("AFTER"))
}
