package exporter

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/feeds"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/rules"
)

func transitSet(members int) string {
	var text strings.Builder
	text.WriteString("as-set: AS-TRANSIT\nowner-as: AS1\n")
	for i := range members {
		fmt.Fprintf(&text, "members: AS%d\n", 4200000000+i)
	}
	return text.String()
}

func TestAReconciledSetIsWholeAfterEveryStep(t *testing.T) {
	t.Parallel()
	r, was := newCustodial(t, transitRows, transitSet(400)), 400
	for _, size := range []int{401, 12000, 11999, 0, 3} {
		for step := range slices.Chunk(r.plan(transitRows, transitSet(size)).Steps, 1) {
			r.take(step)
			if members, err := inforce.Members(r.txn.Commit(), "AS1:AS-TRANSIT"); err != nil || len(members) != was && len(members) != size {
				t.Fatalf("between %d and %d members the set has %d: %v", was, size, len(members), err)
			}
		}
		if again := r.plan(transitRows, transitSet(size)); len(again.Steps)+len(again.Refused) > 0 {
			t.Fatalf("a second run for %d members has %d steps, and is refused %q", size, len(again.Steps), again.Refused)
		}
		was = size
	}
}

func TestASetKeepsItsImportedNameThroughATransferWhereverTheRunStops(t *testing.T) {
	t.Parallel()
	sold := strings.ReplaceAll(transitRows, "|A\n", "|B\n")
	for stop, steps := 0, 1; stop < steps; stop++ {
		r := newCustodial(t, transitRows, transitSet(1))
		plan := r.plan(sold, transitSet(1))
		steps = len(plan.Steps)
		r.take(plan.Steps[:stop])
		plan = r.plan(sold, transitSet(1))
		r.take(plan.Steps)
		if members, err := feeds.NewIndex(r.txn.Commit()).Members("AS-TRANSIT"); len(members) != 1 || len(plan.Refused) > 0 {
			t.Fatalf("after a stop at step %d, AS-TRANSIT has %v (%v), and the run is refused %q", stop, members, err, plan.Refused)
		}
	}
}

func TestAnExportCallsASetByOneName(t *testing.T) {
	t.Parallel()
	r := newCustodial(t, transitRows, transitSet(1)+"\nas-set: AS1:AS-UP\nmembers: AS1:AS-TRANSIT\n")
	if text := r.export("rpsl", everything); strings.Contains(text, "AS1:AS-TRANSIT") || strings.Count(text, "AS-TRANSIT") != 2 {
		t.Errorf("a member names a set that the export lacks:\n%s", text)
	}
}

func TestAMembersSetRaisesAnAlarmOnlyIfTheDumpContradictsIt(t *testing.T) {
	t.Parallel()
	dump := func(members string) string { return transitSet(1) + "\nas-set: AS1:AS-UP\nmembers: " + members + "\n" }
	const imported = "AS5, AS1:AS-TRANSIT"
	r, member := newCustodial(t, transitRows, dump(imported)), entry.ImportedHolder("A")
	wantAlarms := func(when, members string, want int) {
		if alarms := r.plan(transitRows, dump(members)).Alarms; len(alarms) != want {
			t.Errorf("%s, a dump with %s raises %q", when, members, alarms)
		}
	}
	r.claim(member)
	wantAlarms("as exported", "AS5, AS-TRANSIT", 0)
	wantAlarms("as imported", "AS5", 1)
	r.do(must(rules.SetChange{Action: rules.SetAdd, Name: "AS1:AS-UP", Text: "AS6"}.Op(member)), "alice")
	wantAlarms("after an addition", imported, 0)
	wantAlarms("after an addition", imported+", AS6", 0)
	wantAlarms("after an addition", imported+", AS7", 1)
	r.do(must(rules.SetChange{Action: rules.SetRemove, Name: "AS1:AS-UP", Text: "AS5"}.Op(member)), "alice")
	wantAlarms("after a removal", imported, 1)
}

func TestASaleWaitsWhileItsSetsSuccessorIsHeld(t *testing.T) {
	t.Parallel()
	rows := delegatedFile("asn|1|1|20200101|allocated|A", "asn|3|1|20200101|allocated|B", "asn|5|1|20200101|allocated|A")
	sold, set := strings.Replace(rows, "|A\n", "|B\n", 1), "as-set: AS-TRANSIT\norg: A\nmembers: AS9\n"
	r := newCustodial(t, rows, set)
	for _, held := range []string{"AS5", "AS9"} {
		r.reconcileUnder(holdOn(held), false, sold, set)
		if members, err := feeds.NewIndex(r.txn.Commit()).Members("AS-TRANSIT"); len(members) != 1 {
			t.Errorf("under a hold on %s, AS-TRANSIT has %v: %v", held, members, err)
		}
	}
	r.wantNoDifference(sold, set)
}
