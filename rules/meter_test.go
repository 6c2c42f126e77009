package rules_test

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
)

// allocate gives ALPHA the first n blocks of 256 in 10.64/10, one at a time, each with an assignment.
func (l *leader) allocate(n int) {
	for i := range n {
		numbers := fmt.Sprintf("10.%d.%d/24", 64+i/256, i%256)
		l.want("", l.draft(&entry.Transfer{From: entry.Pool, To: l.a, Range: block(numbers)}, registrar, alice))
		l.want("", l.draft(l.record(entry.CodeCreateRecord, numbers, "customer"), alice))
	}
}

func TestARefusalReadsLittlePastTheFirstMiss(t *testing.T) {
	l := newLeader(t)
	oldSale := l.draft(&entry.Transfer{From: entry.Pool, To: l.b, Range: block("10.64/10")}, registrar, bob)
	l.allocate(2048)
	for _, c := range []struct {
		act  *rules.Act
		code string
	}{
		{l.draft(&entry.AddNumbers{Range: block("10/8")}, registrar), rules.RefusedOverlap},
		{oldSale, rules.Superseded.String()},
		{l.draft(l.record(entry.CodeEditRecord, "0.0.0.0/0", "x"), alice), rules.NotHeld.String()},
		{l.draft(&entry.AddEvidence{Holder: l.b, Range: block("10/8")}, bob), rules.NotHeld.String()},
	} {
		l.want(c.code, c.act)
		reads, err := rules.AdmitWithin(l.txn, c.act, now, math.MaxInt)
		if reads > 2*rules.FewReads {
			t.Errorf("%s: %d reads to say: %v", c.act.Op, reads, err)
		}
	}
}

func TestAWideChangeIsNeverJudgedOnPartOfItsRange(t *testing.T) {
	l := newLeader(t)
	l.allocate(1024)
	l.want("", l.draft(&entry.Transfer{From: l.a, To: l.b, Range: block("10.67.255/24")}, registrar, alice, bob))
	for numbers, code := range map[string]string{"10.64/15": "", "10.66/15": rules.NotHeld.String()} {
		a := l.draft(l.record(entry.CodeCreateRecord, numbers, "wide"), alice)
		a.Index = l.size
		reads, err := rules.AdmitWithin(l.txn, a, now, rules.FewReads)
		if !errors.Is(err, rules.ErrTooWide) || reads > 2*rules.FewReads {
			t.Errorf("%s, after %d reads: %v", numbers, reads, err)
		}
		l.want(code, a)
	}
}

func TestAssignmentsWithinAChangesRangeAreNotRead(t *testing.T) {
	l := newLeader(t)
	for i := range 200 {
		l.want("", l.draft(l.record(entry.CodeCreateRecord, fmt.Sprintf("10.0.%d/24", 2+i), "customer"), alice))
	}
	for _, a := range []*rules.Act{
		l.draft(l.record(entry.CodeCreateRecord, "10.0/16", "all"), alice),
		l.draft(&entry.Transfer{From: l.a, To: l.b, Range: block("10.0/16")}, registrar, alice, bob),
	} {
		a.Index = l.size
		if _, err := rules.AdmitWithin(l.txn, a, now, rules.FewReads); err != nil {
			t.Errorf("%s: %v", a.Op, err)
		}
	}
}

func TestAChangeIsNeverAdmittedOnPartOfTheRecordsThatItMeets(t *testing.T) {
	l := newLeader(t)
	own := func(name string) *rules.Act {
		op := l.record(entry.CodeCreateRecord, name, "own")
		op.Name.Kind = entry.KindHolding
		return l.draft(op, alice)
	}
	for i := range 2 * rules.FewReads {
		l.want("", l.draft(l.record(entry.CodeCreateRecord, fmt.Sprintf("10.0.%d/24", 2+i), "customer"), alice))
	}
	// The one record in the way comes after all of those.
	l.want("", own("10.0.255/24"))
	wide := own("10.0/16")
	wide.Index = l.size
	if _, err := rules.AdmitWithin(l.txn, wide, now, rules.FewReads); !errors.Is(err, rules.ErrTooWide) {
		t.Errorf("within few reads: %v", err)
	}
	l.want(rules.RefusedOverlap, wide)
}

func TestAChangeIsRefusedBeforeItsFieldsAreCopiedToManyPieces(t *testing.T) {
	l := newLeader(t)
	for n := range 100 {
		op := l.record(entry.CodeEditRecord, "10.0.0/23", "x")
		op.Addresses = block(fmt.Sprint("10.0.0.", 2*n+1))
		l.want("", l.draft(op, alice))
	}
	// Each would join the 201 pieces into one, so only the work of trying it is too large.
	l.want(rules.RefusedLimit, l.draft(l.record(entry.CodeCreateRecord, "10.0.0/23", strings.Repeat("x", 6000)), alice))
	l.want("", l.draft(l.record(entry.CodeCreateRecord, "10.0.0/23", strings.Repeat("x", 5000)), alice))
}
