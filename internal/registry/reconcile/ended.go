package reconcile

import (
	"maps"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/number"
)

// A transfer, an edit and a deletion can each end several routes. Whichever it is, each
// route has a lostLayer tie of its own, and stays for just as long as that tie is stuck.

// routesEndedBy returns the ties of the routes, domains and short names that a transfer ends, which it does in the whole
// of their prefixes. They are read from before the plan, since an earlier transfer that cuts one too may have to wait.
func (t *trial) routesEndedBy(op *entry.Transfer) (ties []tie) {
	for name, rec := range t.before.Records(op.Range) {
		if name.Kind != entry.KindHolding {
			continue
		}
		cell, _ := wholeOf(name, rec)
		if name.Range.Family == number.ASN {
			ties = append(ties, shortNameTies(lostLayer, cell.Fields.Get(routes.FieldAliases), "")...)
			continue
		}
		for f := range cell.Fields.Rows() {
			if field := string(f.Name); len(f.Value) > 0 && routes.IsField(field) && !routes.IsPageField(field) {
				ties = append(ties, tie{lostLayer, name.Range, field})
			}
		}
	}
	return ties
}

// shortNameTies has a tie for each set in one list of aliases that another lacks. A short name's successor may lie at any AS number.
func shortNameTies(l layer, aliases, except string) (ties []tie) {
	for full := range strings.FieldsSeq(aliases) {
		if !slices.Contains(strings.Fields(except), full) {
			ties = append(ties, tie{l, number.ASN.All(), routes.ShortName(full)})
		}
	}
	return ties
}

// recordBefore returns the fields of the record that op is about to edit or delete from, if that is whole.
func (t *trial) recordBefore(op entry.Op) entry.Fields {
	if op, ok := op.(*entry.RecordOp); ok && op.Action != entry.CodeCreateRecord {
		if cell, whole := t.wholeRecord(op.Name); whole {
			return append(entry.Fields{}, entry.NewFields(admissible(cell.Fields.Map(), nil))...)
		}
	}
	return nil
}

// creates reports whether a step makes a new object. A row is made by an edit if its routes were written first.
func (s Step) creates() bool {
	has := func(l layer) bool { return slices.ContainsFunc(s.ties, func(t tie) bool { return t.layer == l }) }
	return s.Op.Code() == entry.CodeCreateRecord ||
		s.Op.Code() == entry.CodeEditRecord && has(rowLayer) && !has(lostLayer) && routes.IsRoutingRecord(entry.KindHolding, maps.Keys(s.was.Map()))
}

// endedRoutes divides the routes that a step takes from its record into those whose successors are stuck, and the rest.
func (s Step) endedRoutes(isStuck func(tie) bool) (staying, withdrawn map[string]string) {
	was := s.was.Map()
	staying, withdrawn = map[string]string{}, map[string]string{}
	for _, t := range s.ties {
		switch {
		case t.layer != lostLayer || was[t.field] == "":
		case isStuck(t):
			staying[t.field] = was[t.field]
		default:
			withdrawn[t.field] = ""
		}
	}
	return staying, withdrawn
}

// rewrite returns another change to all of the step's record.
func (s Step) rewrite(action entry.Code, fields map[string]string) entry.Op {
	op := s.Op.(*entry.RecordOp)
	return &entry.RecordOp{Action: action, Holder: op.Holder, Name: op.Name, Addresses: op.Name.Range, Fields: entry.NewFields(fields)}
}

// withdrawal returns the part of a waiting step that need not wait: the end of the routes that no stuck change replaces.
func (p *Plan) withdrawal(s Step, isStuck func(tie) bool) (Step, bool) {
	_, withdrawn := s.endedRoutes(isStuck)
	if len(withdrawn) == 0 {
		return Step{}, false
	}
	op := s.rewrite(entry.CodeEditRecord, withdrawn)
	if len(withdrawn) == len(s.was.Map()) {
		op = s.rewrite(entry.CodeDeleteRecord, nil)
	}
	ties := slices.DeleteFunc(slices.Clone(s.ties), func(t tie) bool { return t.layer != lostLayer || isStuck(t) })
	return Step{Change: p.drafter.Draft(op)[0], Signers: 1, ties: ties, was: s.was}, true
}

// undo returns what writes again all that a saved step ended in vain, and what writes only
// the routes, for when another row has taken the record's place. Either may be nil.
func (s Step) undo(isStuck func(tie) bool) (whole, onlyRoutes entry.Op) {
	if s.was == nil {
		return nil, nil
	}
	staying, withdrawn := s.endedRoutes(isStuck)
	ended, action := s.was.Map(), entry.CodeCreateRecord
	for field := range withdrawn {
		delete(ended, field)
	}
	if s.Op.Code() == entry.CodeEditRecord {
		action = entry.CodeEditRecord
		endsARow := slices.ContainsFunc(s.ties, func(t tie) bool { return t.layer == rowLayer })
		maps.DeleteFunc(ended, func(field, _ string) bool { return staying[field] == "" && (routes.IsField(field) || !endsARow) })
	}
	if len(staying) > 0 {
		onlyRoutes = s.rewrite(action, staying)
	}
	if len(ended) > 0 || action == entry.CodeCreateRecord {
		whole = s.rewrite(action, ended)
	}
	return whole, onlyRoutes
}
