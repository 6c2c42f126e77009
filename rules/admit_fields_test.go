package rules_test

import (
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
)

func (l *leader) write(action entry.Code, kind entry.Kind, name string, values map[string]string) *entry.RecordOp {
	op := l.record(action, name, "")
	op.Name.Kind, op.Fields = kind, entry.NewFields(values)
	return op
}

func (l *leader) putVersion(version uint64) {
	meta := *l.txn.Meta()
	meta.Version = version
	l.txn.PutMeta(meta)
}

// logUnchecked applies a change as a leader of an earlier release did.
func (l *leader) logUnchecked(a *rules.Act) {
	l.t.Helper()
	defer l.putVersion(l.txn.Meta().Version)
	l.putVersion(4)
	a.Index = l.size
	if kind := rules.Irregular(l.txn, a); kind != rules.Regular {
		l.t.Errorf("%s is %s, though honest leaders logged the like", a.Op, kind)
	}
	if out := rules.Apply(l.txn, a); !out.Clean() {
		l.t.Fatal(out.Err())
	}
	l.size++
}

func TestAValueThatBreaksItsStandardIsRefusedUnlessItIsStored(t *testing.T) {
	l := newLeader(t)
	bad := map[string]string{"country": "XX"}
	edit := l.write(entry.CodeEditRecord, entry.KindAssignment, "10.0.0/23", bad)
	set := &entry.SetFields{Holder: l.b, Fields: entry.NewFields(bad)}
	newcomer := enrol("GAMMA", bob)
	newcomer.Fields = newcomer.Fields.With("abuse-mailbox", "none")
	l.want(rules.RefusedValue, l.draft(edit, alice))
	l.want(rules.RefusedValue, l.draft(edit, trustee))
	l.want(rules.RefusedValue, l.draft(set, bob))
	l.want(rules.RefusedValue, l.draft(newcomer, bob, registrar))

	l.logUnchecked(l.draft(edit, alice))
	l.want("", l.draft(l.write(entry.CodeCreateRecord, entry.KindAssignment, "10.0.0/23", bad), alice))
	l.want(rules.RefusedValue, l.draft(l.write(entry.CodeCreateRecord, entry.KindAssignment, "10.0.0/24", bad), alice))
}

func TestAHoldingsFactsNeedTheRegistrarAndTheHolder(t *testing.T) {
	for name, value := range map[string]string{
		"status": "LEGACY", "country": "US", "created": "1985-01-01", "delegated-country": "US", "delegated-date": "19850101", "delegated-status": "assigned",
	} {
		l := newLeader(t)
		own := func(action entry.Code, values map[string]string) *entry.RecordOp {
			return l.write(action, entry.KindHolding, "10.0/16", values)
		}
		l.want(rules.RefusedApproval, l.draft(own(entry.CodeCreateRecord, map[string]string{name: value}), alice))
		l.want("", l.draft(own(entry.CodeCreateRecord, map[string]string{"netname": "OURS"}), alice))
		edit := own(entry.CodeEditRecord, map[string]string{name: value})
		l.want(rules.RefusedApproval, l.draft(edit, alice))
		l.want("no-authority", l.draft(edit, registrar))
		l.want("", l.draft(edit, alice, registrar))

		l.want("", l.draft(own(entry.CodeCreateRecord, map[string]string{name: value, "netname": "SAME-FACTS"}), alice))
		part := own(entry.CodeDeleteRecord, nil)
		part.Addresses = block("10.0.9/24")
		for _, removal := range []*entry.RecordOp{
			part, own(entry.CodeDeleteRecord, nil), own(entry.CodeCreateRecord, nil), own(entry.CodeEditRecord, map[string]string{name: ""}),
		} {
			l.want(rules.RefusedApproval, l.draft(removal, alice))
		}
		l.want("", l.draft(part, trustee))
		l.logUnchecked(l.draft(own(entry.CodeDeleteRecord, nil), alice))
	}
}

func TestColumnsThatCountOnlyAsImportedCannotBeWrittenAgain(t *testing.T) {
	for _, name := range []string{"delegated-registry", "delegated-tail"} {
		l := newLeader(t)
		columns := map[string]string{name: "example"}
		l.want("", l.draft(l.write(entry.CodeCreateRecord, entry.KindHolding, "10.0/16", columns), alice, registrar))
		l.want(rules.RefusedApproval, l.draft(l.write(entry.CodeEditRecord, entry.KindHolding, "10.0/16", columns), alice))
		l.want("", l.draft(l.write(entry.CodeEditRecord, entry.KindHolding, "10.0/16", map[string]string{"descr": "ours"}), alice))
	}
}

func TestAnAssignmentCannotClaimThatTheRegistryGaveItOut(t *testing.T) {
	l := newLeader(t)
	assign := func(numbers, status string) *rules.Act {
		return l.draft(l.write(entry.CodeCreateRecord, entry.KindAssignment, numbers, map[string]string{"status": status, "country": "US"}), alice)
	}
	l.want(rules.RefusedApproval, assign("10.0/16", "LEGACY"))
	l.want("", assign("10.0.8/24", "ASSIGNED PA"))
	l.want("", assign("10.0.9/24", "ASSIGNED"))
	l.want("", l.draft(l.write(entry.CodeCreateRecord, entry.KindHolding, "10.0/16", map[string]string{"status": "LEGACY"}), alice, registrar))
	l.want("", assign("10.0.10/24", "legacy"))
	l.want(rules.RefusedApproval, assign("10.0.11/24", "ASSIGNED PI"))
}

