package rules_test

import (
	"fmt"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

func (l *leader) adopt(version uint64) {
	rules.OpenEpoch(l.txn, rules.Epoch{Index: l.size, Version: version, Trustees: l.txn.Meta().Trustees})
}

func merging(op *entry.RecordOp) *entry.RecordOp {
	op.Fields = op.Fields.WithMergeFlag()
	return op
}

// replays applies op with no admission, and requires the fields of the record's live pieces.
func (l *leader) replays(op *entry.RecordOp, want string) {
	l.t.Helper()
	a := l.draft(op, alice)
	a.Index = l.size
	l.size++
	rules.Apply(l.txn, a)
	var pieces []map[string]string
	for _, piece := range state.ShowRecord(op.Name, l.txn.Record(op.Name)) {
		pieces = append(pieces, piece.Fields)
	}
	if got := fmt.Sprint(pieces); got != want {
		l.t.Fatalf("under version %d, %s leaves %s, want %s", l.txn.Meta().Version, op, got, want)
	}
	if a.Index = l.size; rules.Apply(l.txn, a).Effect {
		l.t.Fatalf("%s applies twice", op)
	}
}

func TestAMergeKeepsOtherFieldsFromVersion5(t *testing.T) {
	for version, want := range map[uint64]string{4: "[map[netname:N]]", 5: "[map[descr:first netname:N]]"} {
		l := newLeader(t)
		l.adopt(version)
		l.replays(merging(l.write(entry.CodeCreateRecord, entry.KindAssignment, "10.0.0/23", map[string]string{"netname": "N"})), want)
		l.replays(merging(l.write(entry.CodeCreateRecord, entry.KindAssignment, "10.0.4/24", nil)), "[map[]]")
		l.replays(merging(l.write(entry.CodeCreateRecord, entry.KindAssignment, "10.0.4/24", nil)), "[map[]]")
		l.replays(merging(l.record(entry.CodeCreateRecord, "10.0.4/24", "second")), "[map[descr:second]]")
		l.replays(merging(l.record(entry.CodeCreateRecord, "10.0.4/24", "")), "[map[]]")
	}
}

func TestAMergeWithNothingToKeepMakesASplitRecordWhole(t *testing.T) {
	for _, kind := range []entry.Kind{entry.KindHolding, entry.KindAssignment} {
		l := newLeader(t)
		l.replays(l.write(entry.CodeCreateRecord, kind, "10.0.4/24", map[string]string{"descr": "D", "netname": "N"}), "[map[descr:D netname:N]]")
		cut := l.write(entry.CodeDeleteRecord, kind, "10.0.4/24", nil)
		cut.Addresses = block("10.0.4.0/25")
		l.replays(cut, "[map[descr:D netname:N]]")
		l.replays(merging(l.write(entry.CodeCreateRecord, kind, "10.0.4/24", map[string]string{"netname": "M"})), "[map[netname:M] map[descr:D netname:M]]")
		l.replays(merging(l.write(entry.CodeCreateRecord, kind, "10.0.4/24", map[string]string{"descr": "", "netname": "M"})), "[map[netname:M]]")
	}
}

func TestAHoldingsRecordComesAndGoesWithItsFieldsFromVersion5(t *testing.T) {
	const routed = "[map[route-as1:max-length 24]]"
	for version, want := range map[uint64]struct{ edited, emptied string }{4: {"[]", "[map[]]"}, 5: {routed, "[]"}} {
		l := newLeader(t)
		l.adopt(version)
		l.replays(l.route(entry.CodeEditRecord, "10.0.0/24", "as1="), "[]")
		l.replays(l.route(entry.CodeEditRecord, "10.0.0/24", "as1=max-length 24"), want.edited)
		l.replays(l.route(entry.CodeCreateRecord, "10.0.0/24", "as1=max-length 24"), routed)
		l.replays(l.route(entry.CodeEditRecord, "10.0.0/24", "as2="), routed)
		l.replays(l.route(entry.CodeEditRecord, "10.0.0/24", "as1="), want.emptied)
		l.replays(l.record(entry.CodeEditRecord, "10.0.4/24", "of no assignment"), "[]")
		l.replays(l.record(entry.CodeEditRecord, "10.0.0/23", ""), "[map[]]")
	}
}

func TestTheLeaderJudgesAMergeAndAnEditByWhatTheirSignerSaw(t *testing.T) {
	l := newLeader(t)
	l.want("no-record", l.draft(l.route(entry.CodeEditRecord, "10.0.0/24", "as1=max-length 24"), alice))
	merge := merging(l.write(entry.CodeCreateRecord, entry.KindAssignment, "10.0.0/23", map[string]string{"netname": "N"}))
	overtaken, edit := l.draft(merge, alice), l.draft(l.record(entry.CodeEditRecord, "10.0.0/23", "second"), alice)
	edit.Stamp.Seq = 1
	l.want("", edit)
	l.want("superseded", overtaken)
	l.want("", l.draft(merge, alice))
	l.adopt(4)
	l.want(rules.RefusedVersion, l.draft(merge, alice))
}

func TestAnEditThatStartsARecordAtPartOfItsNameIsIrregular(t *testing.T) {
	l := newLeader(t)
	op := l.write(entry.CodeEditRecord, entry.KindHolding, "10.0.0/24", map[string]string{"descr": "part"})
	op.Addresses = block("10.0.0.0/25")
	a := l.draft(op, alice)
	a.Index = l.size
	if got := rules.Irregular(l.txn, a); got != rules.PartOfName {
		t.Fatalf("got %v", got)
	}
}
