package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/names"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

var (
	errNoHolder    = errors.New("there is no holder")
	errNoOneHolder = errors.New("no one holder holds all")
)

// Holder returns the one holder with this handle or id, and its contacts.
// The name may begin with "holder:", as a numeric handle must in a lookup.
// Sixteen hexadecimal digits are refused: identities are abbreviated so, and anybody may take those as a handle.
func (c *Client) Holder(ctx context.Context, name string) (*state.Holder, error) {
	q, err := state.ParseTyped("holder:" + state.HolderName(name))
	if err != nil {
		return nil, err
	}
	if names.IsShort(q.Handle) { // The refusal leaves out whoever has that handle, or a hurried reader would copy a squatter's identity.
		_, err := names.Directory{}.One(q.Handle, names.Holder)
		return nil, fmt.Errorf("%w. If it is truly a handle, `cadastre lookup holder:%s` shows its holder's identity", err, q.Handle)
	}
	answer, err := c.LookupAll(ctx, q)
	if err != nil {
		return nil, err
	}
	d := names.Directory{Handles: func(string) []entry.HolderID { return names.Answered(answer.Answer) }}
	if _, err := d.One("holder:"+cmp.Or(q.Handle, q.Holder.String()), names.Holder); err != nil && !errors.Is(err, names.ErrNone) {
		return nil, err
	}
	if answer.Holder == nil {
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
	holder, _, err := c.SoleHolder(ctx, answer)
	if err != nil {
		return entry.HolderID{}, err
	}
	if holder == nil {
		return entry.HolderID{}, fmt.Errorf("%w of %s at checkpoint %s; look it up to see who holds what", errNoOneHolder, r, answer.Head.Number)
	}
	return holder.ID, nil
}

// SoleHolder returns who holds all the numbers that an answer is about, or nil, and the
// extent of the holdings that have them. A page names that holder only if it has all those
// holdings, so further pages are read for as long as they may be one holder's. If those are
// of another state, it sets the answer's Span.
func (c *Client) SoleHolder(ctx context.Context, answer *Answer) (holder *state.Holder, extent number.Range, err error) {
	if answer.Holding != nil {
		return answer.Holder, answer.Holding.Range, nil
	}
	if len(answer.Holdings) == 0 || answer.Query.After != "" {
		return nil, extent, nil
	}
	first, rest := answer.Holdings[0], answer.Query.Range
	extent = first.Range
	for page := answer; ; {
		for _, holding := range page.Holdings {
			if holding.Holder != first.Holder || rest.Valid() && rest.First.Less(holding.Range.First) {
				return nil, extent, nil
			}
			rest, _ = rest.Above(holding.Range)
			extent.Last = holding.Range.Last
		}
		if page.Next == nil {
			break
		}
		next := *page.Next
		next.Limit = state.MaxLimit
		page, err = c.lookupFurther(ctx, answer, next)
		if err != nil {
			return nil, extent, err
		}
	}
	if rest.Valid() || answer.Holder != nil {
		return answer.Holder, extent, nil
	}
	named, err := c.lookupFurther(ctx, answer, state.Query{Kind: state.QueryHolder, Holder: first.Holder, Limit: 1})
	if err != nil || named.Holder == nil {
		return nil, extent, err
	}
	named.Holder.Contacts = nil // as in any answer about numbers
	return named.Holder, extent, nil
}

// lookupFurther asks a question whose answer adds to an earlier one.
func (c *Client) lookupFurther(ctx context.Context, earlier *Answer, q state.Query) (*Answer, error) {
	page, err := c.Lookup(ctx, q)
	if err != nil {
		return nil, err
	}
	return page, earlier.restOn(page)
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
