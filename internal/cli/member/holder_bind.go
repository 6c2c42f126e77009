package member

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/state"
)

func holderBindCommand() *cobra.Command {
	return changeCommand(&cobra.Command{
		Use:   "bind HOLDER=KEY...",
		Short: "Give imported holders their first keys, by the trustees' order",
		Long:  "Give imported holders their first keys, with every role. A quorum of trustees signs. One order takes about 900 holders.",
		Args:  cobra.MinimumNArgs(1),
	}, func(d *drafting) entry.Op {
		var op entry.BindKeys
		listed := map[entry.HolderID]bool{}
		for _, pair := range bindPairs(d.args) {
			name, key, ok := strings.Cut(pair, "=")
			if !ok {
				d.fail(fmt.Errorf("%q is not HOLDER=KEY: give one such pair for each holder, with no blanks around = and no headings", pair))
			}
			binding := entry.Binding{Key: d.publicKey(key), Holder: d.holder(name)}
			if listed[binding.Holder] {
				d.fail(fmt.Errorf("%s is listed twice, and each key would get every role: keep one pair", name))
			}
			if d.err == nil && binding.Replaces() {
				d.fail(binding.Key.CheckUsable())
			}
			listed[binding.Holder] = true
			op.Bindings = append(op.Bindings, binding)
		}
		if d.err == nil {
			d.fail(checkFirstKeys(d.ctx, d.client, &op))
		}
		return &op
	})
}

// bindPairs undoes what $(cat LIST) leaves of a file saved on Windows, and takes
// a quoted list as its lines.
func bindPairs(args []string) (pairs []string) {
	isBreak := func(r rune) bool { return r == '\r' || r == '\n' || r == '\ufeff' }
	for _, line := range strings.FieldsFunc(strings.Join(args, "\n"), isBreak) {
		if pair := strings.TrimSpace(line); pair != "" {
			pairs = append(pairs, pair)
		}
	}
	return pairs
}

// checkFirstKeys refuses to bind a key to a holder that has others, or has lost this one. A holder
// that is still as that binding left it passes, since binding it again undoes nothing.
func checkFirstKeys(ctx context.Context, c *client.Client, op *entry.BindKeys) error {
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

// hasHad reports whether a holder's history shows the key as its contact. No lookup shows a removed one.
func hasHad(ctx context.Context, c *client.Client, binding entry.Binding) (bool, error) {
	// Pages start small, since most such holders have only their imports, which are long entries.
	for before, limit := uint64(history.Newest), 1; before > 0; limit = min(4*limit, history.MaxLimit) {
		h, err := c.History(ctx, history.Subject{Holder: binding.Holder}, before, limit)
		if err != nil {
			return false, err
		}
		for _, item := range h.Items {
			if item.Change == nil { // imports come before every change
				return false, nil
			}
			if item.Verdict == nil && namesContact(item.Change.Op, binding) {
				return true, nil
			}
		}
		before = h.Next
	}
	return false, nil
}

// namesContact reports whether op, from the history of a binding's holder, adds or removes its key.
func namesContact(op entry.Op, binding entry.Binding) bool {
	switch op := op.(type) {
	case *entry.BindKeys:
		return slices.Contains(op.Bindings, binding)
	case *entry.AddContact:
		return op.Contact.Key == binding.Key
	case *entry.RemoveContact:
		return op.Key == binding.Key
	}
	return false
}
