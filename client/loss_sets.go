package client

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// setsBefore returns the AS sets of some numbers as change i would find them, by name. Before version 7 of
// the rules it returns none, since the records have them. The client must have had an answer, which tells the version.
func (o *outlook) setsBefore(ctx context.Context, i int, numbers number.Range) (map[string]state.SetHead, error) {
	sets := map[string]state.SetHead{}
	if numbers.Family != number.ASN || !o.client.Head().HasSets() {
		return sets, nil
	}
	answer, err := o.client.LookupAll(ctx, state.Query{Kind: state.QuerySets, Range: numbers, Limit: state.MaxLimit})
	if err != nil {
		return nil, err
	}
	for _, head := range answer.Sets {
		sets[head.Name] = head
	}
	for j, earlier := range o.bundle[:i] {
		if !o.numbers[j].Valid() || !o.numbers[j].Overlaps(numbers) {
			continue
		}
		switch decoded, isSetChange := setChange(earlier.Change); {
		case earlier.Op.Code() == entry.CodeTransfer:
			maps.DeleteFunc(sets, func(_ string, head state.SetHead) bool { return o.numbers[j].Contains(head.Numbers) })
		case decoded.Action == rules.SetEnd:
			delete(sets, decoded.Name)
		case isSetChange && decoded.Action != rules.SetPage:
			sets[decoded.Name] = state.SetHead{Name: decoded.Name, Numbers: o.numbers[j], Origin: state.Origin{Index: unlogged + uint64(j)}}
		}
	}
	maps.DeleteFunc(sets, func(_ string, head state.SetHead) bool { return !head.IsWellNamed() })
	return sets, nil
}

// addSoldSets adds the sets that a transfer ends.
func (o *outlook) addSoldSets(ctx context.Context, i int, op *entry.Transfer, loss *Loss) error {
	sets, err := o.setsBefore(ctx, i, op.Range)
	for _, name := range slices.Sorted(maps.Keys(sets)) {
		loss.Routing = append(loss.Routing, "it ends the set "+name)
		if rules.DropsUnseen(op, o.bundle[i].Stamp, entry.KindHolding, true, sets[name].Index) {
			loss.Unseen = append(loss.Unseen, inforce.Name(sets[name].Numbers))
		}
	}
	return err
}

// setHarms says what a change to a holding's record does to the sets of its numbers, or may wrongly be thought to do.
func (o *outlook) setHarms(ctx context.Context, i int, op *entry.RecordOp) (harms []string, _ error) {
	decoded, _ := setChange(o.bundle[i].Change)
	removes := decoded.Action == rules.SetEnd || decoded.Action == rules.SetRemove
	wipes := (op.Replaces() || o.bundle[i].Replaces) && op.Name.Range.First == op.Name.Range.Last
	if !removes && !wipes {
		return nil, nil
	}
	sets, err := o.setsBefore(ctx, i, op.Name.Range)
	switch _, exists := sets[decoded.Name]; {
	case removes && !exists:
		return []string{fmt.Sprintf("%s has no set %q", op.Name.Range, decoded.Name)}, err
	case decoded.Action == rules.SetEnd:
		return []string{"it ends the set " + decoded.Name}, err
	case removes:
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(sets)) {
		if rules.MayDropSets(op) {
			harms = append(harms, fmt.Sprintf("it ends the set %s if it is an order, and otherwise leaves it", name))
		} else {
			harms = append(harms, fmt.Sprintf("it leaves the set %s; to end that, run: cadastre route as-set replace %[1]s none", name))
		}
	}
	return harms, err
}
