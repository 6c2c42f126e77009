package client

import (
	"context"
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/routes"
	"meridian.example/cadastre/internal/routes/inforce"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// RoutingHarms says which routes, providers, AS sets and reverse delegations op would end or make invalid.
func (c *Client) RoutingHarms(ctx context.Context, op entry.Op) ([]string, error) {
	var records []state.Record
	var err error
	switch op := op.(type) {
	case *entry.Transfer:
		if op.From == entry.Pool {
			return nil, nil
		}
		if records, err = c.Records(ctx, op.Range); err != nil {
			return nil, err
		}
	case *entry.RecordOp:
		if op.Name.Kind != entry.KindHolding {
			return nil, nil
		}
		if inforce.Delegates(op) { // which can hide the delegations of its parts
			if records, err = c.Records(ctx, op.Name.Range); err != nil {
				return nil, err
			}
			break
		}
		answer, err := c.Lookup(ctx, state.Query{Kind: state.QueryNumbers, Range: op.Name.Range, Limit: 1})
		if err != nil {
			return nil, err
		}
		records = answer.Records
	default:
		return nil, nil
	}
	// A warning too many does no harm, so the holders of a split record are not looked up.
	harms := inforce.Harms(inforce.Among(records, op.Parties()[0], func(number.Range) bool { return true }), op)
	numbers, _ := entry.Addresses(op)
	for _, record := range records {
		if write, ok := op.(*entry.RecordOp); ok && write.Name != record.Name {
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
