package client

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

var errNoHolder = errors.New("there is no holder")

// Holder returns the one holder with this handle or id, and its contacts.
// The name may begin with "holder:", as a numeric handle must in a lookup.
func (c *Client) Holder(ctx context.Context, name string) (*state.Holder, error) {
	q, err := state.ParseQuery("holder:" + strings.TrimPrefix(name, "holder:"))
	if err != nil {
		return nil, err
	}
	answer, err := c.LookupAll(ctx, q)
	switch {
	case err != nil:
		return nil, err
	case len(answer.Ambiguous) > 0:
		return nil, fmt.Errorf("several holders have the handle %q; name one by its id: %v", name, answer.Ambiguous)
	case answer.Holder == nil:
		return nil, fmt.Errorf("%w %q at checkpoint %s", errNoHolder, name, answer.Head.Number)
	}
	return answer.Holder, nil
}

// HolderOf returns who holds every number of r.
func (c *Client) HolderOf(ctx context.Context, r number.Range) (entry.HolderID, error) {
	answer, err := c.Lookup(ctx, state.Query{Kind: state.QueryNumbers, Range: r, Limit: state.MaxLimit})
	if err != nil {
		return entry.HolderID{}, err
	}
	if answer.Holder == nil {
		return entry.HolderID{}, fmt.Errorf("no one holder holds all of %s at checkpoint %s; look it up to see who holds what", r, answer.Head.Number)
	}
	return answer.Holder.ID, nil
}

// Held returns all the numbers that a holder holds, as the fewest sorted ranges.
func (c *Client) Held(ctx context.Context, holder entry.HolderID) ([]number.Range, error) {
	answer, err := c.LookupAll(ctx, state.Query{Kind: state.QueryHoldings, Holder: holder, Limit: state.MaxLimit})
	if err != nil {
		return nil, err
	}
	var held []number.Range
	for _, holding := range answer.Holdings {
		held = append(held, holding.Range)
	}
	return number.Union(held...), nil
}
