package rules_test

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
)

// under opens an epoch with this version of the rules.
func (l *leader) under(version uint64) *leader {
	meta := l.txn.Meta()
	rules.OpenEpoch(l.txn, rules.Epoch{Index: l.size, Version: version, Context: meta.Context, Trustees: meta.Trustees})
	l.size++
	return l
}

func (l *leader) deletion(name, at string) *entry.RecordOp {
	op := l.record(entry.CodeDeleteRecord, name, "")
	op.Addresses, op.Fields = block(at), nil
	return op
}

func (l *leader) set(fields map[string]string) *entry.SetFields {
	return &entry.SetFields{Holder: l.a, Fields: entry.NewFields(fields)}
}

func TestNothingIsSavedThatARecoveryWouldLetAnOrderSupersede(t *testing.T) {
	for version, orderIs := range map[uint64]string{3: "superseded", 4: ""} {
		l := newLeader(t).under(version)
		order := l.draft(&entry.Transfer{From: l.a, To: l.b, Range: block("10.0.4/24")}, trustee)
		l.size++
		resale := l.draft(&entry.Transfer{From: l.b, To: entry.Pool, Range: block("10.0.4/24")}, bob, registrar)
		l.want("", l.draft(&entry.Transfer{From: entry.Pool, To: l.a, Range: block("10.1.0/24")}, trustee))
		l.want(orderIs, order)
		if orderIs == "" {
			l.want("superseded", resale)
		}
	}
}

func TestADraftThatNeverSawARemovalDoesNotUndoIt(t *testing.T) {
	l := newLeader(t)
	clerk := &entry.AddContact{Holder: l.a, Contact: entry.Contact{Key: bob, Roles: entry.RoleEdit}}
	l.want("", l.draft(clerk, alice))
	for removal, back := range map[entry.Op]entry.Op{
		&entry.RemoveContact{Holder: l.a, Key: bob}: clerk,
		l.deletion("10.0.0/23", "10.0.0/23"):        l.record(entry.CodeCreateRecord, "10.0.0/23", "back"),
	} {
		unaware, aware := l.draft(back, anna), l.draft(back, alice)
		unaware.Stamp.Seq, aware.Stamp.Seq = 1, 1
		l.want("", l.draft(removal, alice))
		l.want(rules.RefusedConflict, unaware)
		l.want("", aware) // one signer can pipeline
		l.want("", l.draft(removal, alice))
		l.want("", l.draft(back, anna))
	}
}

func TestAHoldersWritesKeepNoOrderOut(t *testing.T) {
	l := newLeader(t)
	evidence := func(n int) entry.Op {
		return &entry.AddEvidence{Holder: l.a, Range: block("10.0.9.1"), Document: entry.Hash{1, byte(n), byte(n >> 8)}}
	}
	for n := range rules.MaxEvidence {
		l.want("", l.draft(evidence(n), alice))
	}
	l.want("", l.draft(l.record(entry.CodeCreateRecord, "10.0.2.127-10.0.2.128", "across"), alice))
	for i := range rules.MaxCrowd {
		l.want("", l.draft(l.record(entry.CodeCreateRecord, fmt.Sprintf("10.0.3.127-10.0.3.%d", 128+i), "crowd"), alice))
	}
	long := strings.Repeat("x", entry.MaxFieldValue)
	l.want("", l.draft(l.set(map[string]string{"a": long, "b": long, "c": long}), alice))
	for op, code := range map[entry.Op]string{
		evidence(rules.MaxEvidence):                             rules.RefusedLimit,
		l.record(entry.CodeCreateRecord, "10.0.2.0/25", "edge"): rules.RefusedOverlap,
		l.record(entry.CodeCreateRecord, "10.0.3.0/24", "33rd"): rules.RefusedLimit,
		l.set(map[string]string{"d": long}):                     rules.RefusedLimit,
	} {
		l.want(code, l.draft(op, alice))
		l.want("", l.draft(op, trustee))
	}
}

func TestRemovedFieldsDoNotFillAHolderForGood(t *testing.T) {
	l := newLeader(t)
	junk := map[string]string{}
	for i := range 500 {
		junk[fmt.Sprintf("%s%03d", strings.Repeat("f", 57), i)] = ""
	}
	l.want("", l.draft(l.set(junk), anna))
	mailbox := map[string]string{"abuse-mailbox": strings.Repeat("x", 988) + "@example.net"}
	l.want(rules.RefusedLimit, l.draft(l.set(mailbox), alice))
	l.want("", l.draft(l.set(map[string]string{"any": ""}), alice))
	l.want("", l.draft(l.set(mailbox), alice))
}

