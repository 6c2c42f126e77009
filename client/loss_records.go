package client

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// RoutingHarms says which routes, providers, AS sets and reverse delegations op would end or make invalid.
func (c *Client) RoutingHarms(ctx context.Context, op entry.Op) ([]string, error) {
	if _, ofNumbers := entry.Addresses(op); !ofNumbers {
		return nil, nil
	}
	losses, err := c.Losses(ctx, Bundle{{Change: &entry.Change{Op: op}}})
	return losses[0].Routing, err
}

// before returns the pieces in a range as change i would find them, given those that it has now.
func (o *outlook) before(i int, within number.Range, pieces []state.Record) []state.Record {
	var earlier []*Change
	for j, numbers := range o.numbers[:i] {
		if numbers.Valid() && numbers.Overlaps(within) {
			earlier = append(earlier, o.bundle[j])
		}
	}
	if len(earlier) == 0 {
		return pieces
	}
	return recordsAfter(o.client.Head(), pieces, within, earlier)
}

func (o *outlook) ofTransfer(ctx context.Context, i int, op *entry.Transfer) (loss Loss, _ error) {
	pieces, err := o.client.Records(ctx, op.Range)
	if err != nil {
		return loss, err
	}
	pieces = o.before(i, op.Range, pieces)
	for _, p := range pieces {
		if rules.DropsUnseen(op, o.bundle[i].Stamp, p.Name.Kind, inforce.HasFields(p.Fields), p.Index) {
			loss.Unseen = append(loss.Unseen, p.Name)
		}
	}
	if loss.Routing, err = o.routing(ctx, i, op.Range, pieces); err == nil {
		err = o.addSoldSets(ctx, i, op, &loss)
	}
	slices.SortFunc(loss.Unseen, entry.Name.Compare)
	loss.Unseen, loss.Assignments = slices.Compact(loss.Unseen), countAssignments(pieces)
	return loss, err
}

func (o *outlook) ofRecordOp(ctx context.Context, i int, op *entry.RecordOp) (loss Loss, err error) {
	given := op.Fields.Map()
	// A merge keeps the fields that it does not name, but only one from a routing command, or that Replaces, is meant for a record that has any.
	whole := !op.IsMerge() || o.bundle[i].Keeps || op.Name.Kind != entry.KindHolding || !inforce.HasFields(given) && !o.bundle[i].Replaces
	stays := func(name string) bool { value, named := given[name]; return value != "" || !named && !whole }
	// A signed order is meant to prevail, or its holder could stop it by an edit.
	guardsValues := whole && !signers.Quorum(o.client.Chain().Current(), signers.Of(o.bundle[i].Change))
	isSame := func(has map[string]string) func(string) bool {
		return func(name string) bool { return given[name] == has[name] }
	}
	var pieces []state.Record
	switch {
	case op.IsMerge() && op.Name.Kind == entry.KindAssignment && o.bundle[i].MayReplace(): // it is meant for a record that exists
		return loss, nil
	case op.Action == entry.CodeCreateRecord && (whole || removesFields(op)) || inforce.Delegates(op): // a delegation can hide those of its parts
		pieces, err = o.client.Records(ctx, op.Name.Range)
	case op.Name.Kind == entry.KindHolding:
		var covering *Answer
		if covering, err = o.client.Lookup(ctx, state.Query{Kind: state.QueryNumbers, Range: op.Name.Range, Limit: 1}); err == nil {
			pieces = covering.Records
		}
	default:
		return loss, nil
	}
	if err != nil {
		return loss, err
	}
	pieces = o.before(i, op.Name.Range, pieces)
	for _, p := range pieces {
		if op.Action != entry.CodeCreateRecord || p.Name != op.Name || !p.Range.Overlaps(op.Addresses) {
			continue
		}
		if lost := slices.DeleteFunc(slices.Sorted(maps.Keys(p.Fields)), stays); len(lost) > 0 {
			loss.Overwrite = fmt.Sprintf("%s exists, and would lose its fields %q", op.Name, lost)
		} else if replaced := slices.DeleteFunc(slices.Sorted(maps.Keys(p.Fields)), isSame(p.Fields)); guardsValues && len(replaced) > 0 {
			loss.Overwrite = fmt.Sprintf("%s exists, and would lose its values of %q", op.Name, replaced)
		}
	}
	if op.Name.Kind != entry.KindHolding {
		return loss, nil
	}
	ofSets, err := o.setHarms(ctx, i, op)
	if err == nil {
		loss.Routing, err = o.routing(ctx, i, op.Addresses, pieces)
	}
	loss.Routing = slices.Concat(loss.Routing, ofSets, endedShortNames(op, pieces))
	return loss, err
}

// endedShortNames says which sets op takes out of the aliases that its record has.
func endedShortNames(op *entry.RecordOp, pieces []state.Record) (harms []string) {
	left, isNamed := op.Fields.Map()[routes.FieldAliases]
	for _, p := range pieces {
		if p.Name != op.Name || !isNamed && !op.Replaces() {
			continue
		}
		for set := range strings.FieldsSeq(p.Fields[routes.FieldAliases]) {
			if !slices.Contains(strings.Fields(left), set) {
				harms = append(harms, fmt.Sprintf("it ends the short name %q, by which others may know a set", routes.ShortName(set)))
			}
		}
	}
	return harms
}

// removesFields reports whether a merge has an empty value besides its flag.
func removesFields(merge *entry.RecordOp) bool {
	_, _, written := merge.Fields.Cut()
	return slices.Contains(slices.Collect(maps.Values(written.Map())), "")
}

// routing returns the harms of change i, given the pieces around its numbers.
func (o *outlook) routing(ctx context.Context, i int, numbers number.Range, pieces []state.Record) ([]string, error) {
	op := o.bundle[i].Op
	// A warning too many does no harm, so the holders of a split record are not looked up.
	inForce := func(pieces []state.Record) []routes.Data {
		return inforce.Among(pieces, op.Parties()[0], func(number.Range) bool { return true })
	}
	around := inForce(pieces)
	harms := inforce.Harms(around, op)
	for _, was := range around {
		ended := inforce.EndedWithParts(was, op)
		if len(ended) == 0 {
			continue
		}
		within, err := o.routedRecords(ctx, was.Numbers)
		if err != nil {
			return nil, err
		}
		harms = append(harms, inforce.InvalidParts(ended, inForce(o.before(i, was.Numbers, within)), op)...)
	}
	for _, record := range pieces {
		if write, ok := op.(*entry.RecordOp); ok && write.Name != record.Name || op.Code() == entry.CodeTransfer && op.Parties()[0] == entry.Pool {
			continue
		}
		for _, set := range routes.PagedSets(record.Fields) {
			harm := fmt.Sprintf("it takes a page of members from the set %s, which then ends until it is signed again", set)
			if numbers.Contains(record.Name.Range) && !slices.Contains(harms, harm) {
				harms = append(harms, harm)
			}
		}
	}
	return harms, nil
}

// routedRecords returns the pieces with routing fields that overlap a prefix.
func (o *outlook) routedRecords(ctx context.Context, prefix number.Range) ([]state.Record, error) {
	read, _ := o.routed.LoadOrStore(prefix, sync.OnceValues(func() ([]state.Record, error) {
		pieces, err := o.client.Records(ctx, prefix)
		return slices.DeleteFunc(pieces, func(p state.Record) bool { return !inforce.HasFields(p.Fields) }), err
	}))
	return read.(func() ([]state.Record, error))()
}
