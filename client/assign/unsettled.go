package assign

import (
	"slices"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// A step that an earlier run left unknown may still be on its way, and would undo a
// later run that found nothing to do. Sending it again would settle it, but would
// also make a mistake that the file has since corrected. So the later run overtakes
// it: it writes what the file wants with a higher stamp, and the leader refuses the old step.

// unsettled holds the steps of earlier runs that may yet be saved, by their record.
type unsettled map[entry.Name][]*entry.RecordOp

// readUnsettled returns the holder's noted steps, and keeps their notes for Apply to remove.
func (p *Plan) readUnsettled(c *client.Client, holder entry.HolderID) (unsettled, error) {
	batches, err := c.Pending().Batches()
	steps := unsettled{}
	for _, batch := range batches {
		if !slices.Contains(batch.Changes[0].Parties(), holder) {
			continue
		}
		p.earlier = append(p.earlier, batch)
		for _, change := range batch.Changes {
			if op, ok := change.Op.(*entry.RecordOp); ok {
				steps[op.Name] = append(steps[op.Name], op)
			}
		}
	}
	return steps, err
}

// forgetOvertaken removes from the notes the steps that can no longer be saved.
// The rest stay, even if this plan agrees with them, since the next file may not.
func (p *Plan) forgetOvertaken(results []client.Result) {
	if len(p.earlier) == 0 {
		return
	}
	saved := map[entry.Name][]*entry.RecordOp{}
	for i, step := range p.Steps {
		if results[i].Err == nil {
			saved[step.Op.Name] = append(saved[step.Op.Name], step.Op)
		}
	}
	p.forget(func(change *entry.Change) bool {
		op, ok := change.Op.(*entry.RecordOp)
		return !ok || p.head.Tree.Size > change.Stamp.Seen+rules.Window ||
			slices.ContainsFunc(saved[op.Name], func(later *entry.RecordOp) bool { return outranks(later, op) })
	})
}

// forget removes some steps from the notes of earlier runs.
func (p *Plan) forget(isOver func(*entry.Change) bool) {
	for _, batch := range p.earlier {
		if left := slices.DeleteFunc(slices.Clone(batch.Changes), isOver); len(left) < len(batch.Changes) {
			_ = batch.Replace(left) // a note that stays only makes the next run write more
		}
	}
}

// outranks reports whether a saved step makes the leader refuse an earlier one to the same record.
func outranks(later, earlier *entry.RecordOp) bool {
	if !later.Addresses.Overlaps(earlier.Addresses) {
		return false
	}
	if later.Action != entry.CodeEditRecord || earlier.Action != entry.CodeEditRecord {
		return true
	}
	written := later.Fields.Map()
	for name := range earlier.Fields.Map() {
		if _, both := written[name]; both {
			return true
		}
	}
	return false
}

// overtake returns the fields to write so that a piece has those that its row wants, and so that
// no unsettled step undoes them. They go in an edit, since a creation would wipe whatever the same key
// has written meanwhile. An edit of any field outranks an earlier deletion or creation too.
//
// A step that undoes nothing that the file asks for is left to land. It may be that
// of another run that is still going, and overtaking it would undo a saved change.
func (u unsettled) overtake(piece state.Record, want map[string]string) map[string]string {
	fields := differences(piece.Fields, want)
	for _, op := range u[piece.Name] {
		if !op.Addresses.Overlaps(piece.Range) {
			continue
		}
		sent := op.Fields.Map()
		for name, value := range differences(sent, want) {
			if _, writes := sent[name]; writes || op.Action != entry.CodeEditRecord {
				fields[name] = value
			}
		}
	}
	return fields
}

// unwanted returns the records that an unsettled step would create, and that neither the file nor
// the registry has. One that the leader would refuse even after pruning is left out.
func (u unsettled) unwanted(held []number.Range, existing []state.Record, rows []Row, found matching) (names []entry.Name) {
	known := map[entry.Name]bool{}
	for _, piece := range existing {
		known[piece.Name] = true
	}
	staying := found.leftovers()
	for _, row := range rows {
		known[row.name()] = true
		if found.isNamed(row) {
			staying = append(staying, row)
		}
	}
	for name, ops := range u {
		creates := slices.ContainsFunc(ops, func(op *entry.RecordOp) bool {
			return op.Action == entry.CodeCreateRecord && op.Addresses == name.Range
		})
		if !creates || known[name] {
			continue
		}
		isHeld := slices.ContainsFunc(held, func(r number.Range) bool { return r.Contains(name.Range) })
		crossed := slices.ContainsFunc(staying, func(r Row) bool {
			return r.Range.Overlaps(name.Range) && !r.Range.Contains(name.Range) && !name.Range.Contains(r.Range)
		})
		if isHeld && !crossed {
			names = append(names, name)
		}
	}
	slices.SortFunc(names, entry.Name.Compare)
	return names
}
