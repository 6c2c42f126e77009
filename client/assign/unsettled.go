package assign

import (
	"errors"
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

// A noted step is one that an earlier run sent, and that may yet be saved.
type noted struct {
	*entry.Change
	op *entry.RecordOp
	// awaited means that the run which sent it is still going.
	awaited bool
	// single means that a command sent it by itself.
	single bool
}

// unsettled holds the noted steps by their record, in the order of their stamps.
type unsettled map[entry.Name][]noted

// readUnsettled returns the holder's noted steps, and keeps their notes for Apply to remove.
// The change of a single command counts as a step too.
func (p *Plan) readUnsettled(c *client.Client) (unsettled, error) {
	batches, batchErr := c.Pending().Batches()
	singles, singleErr := c.Pending().Changes()
	context := c.DraftAt(p.head, nil).Context
	steps := unsettled{}
	add := func(change *entry.Change, awaited, single bool) {
		op, ok := change.Op.(*entry.RecordOp)
		if !ok || change.Context != context || p.hasExpired(change) {
			return
		}
		steps[op.Name] = append(steps[op.Name], noted{change, op, awaited, single})
		if change.Stamp.Seen == p.head.Tree.Size {
			c.DraftAfter(change.Stamp)
		}
	}
	for _, batch := range batches {
		if !slices.Contains(batch.Changes[0].Parties(), p.holder) {
			continue
		}
		p.earlier = append(p.earlier, batch)
		for _, change := range batch.Changes {
			add(change, batch.Awaited, false)
		}
	}
	for _, change := range singles {
		if op, ok := change.Op.(*entry.RecordOp); ok && op.Holder == p.holder && op.Name.Kind == entry.KindAssignment {
			add(change.Change, true, true) // its command may be running, or be run again
		}
	}
	for _, list := range steps {
		slices.SortFunc(list, func(a, b noted) int { return a.Stamp.Compare(b.Stamp) })
	}
	return steps, errors.Join(batchErr, singleErr)
}

// leaveUnlisted lets the changes of single commands land on the records of which the file says nothing.
func (u unsettled) leaveUnlisted(found matching) {
	for _, piece := range found.unlisted {
		if _, listed := found.lines[piece.Name]; !listed && len(u[piece.Name]) > 0 {
			u[piece.Name] = slices.DeleteFunc(u[piece.Name], func(n noted) bool { return n.single })
		}
	}
}

func (p *Plan) hasExpired(change *entry.Change) bool {
	return p.head.Tree.Size > change.Stamp.Seen+rules.Window
}

// forgetOvertaken removes from the notes the steps that can no longer be saved.
// The rest stay, even if this plan agrees with them, since the next file may not.
func (p *Plan) forgetOvertaken(changes []*client.Change, results []client.Result) {
	if len(p.earlier) == 0 {
		return
	}
	saved := map[entry.Name][]noted{}
	lost := map[*entry.Change]bool{}
	for i, step := range p.Steps {
		if results[i].Err == nil {
			saved[step.Op.Name] = append(saved[step.Op.Name], noted{Change: changes[i].Change, op: step.Op})
		}
		for _, late := range p.special[step.Op].rivalOf {
			if changes[i] != nil && isTurnedDown(results[i].Err) && haveSameSigners(changes[i].Change, late.Change) {
				lost[late.Change] = true
			}
		}
	}
	p.forget(func(change *entry.Change) bool {
		op, ok := change.Op.(*entry.RecordOp)
		return !ok || p.hasExpired(change) || lost[change] ||
			slices.ContainsFunc(saved[op.Name], func(later noted) bool { return keepsOut(later, noted{Change: change, op: op}) })
	})
}

// keepsOut reports whether a saved step makes the leader refuse another to the same record.
func keepsOut(saved, late noted) bool {
	if late.op.Action == entry.CodeEditRecord && saved.Stamp.Seen > late.Stamp.Seen {
		return saved.op.Addresses.Overlaps(late.op.Addresses)
	}
	return !saved.Stamp.Less(late.Stamp) && outranks(saved.op, late.op)
}

func isTurnedDown(err error) bool {
	refusal, ok := errors.AsType[*client.RefusedError](err)
	return ok && !refusal.Temporary
}

func haveSameSigners(a, b *entry.Change) bool {
	return slices.EqualFunc(a.Signatures, b.Signatures, func(x, y entry.Signature) bool { return x.Key == y.Key })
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
	for _, step := range u[piece.Name] {
		op := step.op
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

// unwanted returns the records that an unsettled step would create, and that the registry
// lacks and the plan does not create. One that the leader would refuse once the rows are saved is left out.
func (u unsettled) unwanted(held []number.Range, existing []state.Record, rows []Row, standIns []standIn, found matching) (names []entry.Name) {
	known := map[entry.Name]bool{}
	for _, piece := range existing {
		known[piece.Name] = true
	}
	for _, s := range standIns {
		known[s.name] = true
	}
	staying := found.leftovers()
	for _, row := range rows {
		if len(found.pieces[row.Range]) == 0 || found.isNamed(row) {
			known[row.name()] = true
			staying = append(staying, placed{Range: row.Range})
		}
	}
	for name, steps := range u {
		if known[name] || !slices.ContainsFunc(steps, noted.createsRecord) {
			continue
		}
		isHeld := slices.ContainsFunc(held, func(r number.Range) bool { return r.Contains(name.Range) })
		crossed := slices.ContainsFunc(staying, func(r placed) bool {
			return r.Range.Overlaps(name.Range) && !r.Range.Contains(name.Range) && !name.Range.Contains(r.Range)
		})
		if isHeld && !crossed {
			names = append(names, name)
		}
	}
	slices.SortFunc(names, entry.Name.Compare)
	return names
}

func (n noted) createsRecord() bool {
	return n.op.Action == entry.CodeCreateRecord && n.op.Addresses == n.op.Name.Range
}

// overtakeCreations creates each record and deletes it. The leader
// deletes only what exists, so it takes both steps to leave a higher stamp.
func (p *Plan) overtakeCreations(sent unsettled, names []entry.Name, found matching) {
	for _, name := range names {
		if len(found.pieces[name.Range]) == 0 {
			p.add(0, entry.CodeCreateRecord, name, name.Range, nil)
			p.add(0, entry.CodeDeleteRecord, name, name.Range, nil)
			continue
		}
		// A row has this range, so the record is not to be pruned if it is saved first.
		p.rivalCreations(slices.DeleteFunc(slices.Clone(sent[name]), func(n noted) bool { return !n.createsRecord() }))
	}
}
