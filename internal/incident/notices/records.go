package notices

import (
	"errors"
	"slices"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/verdict"
)

// formOf returns the plainest form in which a leader would take the drafts of a record change.
func (p *pass) formOf(change *entry.Change, op *entry.RecordOp, v *verdict.Verdict) (_ notice.Form, fits bool) {
	// A whole draft also writes where later changes stood, so those must be repeated there.
	followsWhole := v.Partly() && len(p.wholes[op.Name]) > 0
	for _, form := range []notice.Form{{Whole: followsWhole}, {Whole: v.Partly()}, {Whole: v.Partly(), Merged: givesValues(op)}} {
		if form.Whole && p.held.wholes[op.Name] {
			break
		}
		drafts := form.Redraft(p.Verified, change, v)
		isUnfit := func(draft *entry.Change) bool {
			// Where the original stood, only the draft's new stamp is fresh.
			return wasSoldAfter(p.state, v.Index, draft.Op) || p.refusesForm(draft) || form.Whole && try(p.at, draft, draft.Stamp.Seen, drafts) == nil
		}
		if len(drafts) > 0 && !slices.ContainsFunc(drafts, isUnfit) {
			return form, true
		}
	}
	return notice.Form{}, false
}

// noteWipe is given each record change that is offered. A leader refuses to wipe routing that the
// draft has not seen, so the drafts that one undoes are left out.
func (p *pass) noteWipe(op *entry.RecordOp, v *verdict.Verdict) {
	if op.Name.Kind != entry.KindHolding {
		return
	}
	if p.written[op.Name] && wipes(op) && op.Addresses == op.Name.Range && !v.Partly() {
		p.wiped[op.Name] = v.Index
	}
	p.written[op.Name] = true
}

// wipes reports whether op also removes the fields that it does not name.
func wipes(op *entry.RecordOp) bool { return op.Action != entry.CodeEditRecord && !op.IsMerge() }

// refusesForm reports whether a leader would refuse a record's draft for want of the record, or for naming a part of it.
// Any other refusal is for the signers to deal with.
func (p *pass) refusesForm(draft *entry.Change) bool {
	op := draft.Op.(*entry.RecordOp)
	keys := ContactsOf(p.at, []entry.HolderID{op.Holder, entry.Pool})
	act := &rules.Act{Index: draft.Stamp.Seen, ID: draft.ID(), Context: draft.Context, Stamp: draft.Stamp, Op: op, Signers: keys}
	refusal, isRefused := errors.AsType[*rules.Refusal](rules.Admit(p.at, act, time.Time{}))
	if !isRefused {
		return false
	}
	isPart := op.Addresses != op.Name.Range
	return refusal.Code == rules.NoRecord.String() || isPart && (refusal.Code == rules.RefusedOverlap || refusal.Code == rules.RefusedValue)
}

// givesValues reports whether op does more than take something away.
func givesValues(op *entry.RecordOp) bool {
	if change, isSet := rules.SetChangeOf(rules.SetsVersion, op); isSet {
		return change.Action != rules.SetRemove && change.Action != rules.SetEnd
	}
	for _, value := range op.Fields.All() {
		if value != "" {
			return true
		}
	}
	return op.Action == entry.CodeCreateRecord
}

// A logged change is known by its index and its stamp.
type logged struct {
	index uint64
	stamp entry.Stamp
}

// withdrawOvertaken takes back a record's whole drafts if it has a later write that they do not repeat.
// The original's stamp guards only the numbers at which it fell. It returns those records.
func withdrawOvertaken(s *state.State, drafted map[uint64]offer, wholes map[entry.Name][]logged) (names []entry.Name) {
	for name, repeated := range wholes {
		isOthers := func(stamp entry.Stamp) bool {
			return repeated[0].stamp.Less(stamp) && !slices.ContainsFunc(repeated, func(l logged) bool { return l.stamp == stamp })
		}
		overtaken := false
		for p := range s.Record(name).Pieces(name) {
			cell := p.Cell.Open()
			overtaken = overtaken || cell.Last.Index > repeated[len(repeated)-1].index || isOthers(cell.Floor)
			for row := range cell.Fields.Rows() {
				overtaken = overtaken || isOthers(row.Stamp)
			}
		}
		if overtaken {
			names = append(names, name)
			for _, l := range repeated {
				delete(drafted, l.index)
			}
		}
	}
	return names
}