func TestEditsOfSingleAddressesCannotGrowARecordWithoutBound(t *testing.T) {
	l := newLeader(t)
	editAt := func(n int, value string) *rules.Act {
		op := l.record(entry.CodeEditRecord, "10.0.0/23", "")
		op.Addresses, op.Fields = block(fmt.Sprintf("10.0.%d.%d", 2*n/256, 2*n%256+1)), entry.Fields{}.With("note", value)
		return l.draft(op, alice)
	}
	long := l.record(entry.CodeEditRecord, "10.0.0/23", strings.Repeat("x", entry.MaxFieldValue))
	l.want("", l.draft(long, alice))
	for n := range 7 {
		l.want("", editAt(n, "x"))
	}
	l.want(rules.RefusedLimit, editAt(7, "x"))

	// Nor can one edit of many small pieces.
	l.want("", l.draft(l.record(entry.CodeCreateRecord, "10.0.0/23", "short"), alice))
	for n := range 200 {
		l.want("", editAt(n, "x"))
	}
	l.want(rules.RefusedLimit, l.draft(long, alice))
	l.want("", l.draft(l.deletion("10.0.0/23", "10.0.0/23"), alice))
}

func TestWritingPartOfAnAssignmentLeavesItNested(t *testing.T) {
	l := newLeader(t)
	l.want("", l.draft(l.record(entry.CodeCreateRecord, "10.0.0.64/26", "inside"), alice))
	l.want(rules.RefusedOverlap, l.draft(l.deletion("10.0.0/23", "10.0.0.96-10.0.1.255"), alice))
	l.want("", l.draft(l.deletion("10.0.0/23", "10.0.0.128-10.0.1.255"), alice))

	l.want("", l.draft(l.record(entry.CodeCreateRecord, "10.0.0.128/25", "beside"), alice))
	lengthen := l.record(entry.CodeCreateRecord, "10.0.0/23", "longer")
	lengthen.Addresses = block("10.0.0.127-10.0.0.255")
	l.want("", l.draft(lengthen, alice))
}

func TestNoHolderIsEnrolledLockedOut(t *testing.T) {
	l := newLeader(t)
	op := enrol("GAMMA", bob)
	op.Setup.TransferThreshold = 16
	l.want(rules.RefusedLockout, l.draft(op, bob, registrar))
}

func TestASignersOwnLaterWriteHidesNoConflictFromItsOlderDraft(t *testing.T) {
	l := newLeader(t)
	edit := func(name string) entry.Op {
		op := l.record(entry.CodeEditRecord, "10.0.0/23", "")
		op.Fields = entry.Fields{}.With(name, "x")
		return op
	}
	set := func(name string) entry.Op { return l.set(map[string]string{name: "x"}) }
	for _, write := range []func(string) entry.Op{edit, set} {
		old := l.draft(write("descr"), alice)
		old.Stamp.Seq = 1
		l.want("", l.draft(write("descr"), anna))
		l.want("", l.draft(write("other"), alice))
		l.want(rules.RefusedConflict, old)
	}
}

func TestADraftThatNeverSawAReplacementAddsNoContact(t *testing.T) {
	l := newLeader(t)
	add := &entry.AddContact{Holder: l.a, Contact: entry.Contact{Key: bob, Roles: entry.RoleEdit}}
	unaware := l.draft(add, alice)
	l.want("", l.draft(&entry.BindKeys{Bindings: []entry.Binding{{Holder: l.a}, {Holder: l.a, Key: alice}}}, trustee))
	l.want(rules.RefusedConflict, unaware)
	l.want("", l.draft(add, alice))
}

func TestAnOrderToAddEvidenceAppliesOnceWhateverIsSoldSince(t *testing.T) {
	l := newLeader(t)
	sale := l.draft(&entry.Transfer{From: l.a, To: l.b, Range: block("10.0.4/24")}, alice, bob, registrar)
	back := l.draft(&entry.Transfer{From: l.b, To: l.a, Range: block("10.0.4/24")}, alice, bob, registrar)
	order := l.draft(&entry.AddEvidence{Holder: l.a, Range: block("10.0.4/24"), Document: entry.Hash{1}}, trustee)
	back.Stamp.Seq, order.Stamp.Seq = 1, 2
	l.want("", order)
	l.want("", sale)
	l.want("", back)
	l.want("superseded", order)
}

func TestARecordThatSalesHaveCutCanStillBeCorrectedAndSlowsNobody(t *testing.T) {
	l := newLeader(t)
	stock := &entry.RecordOp{Action: entry.CodeCreateRecord, Holder: entry.Pool, Name: entry.Name{Kind: entry.KindHolding, Range: block("10.128/9")}, Addresses: block("10.128/9")}
	stock.Fields = entry.Fields{}.With("remarks", strings.Repeat("x", 800))
	l.want("", l.draft(stock, registrar))
	for i := range 200 {
		l.want("", l.draft(&entry.Transfer{From: entry.Pool, To: l.a, Range: block(fmt.Sprintf("10.200.%d.0/25", i))}, registrar, alice))
	}
	correction := *stock
	correction.Action, correction.Addresses, correction.Fields = entry.CodeEditRecord, block("10.200.0.128/25"), entry.Fields{}.With("abuse-mailbox", "desk@example.net")
	l.want("", l.draft(&correction, registrar))
	cut := correction
	cut.Addresses = block("10.130.0.1")
	l.want(rules.RefusedLimit, l.draft(&cut, registrar))

	assignment := l.draft(l.record(entry.CodeCreateRecord, "10.200.7.0/28", "new"), alice)
	assignment.Index = l.size
	if reads, err := rules.AdmitWithin(l.txn, assignment, now, rules.FewReads); err != nil {
		t.Errorf("a new assignment under that record took %d reads: %v", reads, err)
	}
}

