package assign

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/state"
)

// An unsettled step may also change what the file only keeps: an unlisted assignment, or a field with
// an empty cell. Writing that again would undo whatever is saved in the meantime, and would sign a
// value that may be forged. So the plan sends a marker, which is an edit that changes nothing.
// It outranks an earlier deletion or creation. After it the leader also refuses, as a conflict,
// every edit that was drafted at an earlier head.

// marker returns the removal of a field that the piece lacks.
func marker(piece state.Record) map[string]string {
	return map[string]string{fields.FreeMarker(piece.Fields): ""}
}

// A kept piece stays in the registry. Its columns are those of the row that lists it, if one does.
type kept struct {
	state.Record
	row Row
}

// guard plans a marker against each unsettled step that would change a kept piece, and that none of the coming
// steps outranks. Markers go last, since they would keep out the plan's own steps too.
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
	var again []Step
	for _, name := range slices.SortedFunc(maps.Keys(byRecord), entry.Name.Compare) {
		for _, late := range sent[name] {
			if slices.ContainsFunc(overtaking[name], func(op *entry.RecordOp) bool { return outranks(op, late.op) }) {
				continue
			}
			piece, ok := threatened(late, byRecord[name])
			if !ok {
				continue
			}
			step := p.markerStep(piece)
			p.Steps, overtaking[name] = append(p.Steps, step), append(overtaking[name], step.Op)
			// The head may still be that of the late edit. The first marker then moves it on for a second.
			if late.op.Action == entry.CodeEditRecord && late.Stamp.Seen >= p.head.Tree.Size {
				again = append(again, p.markerStep(piece, step.Op))
			}
		}
	}
	p.Steps = append(p.Steps, again...)
}

// markerStep covers the whole piece, since only such a marker passes the limits on a record's size.
func (p *Plan) markerStep(piece kept, needs ...*entry.RecordOp) Step {
	step := p.step(piece.row.Line, entry.CodeEditRecord, piece.Name, piece.Range, marker(piece.Record))
	step.Precaution, p.special[step.Op] = true, special{isMarker: true, isListed: piece.row.Line > 0, needs: needs}
	return step
}

// markerTries is how often a marker is drafted, if others keep writing its record.
const markerTries = 3

// isOvertakenMarker reports whether a marker was turned down, and its record has been written since it was drafted.
// The leader lets no key write over what another wrote unseen. But a marker overwrites nothing, and may still
// have other steps to keep out, so it is drafted again. The read here moves the client's head past that write.
func (p *Plan) isOvertakenMarker(ctx context.Context, c *client.Client, op *entry.RecordOp, stamp entry.Stamp, outcome error) bool {
	if !p.special[op].isMarker || !isTurnedDown(outcome) {
		return false
	}
	pieces, err := c.Assignments(ctx, op.Addresses)
	written := false
	for _, piece := range pieces {
		if piece.Name != op.Name {
			continue
		}
		if len(differences(piece.Fields, op.Fields.Map())) > 0 {
			return false // the marker's own field has been given a value
		}
		written = written || piece.Index >= stamp.Seen
	}
	return err == nil && written
}

// threatened returns a kept piece that a late step would change. An edit that its run is still waiting
// for counts only against the row's columns, so that files for other rows or columns can be synced side by side.
func threatened(late noted, pieces []kept) (kept, bool) {
	op := late.op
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
			if op.Action == entry.CodeDeleteRecord || regrows || !maps.Equal(piece.Fields, differences(nil, sent)) {
				return piece, true
			}
			continue
		}
		for name := range differences(piece.Fields, sent) {
			if _, isColumn := piece.row.Fields[name]; isColumn || !late.awaited {
				return piece, true
			}
		}
	}
	return kept{}, false
}

// rivalCreations keeps unsettled creations from making a second record where a row lists a piece of another.
// Each gets a rival under its own stamp, of which the leader takes whichever comes first. The rivals go
// one at a time and the deletion waits for the last, so it never takes a record that one of the creations made.
func (p *Plan) rivalCreations(creations []noted) {
	first, name := len(p.Steps), creations[0].op.Name
	var before []*entry.RecordOp
	var stamp entry.Stamp
	for len(creations) > 0 {
		stamp = creations[0].Stamp
		equal := 1
		for equal < len(creations) && creations[equal].Stamp == stamp {
			equal++
		}
		rival := p.addSpecial(0, entry.CodeCreateRecord, name, name.Range, marker(state.Record{}), special{stamp: stamp, rivalOf: creations[:equal], needs: before})
		before, creations = []*entry.RecordOp{rival}, creations[equal:]
	}
	stamp.Seq++
	p.addSpecial(0, entry.CodeDeleteRecord, name, name.Range, nil, special{stamp: stamp, needs: before})
	for i := first; i < len(p.Steps); i++ {
		p.Steps[i].Precaution = true
	}
}

// leavesUnguarded reports whether the late step may still land, although the leader turned its precaution down.
func (p *Plan) leavesUnguarded(ctx context.Context, c *client.Client, op *entry.RecordOp, sent *entry.Change) bool {
	how := p.special[op]
	if how.isListed {
		return true // if the piece is gone, the registry no longer matches the file
	}
	if !how.isMarker && !slices.ContainsFunc(how.rivalOf, func(late noted) bool { return !haveSameSigners(sent, late.Change) }) {
		return false
	}
	// A marker is needless once its piece is gone, and a rival once the record is there.
	live, err := isLive(ctx, c, op)
	return err != nil || live == how.isMarker
}

// checkAbsent fails if a rival's record exists. Once the rival before it is turned down, that tells whether a late creation was saved.
func checkAbsent(ctx context.Context, c *client.Client, rival *entry.RecordOp) error {
	live, err := isLive(ctx, c, rival)
	if err != nil {
		return notSent(fmt.Sprintf("the record could not be read again: %v", err))
	}
	if live {
		return &client.RefusedError{Reason: "it was not sent, since an earlier run's change has created the record"}
	}
	return nil
}

// isLive reports whether op's record exists at any of op's numbers.
func isLive(ctx context.Context, c *client.Client, op *entry.RecordOp) (bool, error) {
	pieces, err := c.Assignments(ctx, op.Addresses)
	return slices.ContainsFunc(pieces, func(piece state.Record) bool { return piece.Name == op.Name }), err
}
