package member

import (
	"fmt"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/registry/drafter"
)

func contactGroup() *cobra.Command {
	return command.Group("contact", "Manage the keys that act for a holder",
		contactAddCommand(), contactRemoveCommand(), contactReplaceCommand(),
		contactRoleCommand("grant", "Give a contact one role"), contactRoleCommand("revoke", "Take one role from a contact"),
		contactDetailsCommand(), contactEraseCommand())
}

func contactAddCommand() *cobra.Command {
	var roles, details, limit string
	var replace bool
	cmd := &cobra.Command{Use: "add HOLDER KEY", Short: "Add a contact", Args: cobra.ExactArgs(2)}
	cmd.Flags().StringVar(&roles, "roles", "edit", "any of edit,transfer,manage")
	cmd.Flags().StringVar(&details, "details", "", "`file` of personal data, which stays private")
	cmd.Flags().StringVar(&limit, "range", "", "let the key edit only the records and routes inside these `numbers`")
	// --replace is off because a repeated add would silently take roles and details away.
	cmd.Flags().BoolVar(&replace, "replace", false, "if the key is a contact already, it loses any roles, range and details not given here; with --range its details stay")
	return changeCommand(cmd, func(d *drafting) entry.Op {
		contact := entry.Contact{Key: d.publicKey(d.args[1]), Roles: d.Roles(roles), Details: d.document(details)}
		if !cmd.Flags().Changed("range") { // an empty one counts, as from a script's unset variable
			return d.AddContact(d.args[0], contact, nil, replace)
		}
		return d.AddContact(d.args[0], contact, &limit, replace)
	})
}

func contactRemoveCommand() *cobra.Command {
	return changeCommand(&cobra.Command{
		Use: "remove HOLDER KEY", Short: "Remove a contact", Args: cobra.ExactArgs(2),
	}, func(d *drafting) entry.Op {
		holder, contact := d.contact(d.args[0], d.args[1])
		if details := contact.Details; !details.Hash.IsZero() {
			// Removing a stolen key must not wait for this, so it is no refusal.
			fmt.Fprintln(d.stderr, "Notice: this contact's personal data stays on file. To erase it:", drafter.CommandToErase(holder, details))
		}
		return &entry.RemoveContact{Holder: holder, Key: contact.Key}
	})
}

func contactReplaceCommand() *cobra.Command {
	return changeCommand(&cobra.Command{
		Use:   "replace HOLDER KEY...",
		Short: "Replace all of a holder's contacts, by the trustees' order",
		Long: "Remove every contact that the holder has when the order is saved, and give these keys every role. " +
			"A quorum of trustees signs. The holder's thresholds stay as they are.",
		Args: cobra.MinimumNArgs(2),
	}, func(d *drafting) entry.Op {
		holder := d.Holder(d.args[0])
		op := &entry.BindKeys{Bindings: []entry.Binding{{Holder: holder}}}
		for _, key := range d.args[1:] {
			op.Bindings = append(op.Bindings, entry.Binding{Holder: holder, Key: d.publicKey(key)})
		}
		return op
	})
}

func contactRoleCommand(verb, short string) *cobra.Command {
	return changeCommand(&cobra.Command{
		Use: verb + " HOLDER KEY edit|transfer|manage", Short: short, Args: cobra.ExactArgs(3),
	}, func(d *drafting) entry.Op {
		return d.SetRole(d.args[0], d.publicKey(d.args[1]), d.args[2], verb == "grant")
	})
}

func contactDetailsCommand() *cobra.Command {
	return changeCommand(&cobra.Command{
		Use: "details HOLDER KEY [FILE]", Short: "Set a contact's private details, or with no file clear them", Args: cobra.RangeArgs(2, 3),
	}, func(d *drafting) entry.Op {
		holder, contact := d.contact(d.args[0], d.args[1])
		op := &entry.SetDetails{Holder: holder, Key: contact.Key}
		if len(d.args) == 3 {
			op.Details = d.document(d.args[2])
		}
		return op
	})
}

func contactEraseCommand() *cobra.Command {
	return changeCommand(&cobra.Command{
		Use:   "erase HOLDER KEY",
		Short: "Erase a contact's present personal data",
		Long:  "Erase a contact's present personal data from the replicas. For earlier versions, or a contact already removed, use \"document erase\".",
		Args:  cobra.ExactArgs(2),
	}, func(d *drafting) entry.Op {
		holder, contact := d.contact(d.args[0], d.args[1])
		if contact.Details.Hash.IsZero() {
			d.Fail(fmt.Errorf("contact %s has no personal data on file", contact.Key))
		}
		d.readsDetails = true
		op := &entry.Erase{Holder: holder, Index: contact.Details.Index, Document: contact.Details.Hash}
		d.givenDetails(op)
		return op
	})
}
