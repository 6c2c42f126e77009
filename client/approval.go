package client

import (
	"context"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/approval"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// needsRegistrar reports whether the leader would want the registrar's signature on op today.
func (c *Client) needsRegistrar(ctx context.Context, op entry.Op) (bool, error) {
	if rules.NeedsApproval(op) {
		return true, nil
	}
	switch op := op.(type) {
	case *entry.SetFields:
		holder, err := c.Holder(ctx, op.Holder.String())
		if err != nil {
			return false, err
		}
		hasReceived := func() (found bool) {
			found, err = c.hasReceived(ctx, op.Holder)
			return found
		}
		what := fields.HolderApproval(op, func(name string) string { return holder.Fields[name] }, hasReceived)
		return what != "", err
	case *entry.RecordOp:
		holder, err := c.Holder(ctx, op.Holder.String())
		if err != nil {
			return false, err
		}
		// A holding's record that reaches past the assignment must be seen to do so.
		around := op.Addresses
		if all := around.Family.All(); around.First != all.First {
			around.First = around.First.Prev()
		}
		if all := around.Family.All(); around.Last != all.Last {
			around.Last = around.Last.Next()
		}
		records, err := c.Records(ctx, around)
		return err == nil && fields.RecordApproval(approval.NewRecords(holder, records), op) != "", err
	}
	return false, nil
}

// hasReceived reports whether a holder has any numbers that it was not imported with.
func (c *Client) hasReceived(ctx context.Context, id entry.HolderID) (bool, error) {
	for q := (&state.Query{Kind: state.QueryHoldings, Holder: id}); q != nil; {
		answer, err := c.Lookup(ctx, *q)
		if err != nil || slices.ContainsFunc(answer.Holdings, func(h state.Holding) bool { return !h.Imported }) {
			return err == nil, err
		}
		q = answer.Next
	}
	return false, nil
}