func TestAnAssignmentCannotStandInForItsHoldingWithOtherFacts(t *testing.T) {
	l := newLeader(t)
	l.want("", l.draft(l.write(entry.CodeCreateRecord, entry.KindHolding, "10.0/16", map[string]string{"status": "ALLOCATED PA", "country": "KE"}), alice, registrar))
	write := func(action entry.Code, numbers string, pairs ...string) *entry.RecordOp {
		values := map[string]string{}
		for pair := range slices.Chunk(pairs, 2) {
			values[pair[0]] = pair[1]
		}
		return l.write(action, entry.KindAssignment, numbers, values)
	}
	const create, edit = entry.CodeCreateRecord, entry.CodeEditRecord
	for _, pairs := range [][]string{
		{"delegated-status", "allocated"}, {"delegated-date", "19850101"}, {"delegated-country", "US"},
		{"status", "ALLOCATED PA", "country", "US"}, {"status", "ALLOCATED PA", "country", "KE\nUS"}, {"status", "ALLOCATED PA", "created", "1985-01-01"},
	} {
		l.want(rules.RefusedApproval, l.draft(write(create, "10.0/16", pairs...), alice))
	}
	// Nor in two steps, in either order.
	l.want("", l.draft(write(create, "10.0/16", "status", "ALLOCATED PA", "country", "KE"), alice))
	l.want(rules.RefusedApproval, l.draft(write(edit, "10.0/16", "country", "US"), alice))
	l.want("", l.draft(write(create, "10.0/17", "country", "US"), alice))
	l.want(rules.RefusedApproval, l.draft(write(edit, "10.0/17", "status", "ALLOCATED PA"), alice))

	// What the registrar approved may be written again, and edited elsewhere.
	approved := []string{"status", "ASSIGNED PI", "country", "UG"}
	l.want("", l.draft(write(create, "10.0.9/24", approved...), alice, registrar))
	l.want("", l.draft(write(edit, "10.0.9/24", append(approved, "netname", "NEW")...), alice))
	l.want(rules.RefusedApproval, l.draft(write(edit, "10.0.9/24", "country", "US"), alice))

	// An AS number has one aut-num, whatever its status.
	l.want("", l.draft(&entry.SetFields{Holder: l.a, Fields: entry.Fields{}.With("country", "KE")}, alice, registrar))
	l.want("", l.draft(&entry.AddNumbers{Range: block("AS1-AS9")}, registrar))
	l.want("", l.draft(&entry.Transfer{From: entry.Pool, To: l.a, Range: block("AS1-AS9")}, registrar, alice))
	l.want("", l.draft(write(create, "AS2", "status", "ASSIGNED", "country", "KE"), alice))
	l.want(rules.RefusedApproval, l.draft(write(edit, "AS2", "country", "US"), alice))
	l.want(rules.RefusedApproval, l.draft(write(edit, "AS2", "created", "1985-01-01"), alice))
}

func TestABuyerCannotChangeItsCountryOnceTheRegistrarHasSigned(t *testing.T) {
	l := newLeader(t)
	allocate := func() *rules.Act {
		return l.draft(&entry.Transfer{From: entry.Pool, To: l.b, Range: block("10.1/16")}, registrar, bob)
	}
	backdated := l.draft(&entry.SetFields{Holder: l.b, Fields: entry.Fields{}.With("country", "US")}, bob)
	l.want("", l.draft(l.record(entry.CodeEditRecord, "10.0.0/23", "second"), alice))
	signed := allocate()
	l.want("", backdated)
	l.want(rules.RefusedConflict, signed)
	l.want("", allocate())

	// A buyer that has its country from its enrolment may edit meanwhile.
	newcomer := enrol("GAMMA", bob)
	newcomer.Fields = entry.NewFields(map[string]string{entry.FieldHandle: "GAMMA", "country": "KE"})
	id := l.want("", l.draft(newcomer, bob, registrar))
	signed = l.draft(&entry.Transfer{From: entry.Pool, To: id, Range: block("10.2/16")}, registrar, bob)
	l.want("", l.draft(&entry.SetFields{Holder: id, Fields: entry.Fields{}.With("descr", "new")}, bob))
	l.want("", signed)
}

func TestAHoldersNameAndTheCountryOfItsAllocationsNeedTheRegistrar(t *testing.T) {
	l := newLeader(t)
	set := func(id entry.HolderID, name, value string) *entry.SetFields {
		return &entry.SetFields{Holder: id, Fields: entry.Fields{}.With(name, value)}
	}
	for _, name := range []string{"name", "org-name"} {
		l.want(rules.RefusedApproval, l.draft(set(l.b, name, "A Central Bank"), bob))
		l.want("", l.draft(set(l.b, name, "Beta"), bob, registrar))
		l.want("", l.draft(set(l.b, name, "Beta"), bob))
		l.want(rules.RefusedApproval, l.draft(set(l.b, name, ""), bob))
	}
	l.want("", l.draft(set(l.b, "country", "KE"), bob))
	l.want("", l.draft(&entry.Transfer{From: entry.Pool, To: l.b, Range: block("10.1/16")}, registrar, bob))
	l.want(rules.RefusedApproval, l.draft(set(l.b, "country", "US"), bob))
	l.want("", l.draft(set(l.b, "country", "UG"), bob, registrar))
}
