package member

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
)

func enrolCommand() *cobra.Command {
	var op entry.Enrol
	var contacts []string
	var details string
	cmd := &cobra.Command{
		Use:   "enrol HANDLE [NAME=VALUE]...",
		Short: "Become a holder",
		Long: `Become a holder, with a handle and public fields.

Without --contact, the first --key becomes the one contact, with every role.
The registrar must sign too, so write the change with --out and send it to them.`,
		Example: `  cadastre enrol EXAMPLE-NET name="Example Networks" country=ZA --key me.key --out enrol.change`,
		Args:    cobra.MinimumNArgs(1),
	}
	cmd.Flags().StringArrayVar(&contacts, "contact", nil, "a contact, as `KEY[:ROLES]`; roles default to edit,transfer,manage (repeatable)")
	cmd.Flags().StringVar(&details, "details", "", "`file` of the first contact's personal data, which stays private")
	cmd.Flags().Uint8Var(&op.Setup.TransferThreshold, "transfer-threshold", 1, "how many contacts must sign a transfer")
	cmd.Flags().Uint8Var(&op.Setup.ManageThreshold, "manage-threshold", 1, "how many contacts must sign a change of contacts")
	cmd.Flags().BoolVar(&op.LastResort, "last-resort", true, "let the trustees act for this holder; with =false, lost keys are lost for good")
	publish := publishFlag(cmd)
	return changeCommand(cmd, func(d *drafting) entry.Op {
		op.Fields = d.fields(fields.Self, append(slices.Clone(d.args[1:]), entry.FieldHandle+"="+d.args[0]), *publish)
		for _, text := range contacts {
			key, roles, limited := strings.Cut(text, ":")
			contact := entry.Contact{Key: d.publicKey(key), Roles: entry.AllRoles}
			if limited {
				contact.Roles = d.Roles(roles)
			}
			op.Setup.Contacts = append(op.Setup.Contacts, contact)
		}
		if len(contacts) == 0 {
			if len(d.keys) == 0 {
				d.Fail(errors.New("a holder needs a contact: give --key or --contact"))
				return nil
			}
			first := d.keys[0].Public()
			d.given(first[:])
			op.Setup.Contacts = []entry.Contact{{Key: first, Roles: entry.AllRoles}}
		}
		if err := op.Setup.CheckStaffed(); err != nil {
			d.Fail(fmt.Errorf("the holder could never meet its threshold: %w; add --contact, or lower it", err))
		}
		op.Setup.Contacts[0].Details = d.document(details)
		return &op
	})
}
