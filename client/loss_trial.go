package client

import (
	"bytes"
	"maps"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// unlogged is the index at which a bundle's first change is tried. No log is that long.
const unlogged = 1 << 48

// trialKey stands in for whoever signs a change that is tried. It is no point on the curve.
var trialKey = sig.PublicKey{2}

// A trial has the rules themselves say what changes would do, on a copy of the few things that
// they touch. It takes each change to be authorized and fresh, since a draft may lack signatures.
type trial struct {
	*state.Txn
	editor rules.Editor
}

func newTrial() *trial {
	t := &trial{Txn: state.Empty().Begin()}
	t.PutMeta(rules.Meta{Version: rules.Version, Trustees: entry.Trustees{Keys: []sig.PublicKey{trialKey}, Threshold: 1}})
	return t
}

// Roles implements rules.Upper.
func (*trial) Roles(entry.HolderID, sig.PublicKey) entry.Roles { return entry.AllRoles }

// EditRange implements rules.Upper.
func (*trial) EditRange(entry.HolderID, sig.PublicKey) (none number.Range) { return none }

// Held implements rules.Upper.
func (*trial) Held(_ entry.HolderID, r number.Range, dst []number.Range) []number.Range {
	return append(dst, r)
}

func trialAct(index uint64, op entry.Op) *rules.Act {
	return &rules.Act{Index: index, Stamp: entry.Stamp{Seen: index, Seq: 1}, Op: op, Signers: []sig.PublicKey{trialKey}}
}

// write returns what a record becomes when op is entry index.
func (t *trial) write(name entry.Name, was rules.Record, index uint64, op entry.Op) rules.Record {
	switch op := op.(type) {
	case *entry.RecordOp:
		is, _ := t.editor.Write(t, trialAct(index, op), op, was)
		return bytes.Clone(is)
	case *entry.Transfer:
		if rules.Drops(op, name.Kind) && op.Range.Overlaps(name.Range) {
			return bytes.Clone(t.editor.Drop(name, was, []number.Range{op.Range}, index))
		}
	}
	return was
}

// recordsAfter returns the pieces in a range once the changes are applied to those that it has.
func recordsAfter(head *Head, pieces []state.Record, within number.Range, changes []*Change) (after []state.Record) {
	t, records := newTrial(), map[entry.Name]rules.Record{}
	meta := *t.Meta()
	if meta.Version = rules.MoveAsideVersion; head.HasSets() { // which bars the fields that held sets until then
		meta.Version = rules.SetsVersion
	}
	t.PutMeta(meta)
	for _, piece := range pieces {
		piece.Range = piece.Extent() // it was cut to the range, and routing counts only in a whole record
		for _, p := range piece.Pieces(piece.Range) {
			creation := &entry.RecordOp{Action: entry.CodeCreateRecord, Name: p.Name, Addresses: p.Range, Fields: entry.NewFields(p.Fields)}
			records[p.Name] = t.write(p.Name, records[p.Name], p.Index, creation)
		}
	}
	for i, change := range changes {
		if op, ok := change.Op.(*entry.RecordOp); ok {
			records[op.Name] = t.write(op.Name, records[op.Name], unlogged+uint64(i), op)
			continue
		}
		for name, was := range records {
			records[name] = t.write(name, was, unlogged+uint64(i), change.Op)
		}
	}
	for _, name := range slices.SortedFunc(maps.Keys(records), entry.Name.Compare) {
		after = append(after, state.ShowRecord(name, records[name])...)
	}
	return slices.DeleteFunc(after, func(p state.Record) bool { return !p.Range.Overlaps(within) })
}

// putHolder copies a holder's threshold and contacts, as one for which trialKey gives orders.
func (t *trial) putHolder(h *state.Holder) {
	t.PutHolder(h.ID, rules.Holder{LastResort: true, Manage: rules.Threshold{Need: uint8(h.ManageThreshold)}})
	for _, c := range h.Contacts {
		t.PutContact(h.ID, c.Key, h.Contact(c.Key))
	}
}

// apply applies the change at a place in a bundle to the holders that were put.
func (t *trial) apply(place int, op entry.Op) {
	rules.Apply(t.Txn, trialAct(unlogged+uint64(place), op))
}
