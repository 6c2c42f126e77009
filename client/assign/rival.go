package assign

import (
	"maps"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/state"
)

// An unsettled step may also change what the file only keeps: an unlisted assignment, or a field with
// an empty cell. Writing that again with a new stamp would undo whatever is saved in the meantime.
// So against a deletion or a creation the plan sends a marker, which is an edit that changes nothing.
// Against an edit it sends a rival, which writes the present value under the edit's own stamp:
// the leader takes whichever of the two comes first, and every later write outranks both.

// markerField is the field that a step removes when it must leave a stamp and change nothing.
const markerField = "sync-marker"

func marker(piece state.Record) map[string]string {
	return map[string]string{markerField: piece.Fields[markerField]}
}

// A kept piece stays in the registry. Its columns are those of the row that lists it, if one does.
type kept struct {
	state.Record
	row Row
}

// guard plans a step against each unsettled one that would change a kept piece, and that none of the
// coming steps outranks. Rivals go first, and in the order of their stamps, or they would be outranked.
func (p *Plan) guard(sent unsettled, pieces []kept, coming []Step) {
	byRecord := map[entry.Name][]kept{}
	for _, piece := range pieces {
		if len(sent[piece.Name]) > 0 {
			byRecord[piece.Name] = append(byRecord[piece.Name], piece)
		}
	}
	overtaking := map[entry.Name][]*entry.RecordOp{}
	for _, step := range coming {
		overtaking[step.Op.Name] = append(overtaking[step.Op.Name], step.Op)
	}
	var markers []Step
	for _, name := range slices.SortedFunc(maps.Keys(byRecord), entry.Name.Compare) {
		for _, late := range sent[name] {
			if slices.ContainsFunc(overtaking[name], func(op *entry.RecordOp) bool { return outranks(op, late.op) }) {
				continue
			}
			piece, fields := threatened(late.op, byRecord[name])
			if fields == nil {
				continue
			}
			at, _ := piece.Range.Intersect(late.op.Addresses)
			step := p.step(piece.row.Line, entry.CodeEditRecord, name, at, fields)
			if late.op.Action == entry.CodeEditRecord {
				step.Precaution = true
				p.Steps, p.special[step.Op] = append(p.Steps, step), special{stamp: late.Stamp, rivalOf: []noted{late}}
				continue
			}
			step.Precaution = piece.row.Line == 0
			markers, overtaking[name] = append(markers, step), append(overtaking[name], step.Op)
		}
	}
	p.Steps = append(p.Steps, markers...)
}

// threatened returns a piece of op's record that op would change, and the fields
// of an edit that keeps op out. They are nil if op changes nothing that is kept.
func threatened(op *entry.RecordOp, pieces []kept) (kept, map[string]string) {
	var live []state.Record
	for _, piece := range pieces {
		live = append(live, piece.Record)
	}
	regrows := len(gapsIn(op.Addresses, live)) > 0
	sent := op.Fields.Map()
	for _, piece := range pieces {
		if !piece.Range.Overlaps(op.Addresses) {
			continue
		}
		if op.Action != entry.CodeEditRecord {
			if op.Action == entry.CodeDeleteRecord || regrows || !maps.Equal(piece.Fields, sent) {
				return piece, marker(piece.Record)
			}
			continue
		}
		for _, name := range slices.Sorted(maps.Keys(differences(piece.Fields, sent))) {
			if _, isColumn := piece.row.Fields[name]; isColumn {
				return piece, map[string]string{name: piece.Fields[name]}
			}
		}
	}
	return kept{}, nil
}

// rivalCreation keeps unsettled creations from making a second record where a row lists a piece
// of another. The deletion waits for the rival, so it never takes a record that the newest of them made.
func (p *Plan) rivalCreation(creations []noted) {
	newest := creations[len(creations)-1]
	name, next := newest.op.Name, newest.Stamp
	next.Seq++
	rival := p.addSpecial(0, entry.CodeCreateRecord, name, name.Range, marker(state.Record{}), special{stamp: newest.Stamp, rivalOf: creations})
	p.addSpecial(0, entry.CodeDeleteRecord, name, name.Range, nil, special{stamp: next, needs: []*entry.RecordOp{rival}})
	for i := len(p.Steps) - 2; i < len(p.Steps); i++ {
		p.Steps[i].Precaution = true
	}
}
