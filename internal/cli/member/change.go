package member

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/outfile"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/registry/precheck"
	"meridian.example/cadastre/internal/registry/sending"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

func changeGroup() *cobra.Command {
	return command.Group("change", "Show, sign, submit, withdraw or bundle changes drafted with --out, or repeat an undone one",
		changeShowCommand(), changeSignCommand(), changeSubmitCommand(), changeWithdrawCommand(), changeBundleCommand(), changeAgainCommand())
}

func changeShowCommand() *cobra.Command {
	var flags flagset.Client
	var extract string
	cmd := &cobra.Command{
		Use:   "show FILE [COPY]...",
		Short: "Say what a change does, and who has signed it",
		Long:  "Say what a change does, and who has signed it. With a trust file, the registry is asked who the parties and signers are.",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			d, err := readDraft(args...)
			if err != nil {
				return err
			}
			reviews := reviewToSign(cmd, nil, d.Bundle)
			if flags.Trust != "" {
				c, err := flags.Open(cmd)
				if err != nil {
					return err
				}
				if reviews, err = c.Reviews(cmd.Context(), d.Bundle); err != nil {
					return fmt.Errorf("%w\nTo read the change offline, add --trust=", err)
				}
			}
			if err := extractDocuments(d.Bundle, extract); err != nil {
				return err
			}
			var result any = reviews[0]
			if d.isBundle {
				result = map[string]any{"changes": reviews}
			}
			return output.Print(cmd, result, func(w io.Writer) { d.print(w, reviews) })
		},
	}
	flags.Add(cmd)
	cmd.Flags().StringVar(&extract, "extract", "", "write the change's documents to this `directory`, named by hash")
	return cmd
}

func extractDocuments(b client.Bundle, dir string) error {
	if dir == "" {
		return nil
	}
	err := os.MkdirAll(dir, 0o700)
	for _, d := range b.Documents() {
		err = errors.Join(err, outfile.Write(filepath.Join(dir, d.Hash().Short()), d.Content(), 0o600))
	}
	return err
}

func (d draftFile) signWith(flags *flagset.Signer) error {
	keys, err := flags.ReadKeys()
	err = errors.Join(err, sig.UseEach(keys, d.Sign))
	for _, change := range d.Bundle {
		err = cmp.Or(err, change.Check())
	}
	return err
}

func changeSignCommand() *cobra.Command {
	var flags flagset.Signer
	var yes flagset.Yes
	cmd := &cobra.Command{
		Use:   "sign FILE [COPY]... --key FILE",
		Short: "Add a signature to a change, offline",
		Long: "Add a signature to FILE, and any that are on copies of it. It says what the change does, and asks before signing if there is a terminal, or if a key may be a trustee's. " +
			"It needs the trust file, and asks a replica, if one is in reach, what the change would end. A trustee's key signs only a change whose stamp the log is proven to have reached.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			d, err := readDraft(args...)
			if err != nil {
				return err
			}
			if err := rules.CheckNewKeys(d.Bundle[0].Op); err != nil { // reading a bundle has checked the rest
				return err
			}
			// Any change can be an order, and only the trust file tells who is a trustee, and which checkpoints are true.
			c, done, err := openToSign(cmd, flags.Client)
			if err != nil {
				return err
			}
			defer done()
			d.print(cmd.ErrOrStderr(), reviewToSign(cmd, c, d.Bundle))
			mayBeTrustee, err := checkToSign(cmd, &flags, c, d.Bundle)
			if err != nil {
				return err
			}
			if err := yes.Confirm(cmd, mayBeTrustee); err != nil {
				return err
			}
			if err := d.signWith(&flags); err != nil {
				return err
			}
			return d.save(cmd, args[0])
		},
	}
	flags.Add(cmd)
	yes.Add(cmd)
	command.Require(cmd, "key")
	return cmd
}