// holdBackAcrossASale returns a first order on a record that has since been sold, written by a second, and bought back.
func (l *leader) holdBackAcrossASale(first, second entry.Code) *rules.Act {
	const name = "10.0.0/23"
	held := l.draft(l.record(first, name, "earlier"), trustee)
	l.want("", l.draft(&entry.Transfer{From: l.a, To: l.b, Range: block(name), KeepAssignments: true}, alice, bob, registrar))
	later := l.record(second, name, "later")
	later.Holder = l.b
	l.want("", l.draft(later, trustee))
	l.want("", l.draft(&entry.Transfer{From: l.b, To: l.a, Range: block(name), KeepAssignments: true}, alice, bob, registrar))
	return held
}

func TestAHeldBackOrderUndoesNoLaterOneForTheHolderInBetween(t *testing.T) {
	actions := []entry.Code{entry.CodeCreateRecord, entry.CodeEditRecord}
	for _, first := range actions {
		for _, second := range actions {
			l := newLeader(t)
			held := l.holdBackAcrossASale(first, second)
			if l.want("superseded", held); rules.Apply(l.txn, held).Effect {
				t.Errorf("a %v that skips admission undoes a later %v", first, second)
			}
		}
	}
}

func TestAnOrderIsRefusedIfItMayUndoOneOfAnEarlierVersion(t *testing.T) {
	actions := []entry.Code{entry.CodeCreateRecord, entry.CodeEditRecord}
	for _, versions := range [][2]uint64{{3, 3}, {3, 5}, {4, 4}, {4, 5}} {
		for _, first := range actions {
			for _, second := range actions {
				l := newLeader(t).under(versions[0])
				held := l.holdBackAcrossASale(first, second)
				held.RanksSharedFrom = l.size
				l.under(versions[1]).want(rules.RefusedConflict, held)
				l.want("", l.draft(held.Op, trustee))
			}
		}
	}
}

func TestAHeldBackOrderIsRefusedThoughTheRecordNoLongerShowsTheLaterOne(t *testing.T) {
	for _, versions := range [][2]uint64{{3, 3}, {4, 4}, {3, rules.Version}, {4, rules.Version}} {
		for _, cover := range []entry.Code{entry.CodeCreateRecord, entry.CodeDeleteRecord} {
			l := newLeader(t).under(versions[0])
			held := l.holdBackAcrossASale(entry.CodeCreateRecord, entry.CodeCreateRecord)
			held.RanksSharedFrom = l.size
			l.under(versions[1])
			covering := l.record(cover, "10.0.0/23", "the holder's")
			if cover == entry.CodeDeleteRecord {
				covering.Fields = nil
			}
			l.want("", l.draft(covering, alice))
			l.want(rules.RefusedConflict, held)
			l.want("", l.draft(held.Op, trustee))
		}
	}
}

func TestOrdersForTwoHoldersOfARecordMayBeDraftedTogether(t *testing.T) {
	const name = "10.0.0/23"
	for _, action := range []entry.Code{entry.CodeCreateRecord, entry.CodeEditRecord} {
		l := newLeader(t)
		forBuyer := l.record(action, name, "second")
		forBuyer.Holder = l.b
		first, second := l.draft(l.record(action, name, "first"), trustee), l.draft(forBuyer, trustee)
		second.Stamp.Seq = first.Stamp.Seq + 1
		l.want("", first)
		l.want("", l.draft(&entry.Transfer{From: l.a, To: l.b, Range: block(name), KeepAssignments: true}, alice, bob, registrar))
		l.want("", second)
	}
}

func TestOrdersForTwoHoldersOfASplitRecordMayBeDraftedTogether(t *testing.T) {
	const name = "10.0.0/23"
	l := newLeader(t)
	forSeller, forBuyer := l.record(entry.CodeEditRecord, name, "first"), l.record(entry.CodeEditRecord, name, "second")
	forSeller.Addresses, forBuyer.Holder = block("10.0.0/24"), l.b
	first, second := l.draft(forSeller, trustee), l.draft(forBuyer, trustee)
	second.Stamp.Seq = first.Stamp.Seq + 1
	l.want("", first)
	l.want("", l.draft(&entry.Transfer{From: l.a, To: l.b, Range: block(name), KeepAssignments: true}, alice, bob, registrar))
	l.want("", second)
}

func TestAdoptingVersion5NeitherRepeatsAnOrderNorVoidsADraft(t *testing.T) {
	for _, action := range []entry.Code{entry.CodeCreateRecord, entry.CodeEditRecord} {
		l := newLeader(t).under(4)
		applied := l.draft(l.record(action, "10.0.0/23", "applied"), trustee)
		l.want("", applied)
		waiting := l.draft(l.record(action, "10.0.0/23", "waiting"), trustee)
		l.under(5).want("superseded", applied)
		l.want("", waiting)
	}
}
