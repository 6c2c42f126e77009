package rules_test

import (
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/rules"
)

func (l *leader) route(action entry.Code, prefix, field string) *entry.RecordOp {
	origin, length, _ := strings.Cut(field, "=")
	return l.write(action, entry.KindHolding, prefix, map[string]string{"route-" + origin: length})
}

func TestARoutingRecordNeedNotNestUntilItDescribesANetwork(t *testing.T) {
	l := newLeader(t)
	named := map[string]string{"netname": "OURS"}
	l.want("", l.draft(l.route(entry.CodeCreateRecord, "10.0.0/24", "as1=max-length 24"), alice))
	l.want("", l.draft(l.write(entry.CodeCreateRecord, entry.KindHolding, "10.0/16", named), alice))
	l.want("", l.draft(l.route(entry.CodeCreateRecord, "10.0.0/20", "as1=max-length 24"), alice))
	l.want(rules.RefusedOverlap, l.draft(l.write(entry.CodeEditRecord, entry.KindHolding, "10.0.0/24", named), alice))
	l.adopt(4) // where a record outlives its last field
	l.want(rules.RefusedOverlap, l.draft(l.route(entry.CodeEditRecord, "10.0.0/24", "as1="), alice))
	l.adopt(rules.Version)
	l.want("", l.draft(l.route(entry.CodeEditRecord, "10.0.0/24", "as1="), alice))
	l.logUnchecked(l.draft(l.route(entry.CodeCreateRecord, "10.0.1/24", "as1=max-length 24"), alice))
}

func TestARouteThatWouldMeanNothingIsRefused(t *testing.T) {
	l := newLeader(t)
	l.want("", l.draft(l.route(entry.CodeCreateRecord, "10.0.0/24", "as1=max-length 24"), alice))
	assignment, part, free := l.route(entry.CodeEditRecord, "10.0.0/23", "as1=max-length 24"), l.route(entry.CodeEditRecord, "10.0.0/24", "as2=max-length 24"), l.route(entry.CodeCreateRecord, "10.9/16", "as1=max-length 24")
	assignment.Name.Kind, part.Addresses, free.Holder = entry.KindAssignment, block("10.0.0.0/25"), entry.Pool
	for _, op := range []entry.Op{assignment, part, free, l.route(entry.CodeEditRecord, "10.0.0/24", "as1=banana"), l.set(map[string]string{routes.FieldThreshold: "two"})} {
		l.want(rules.RefusedValue, l.draft(op, trustee))
	}
}

func TestTwoRoutingChangesAtOnceLoseNoOrigin(t *testing.T) {
	l := newLeader(t)
	first, second := l.draft(l.route(entry.CodeCreateRecord, "10.0.0/24", "as1=max-length 24"), alice), l.draft(l.route(entry.CodeCreateRecord, "10.0.0/24", "as2=max-length 24"), alice)
	second.Stamp.Seq = 1
	l.want("", first)
	l.want(rules.RefusedConflict, second)
}

func TestOneKeysDraftsForOnePrefixAreSavedInTurn(t *testing.T) {
	l := newLeader(t)
	l.want("", l.draft(l.route(entry.CodeCreateRecord, "10.0.0/24", "as3=max-length 24"), alice))
	var drafts []*rules.Act
	for i, field := range []string{"as1=max-length 24", "as2=max-length 24", "as1="} {
		draft := l.draft(l.route(entry.CodeEditRecord, "10.0.0/24", field), alice)
		draft.Stamp.Seq = uint64(i)
		drafts = append(drafts, draft)
	}
	for _, draft := range drafts {
		l.want("", draft)
	}
}

func TestOneKeyGetsNoWayRoundADemandForTwo(t *testing.T) {
	demand := func(l *leader, need string) entry.Op {
		return &entry.SetFields{Holder: l.a, Fields: entry.Fields{}.With(routes.FieldThreshold, need)}
	}
	ways := func(l *leader) []entry.Op {
		hole := l.write(entry.CodeDeleteRecord, entry.KindHolding, "10.0.8/24", nil)
		hole.Addresses = block("10.0.8.1")
		return []entry.Op{
			l.route(entry.CodeEditRecord, "10.0.8/24", "as2=max-length 24"), l.route(entry.CodeCreateRecord, "10.0.0/21", "as0=max-length 24"), hole,
			l.write(entry.CodeDeleteRecord, entry.KindHolding, "10.0.8/24", nil), l.write(entry.CodeCreateRecord, entry.KindHolding, "10.0.8/24", nil),
			demand(l, ""), demand(l, "1"),
			&entry.AddContact{Holder: l.a, Contact: entry.Contact{Key: bob, Roles: entry.RoleEdit}},
			&entry.SetRole{Holder: l.a, Key: anna, Role: entry.RoleEdit, Grant: true},
			&entry.Transfer{From: l.a, To: l.b, Range: block("10.0.8.7")}, &entry.Transfer{From: l.a, To: l.b, Range: block("10.0.9/24")},
		}
	}
	for i := range ways(newLeader(t)) {
		for _, byOrder := range []bool{false, true} {
			l := newLeader(t)
			l.want("", l.draft(l.route(entry.CodeCreateRecord, "10.0.8/24", "as1=max-length 24"), alice))
			l.want(rules.RefusedRoutingKeys, l.draft(demand(l, "2"), alice))
			l.want("", l.draft(demand(l, "2"), alice, anna))
			l.want("", l.draft(l.record(entry.CodeEditRecord, "10.0.0/23", "no route"), alice))
			op := ways(l)[i]
			l.want(rules.RefusedRoutingKeys, l.draft(op, alice, bob, registrar))
			if byOrder {
				l.want("", l.draft(op, trustee))
			} else {
				l.want("", l.draft(op, alice, anna, bob, registrar))
			}
		}
	}
}

func TestTheLogKeyAndOneEditKeyDoNotGetRoundADemandForTwo(t *testing.T) {
	l := newLeader(t)
	l.want("", l.draft(&entry.SetFields{Holder: l.a, Fields: entry.Fields{}.With(routes.FieldThreshold, "2")}, alice, anna))
	alone := l.draft(l.route(entry.CodeCreateRecord, "10.0.8/24", "as1=max-length 24"), alice)
	l.want(rules.RefusedRoutingKeys, alone)
	if kind := rules.Irregular(l.txn, alone); kind != rules.TooFewKeys {
		t.Errorf("if a leader logs it all the same, it is %s", kind)
	}
	l.logUnchecked(alone)
}
