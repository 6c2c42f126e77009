package rules_test

import (
	"fmt"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

var custodian = sig.PublicKey{0xc0}

func setField(id entry.HolderID, name, value string) *entry.SetFields {
	return &entry.SetFields{Holder: id, Fields: entry.Fields{}.With(name, value)}
}

func addKey(id entry.HolderID, key sig.PublicKey) *entry.AddContact {
	return &entry.AddContact{Holder: id, Contact: entry.Contact{Key: key, Roles: entry.AllRoles}}
}

func enrolWard(handle string, key sig.PublicKey) *entry.Enrol {
	return &entry.Enrol{Fields: entry.Fields{}.With(fields.Custody, fields.CustodyMark(key)).With(entry.FieldHandle, handle), Setup: setup(key), LastResort: true}
}

func (l *leader) withWard() entry.HolderID {
	l.want("", l.draft(setField(entry.Pool, fields.CustodianKeys, custodian.String()), trustee))
	return l.want("", l.draft(enrolWard("WARD", custodian), custodian, registrar))
}

func TestFakingOrHidingACustodyIsRefusedAndIrregular(t *testing.T) {
	l := newLeader(t)
	ward := l.withWard()
	// A custodian that is also a registrar must not count as both.
	l.logUnchecked(l.draft(addKey(entry.Pool, custodian), registrar))
	for _, a := range []*rules.Act{
		l.draft(setField(entry.Pool, fields.CustodianKeys, registrar.String()), registrar),
		l.draft(setField(entry.Pool, fields.CustodianKeys, ""), registrar),
		l.draft(setField(ward, fields.Custody, ""), custodian, registrar),
		l.draft(setField(ward, fields.Custody, "no"), custodian),
		l.draft(setField(l.a, fields.Custody, fields.CustodyMark(custodian)), alice, custodian, registrar),
		l.draft(setField(ward, fields.CustodyID, "OTHER"), custodian),
		l.draft(enrolWard("FAKE", registrar), registrar),
		l.draft(addKey(ward, bob), custodian, bob),
	} {
		l.want(rules.RefusedCustody, a)
		if kind := rules.Irregular(l.txn, a); kind != rules.BreaksCustody {
			t.Errorf("%s is %s", a.Op, kind)
		}
	}
	l.want(rules.RefusedCustody, l.draft(enrol("UNMARKED", custodian), custodian, registrar))
	l.logUnchecked(l.draft(setField(l.a, fields.Custody, "our own words"), alice))
}

func TestAClaimTakesBothKeysAndEndsTheCustodyForGood(t *testing.T) {
	l := newLeader(t)
	ward := l.withWard()
	l.want("", l.draft(setField(ward, "remarks", "before"), custodian))
	l.want("no-authority", l.draft(addKey(ward, bob), bob, registrar))
	l.want(rules.RefusedApproval, l.draft(addKey(ward, bob), bob, custodian))
	l.want("", l.draft(addKey(ward, bob), bob, custodian, registrar))
	l.want(rules.RefusedCustody, l.draft(setField(ward, "remarks", "after"), custodian))
	l.want(rules.RefusedCustody, l.draft(&entry.RemoveContact{Holder: ward, Key: bob}, custodian, registrar))
	takeBack := &entry.BindKeys{Bindings: []entry.Binding{{Holder: ward}, {Holder: ward, Key: custodian}}}
	l.want(rules.RefusedCustody, l.draft(takeBack, trustee))
	l.want("", l.draft(&entry.RemoveContact{Holder: ward, Key: custodian}, bob))
	l.want("", l.draft(setField(ward, fields.Custody, ""), bob))
	l.want(rules.RefusedCustody, l.draft(takeBack, trustee))
	l.want(rules.RefusedCustody, l.draft(addKey(ward, custodian), bob))
}

func TestASecondKeyOfTheCustodianCannotOutlastAClaim(t *testing.T) {
	l, second := newLeader(t), sig.PublicKey{0xc1}
	ward := l.withWard()
	claim := l.draft(addKey(ward, bob), bob, second, registrar)
	l.want("", l.draft(addKey(ward, second), custodian, registrar))
	l.want(rules.RefusedCustody, claim)
}

func TestWhatAMemberWroteBeforeThereWereCustodiansIsRegular(t *testing.T) {
	l := newLeader(t)
	for name, value := range map[string]string{fields.Custody: fields.CustodyMark(alice), fields.CustodyID: "7"} {
		a := l.draft(setField(l.a, name, value), alice)
		if kind := rules.Irregular(l.txn, a); kind != rules.Regular {
			t.Errorf("%s is %s", a.Op, kind)
		}
		l.logUnchecked(a)
		l.want("", l.draft(setField(l.a, name, ""), alice))
	}
}

func TestAMarkThatAMemberWroteUnderAnEarlierReleaseIsOnlyText(t *testing.T) {
	l := newLeader(t)
	l.logUnchecked(l.draft(setField(l.a, fields.Custody, fields.CustodyMark(alice)), alice))
	if holder, _ := l.txn.Holder(l.a); holder.Custodial() {
		t.Error("the holder is shown as custodial in a registry that has no custodian")
	}
	l.want("", l.draft(addKey(l.a, sig.PublicKey{0xa2}), alice))
}

func TestAnOrderPutsAHolderBackIntoCustody(t *testing.T) {
	l := newLeader(t)
	ward := l.withWard()
	for _, mark := range []string{"", fields.CustodyMark(custodian)} {
		l.want("", l.draft(setField(ward, fields.Custody, mark), trustee))
		if holder, _ := l.txn.Holder(ward); holder.Custodial() != (mark != "") {
			t.Errorf("with the mark %q, custodial is %t", mark, holder.Custodial())
		}
	}
}

func TestAnEnrolmentThatHidesItsCustodyIsIrregular(t *testing.T) {
	l := newLeader(t)
	l.withWard()
	hidden := l.draft(enrol("HIDDEN", custodian), custodian, registrar)
	l.want(rules.RefusedCustody, hidden)
	if kind := rules.Irregular(l.txn, hidden); kind != rules.BreaksCustody {
		t.Errorf("if a leader logs it all the same, it is %s", kind)
	}
	l.logUnchecked(hidden)
}

// The key that it left out would count as each holder's own, and no appointment takes a holder from that.
func TestAnAppointmentCannotForgetTheOneBeforeIt(t *testing.T) {
	l, second, third := newLeader(t), sig.PublicKey{0xc1}, sig.PublicKey{0xc2}
	l.withWard()
	naming := func(format string, keys ...any) *rules.Act {
		return l.draft(setField(entry.Pool, fields.CustodianKeys, fmt.Sprintf(format, keys...)), trustee)
	}
	first := naming("%s\n%s", second, custodian)
	l.want("", l.draft(setField(l.a, "remarks", "meanwhile"), alice))
	stale := naming("%s\n%s", third, custodian)
	l.want("", first)
	l.want(rules.RefusedCustody, stale)
	l.want("", naming("%s\n%s\n%s", third, second, custodian))
	l.want("", naming("%s", third))
	l.want("", naming(""))
}

func TestACustodianWhosePowerHasEndedWritesNoSet(t *testing.T) {
	for name, end := range map[string]func(*leader) *rules.Act{
		"a successor": func(l *leader) *rules.Act {
			return l.draft(setField(entry.Pool, fields.CustodianKeys, fmt.Sprintf("%s\n%s", sig.PublicKey{0xc1}, custodian)), trustee)
		},
		"a claim": func(l *leader) *rules.Act { return l.draft(addKey(l.a, bob), bob, custodian, registrar) },
	} {
		t.Run(name, func(t *testing.T) {
			l := newLeader(t).under(rules.SetsVersion)
			l.a = l.withWard()
			l.want("", l.draft(&entry.AddNumbers{Range: block(setOwner)}, registrar))
			l.want("", l.draft(&entry.Transfer{From: entry.Pool, To: l.a, Range: block(setOwner)}, registrar, custodian))
			l.want("", l.edit(rules.SetAdd, "AS1", custodian))
			l.want("", end(l))
			l.want(rules.RefusedCustody, l.edit(rules.SetAdd, "AS666", custodian))
			l.want(rules.RefusedCustody, l.edit(rules.SetEnd, "", custodian))
			l.want("", l.edit(rules.SetAdd, "AS2", trustee))
		})
	}
}
