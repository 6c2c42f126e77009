package precheck

import (
	"context"
	"fmt"
	"slices"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// ContactKept fails if adding next would take something from a present contact.
func ContactKept(ctx context.Context, c *client.Client, id entry.HolderID, next entry.Contact) error {
	holder, err := c.Holder(ctx, id.String())
	if err != nil {
		return err
	}
	for _, was := range holder.Contacts {
		losesDetails := !was.Details.Hash.IsZero() && next.Details.IsZero()
		if was.Key == next.Key && (was.Roles&^next.Roles != 0 || losesDetails) {
			return fmt.Errorf("%s is a contact already (%s), and would lose roles or details: use \"contact grant\" or \"contact details\", or add --replace", was.Key, was.Roles)
		}
	}
	return nil
}

// UsableManagers fails if, without a key, the holder would depend on one that cannot sign.
func UsableManagers(holder *state.Holder, leaving sig.PublicKey) error {
	var unusable error
	able := 0
	for _, contact := range holder.Contacts {
		if contact.Key == leaving || contact.Roles&entry.RoleManage == 0 {
			continue
		}
		if err := contact.Key.CheckUsable(); err != nil {
			unusable = err
		} else {
			able++
		}
	}
	if unusable != nil && able < holder.ManageThreshold {
		return fmt.Errorf("too few contacts could manage the holder afterwards, so add one first: %w", unusable)
	}
	return nil
}

// FirstKeys refuses to bind a key to a holder that has others, or has lost this one. A holder
// that is still as that binding left it passes, since binding it again undoes nothing.
func FirstKeys(ctx context.Context, c *client.Client, op *entry.BindKeys) error {
	replaced := map[entry.HolderID]bool{}
	for _, binding := range op.Bindings {
		if binding.Replaces() {
			replaced[binding.Holder] = true
		}
		if replaced[binding.Holder] {
			continue
		}
		holder, err := c.Holder(ctx, binding.Holder.String())
		if err != nil {
			return err
		}
		differs := func(c state.Contact) bool {
			return c.Key != binding.Key || c.Roles != entry.AllRoles || !c.Details.Hash.IsZero()
		}
		if slices.ContainsFunc(holder.Contacts, differs) {
			return fmt.Errorf("%s already has %d key(s), so this would not be its first: leave it out, or have the trustees sign \"contact add\" or \"contact replace\"",
				output.Printable(holder.Handle), len(holder.Contacts))
		}
		if len(holder.Contacts) > 0 {
			continue
		}
		had, err := hasHad(ctx, c, binding)
		if err != nil {
			// It is not wrapped, since lookups work, and the caller must not take the registry for unreachable.
			return fmt.Errorf("learning whether %s has had this key before: %s", output.Printable(holder.Handle), err.Error())
		}
		if had {
			return fmt.Errorf("%s has had this key, and it was removed: leave it out, bind a new key, or have the trustees sign \"contact add\"", output.Printable(holder.Handle))
		}
	}
	return nil
}

// hasHad reports whether the key is proven to have been removed from the holder.
func hasHad(ctx context.Context, c *client.Client, binding entry.Binding) (bool, error) {
	answer, err := c.LookupAll(ctx, state.Query{Kind: state.QueryRemoved, Holder: binding.Holder})
	return err == nil && slices.Contains(answer.Removed, binding.Key), err
}