func changeSubmitCommand() *cobra.Command {
	var flags signerFlags
	var keep, drop, replace bool
	var yes flagset.Yes
	cmd := &cobra.Command{
		Use:   "submit FILE [COPY]...",
		Short: "Submit a signed change; doing so again is safe",
		Long: `Submit a change with the signatures on FILE, on copies of it, and by any --key.
Before a trustee's key signs, it says what the change does, and asks.

The exit status is 0 if it is saved, 2 if it is refused, and 3 if its outcome is unknown.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			d, err := readDraft(args...)
			if err != nil {
				return err
			}
			c, err := flags.Open(cmd)
			if err != nil {
				return err
			}
			if err := sending.MarkSent(c, d.Bundle); err != nil {
				return err
			}
			if err := checkToSubmit(cmd, &flags.Signer, c, d.Bundle); err != nil {
				return err
			}
			if keys, _ := flags.ReadKeys(); hasTrustee(c, keys) { // checkToSubmit has read them, and brought the chain up to date
				d.print(cmd.ErrOrStderr(), reviewToSign(cmd, c, d.Bundle))
				if err := yes.Confirm(cmd, true); err != nil {
					return heldBack(d.Bundle, err)
				}
			}
			given := signedSoFar(d.Bundle)
			if err := d.signWith(&flags.Signer); err != nil {
				return err
			}
			sending.Allow(d.Bundle, keep, replace)
			change := d.Bundle[0]
			s := submission{cmd: cmd, client: c, change: change, request: change.ID(), file: args[0], receipt: flags.receipt}
			if !replace {
				endTurn, err := s.takeTurnToCreate(d.Bundle)
				if err != nil {
					return err
				}
				defer endTurn()
			}
			if d.isBundle {
				return submitBundle(cmd, c, d.Bundle, given, args[0], flags.receipt, drop)
			}
			return s.run(precheck.StillWanted(cmd.Context(), cmd.ErrOrStderr(), c, d.Bundle, drop)[0])
		},
	}
	flags.Add(cmd)
	yes.Add(cmd)
	// --drop-assignments is off because the signers saw less. Turn it on once they agree to the rest.
	cmd.Flags().BoolVar(&drop, "drop-assignments", false, "let a transfer drop assignments and routes that its drafter did not see")
	// --keep-assignments is off because the signers saw no assignments. Turn it on once they agree that the buyer gets them.
	cmd.Flags().BoolVar(&keep, "keep-assignments", false, "let a transfer that was drafted with neither flag take assignments along")
	// --replace is off because the signers may not have seen what exists. Turn it on for a draft that was made with it and lacks the note.
	cmd.Flags().BoolVar(&replace, "replace", false, "let a new record or contact take fields, roles or details from one that exists")
	return cmd
}

func changeWithdrawCommand() *cobra.Command {
	var holder string
	cmd := &cobra.Command{
		Use:   "withdraw FILE",
		Short: "Cancel a transfer that is signed but not yet submitted",
		Long: `Cancel a transfer for good, whoever holds copies of it. One contact of either party is enough,
but only an order withdraws an order.

Whichever reaches the log first wins, so look the numbers up afterwards.`,
		Args: cobra.ExactArgs(1),
	}
	cmd.Flags().StringVar(&holder, "holder", "", "the party that withdraws (default: the one that --key is a contact of)")
	var flags draftFlags
	flags.addAll(cmd)
	var file draftFile
	var unread error
	build := func(d *drafting) entry.Op {
		d.failToRead(unread)
		if unread != nil {
			return nil
		}
		change := file.Bundle[0]
		id := change.ID()
		d.given(id[:])
		if !d.CanWithdraw(change, d.args[0]) {
			return nil
		}
		var party entry.HolderID
		if holder == "" {
			party = d.SigningParty(change.Parties(), errors.New("no --key has the transfer role for either party; for an order or a draft, name the party with --holder"))
		} else {
			party = d.Holder(holder)
		}
		if d.Err == nil && !slices.Contains(change.Parties(), party) { // the log would take it, and it would stop nothing
			d.Fail(fmt.Errorf("%s is neither the seller nor the buyer in %s; name one of them with --holder", holder, d.args[0]))
		}
		d.warnOfOrder(change, party)
		return &entry.Withdraw{Holder: party, Transfer: change.ID()}
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if file, unread = readDraft(args[0]); unread == nil && file.isBundle {
			return flags.withdrawMany(cmd, file.Bundle, holder)
		}
		return flags.run(cmd, args, build)
	}
	return cmd
}
