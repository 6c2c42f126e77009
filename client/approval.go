package client

import (
	"context"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/approval"
	"meridian.example/cadastre/internal/fields"
	"meridian.example/cadastre/rules"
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
		return fields.HolderApproval(op, func(name string) string { return holder.Fields[name] }) != "", nil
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
