package member

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/outfile"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/registry/custody"
	"meridian.example/cadastre/internal/registry/precheck"
	"meridian.example/cadastre/internal/registry/sending"
	"meridian.example/cadastre/sig"
)

func custodianGroup() *cobra.Command {
	return command.Group("custodian", "Appoint the key that signs for unclaimed holders, and approve claims",
		custodianBindCommand(), custodianSignCommand(), custodianSubmitCommand())
}

func custodianBindCommand() *cobra.Command {
	var flags stateFlags
	var out string
	cmd := &cobra.Command{
		Use:   "bind [KEY]",
		Short: "Make a key the custodian of every unclaimed holder, by the trustees' orders",
		Long: `Make KEY the custodian of every holder that nobody has claimed, in place of any earlier one.
Without KEY it is the present custodian, or the one that the import named. Running it again does only what is left.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := checkNoDraft(out); err != nil {
				return err
			}
			view, err := flags.view(cmd)
			if err != nil {
				return err
			}
			key, err := custody.Named(view.State)
			if len(args) > 0 {
				key, err = input.ReadPublicKey(args[0])
			}
			if err != nil {
				return err
			}
			orders, err := custody.Appoint(view.State, key)
			if err != nil {
				return err
			}
			c, err := flags.Open(cmd)
			if err != nil {
				return err
			}
			if len(orders) == 0 {
				return submitInTurn(cmd, c, nil)
			}
			if len(orders) > client.MaxBundleChanges {
				orders = orders[:client.MaxBundleChanges]
				fmt.Fprintln(cmd.ErrOrStderr(), "One file cannot hold every order. Once these are saved, run this command again for the rest.")
			}
			head, err := c.Refresh(cmd.Context())
			if err != nil {
				return err
			}
			changes := custody.NewDrafter(view.State, view.Checkpoint.Size, time.Now()).Draft(orders...)
			for _, change := range changes {
				change.Checkpoint = head.Signed
			}
			file, err := custody.NewFile(changes)
			if err == nil && out != "" {
				_, err = file.LookUp(cmd.Context(), c)
			}
			if err != nil {
				return err
			}
			return signCustody(cmd, &flags.Signer, file, out)
		},
	}
	flags.Add(cmd)
	cmd.Flags().StringVar(&out, "out", "", "write the orders to this `file` for the trustees to sign, and submit nothing")
	cmd.MarkFlagsOneRequired("key", "out")
	return cmd
}

func holderClaimCommand() *cobra.Command {
	var flags draftFlags
	cmd := &cobra.Command{
		Use:   "claim HOLDER --key FILE --out FILE",
		Short: "Take a custodial holder over with a key of your own",
		Long: `Draft the changes that give a custodial holder the first --key, and end the custodian's power over it.
Send the file to the registry, whose custodian and registrar approve it with "cadastre custodian submit".

If the key is the holder's already, leave out --out: it finishes the claim alone.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			d, err := flags.begin(cmd, args)
			if err != nil {
				return err
			}
			changes, err := d.Claim(args[0])
			if err == nil {
				err = d.keys[0].Use(changes.Sign)
			}
			if err != nil {
				return err
			}
			if err := sig.UseEach(d.keys[1:], changes[0].Sign); err != nil {
				return err
			}
			if flags.out == "" {
				return submitInTurn(cmd, d.Client, changes)
			}
			if changes[0].Op.Code() != entry.CodeAddContact {
				return errors.New("the key is the holder's already, so nobody else needs to sign: leave out --out")
			}
			file, err := custody.NewFile(changes)
			if err == nil {
				_, err = file.LookUp(d.Ctx, d.Client)
			}
			if err != nil {
				return err
			}
			return passOnCustody(cmd, &flags.Client, file, flags.out)
		},
	}
	flags.Signer.Add(cmd)
	cmd.Flags().StringVar(&flags.out, "out", "", "write the claim to this `file` for the registry to approve")
	command.Require(cmd, "key")
	return cmd
}

func custodianSignCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "sign FILE --key FILE", Short: "Add a signature to a claim or an appointment, offline"}
	custodyFileCommand(cmd, func(path string) string { return path })
	command.Require(cmd, "key")
	return cmd
}

func custodianSubmitCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "submit FILE", Short: "Submit a claim or an appointment, signed also by any --key; doing so again is safe"}
	custodyFileCommand(cmd, func(string) string { return "" })
	return cmd
}

// custodyFileCommand makes cmd say what a file does, and pass it on to wherever out says.
func custodyFileCommand(cmd *cobra.Command, out func(path string) string) {
	var flags flagset.Signer
	flags.Add(cmd)
	var yes flagset.Yes
	yes.Add(cmd)
	cmd.Args = cobra.ExactArgs(1)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		file, err := input.ReadText(args[0], maxDraftFile, custody.ParseFile)
		if err != nil {
			return err
		}
		mayBeTrustee, err := reviewCustody(cmd, &flags, file)
		if err != nil && out(args[0]) == "" {
			return settleCustody(cmd, &flags.Client, file, err)
		}
		if err == nil && len(flags.KeyFiles) > 0 {
			err = yes.Confirm(cmd, mayBeTrustee)
		}
		if err != nil {
			return err
		}
		return signCustody(cmd, &flags, file, out(args[0]))
	}
}

// reviewCustody says what a file does, or refuses it. It goes by proven answers, since anyone may have written the file.
func reviewCustody(cmd *cobra.Command, flags *flagset.Signer, file *custody.File) (mayBeTrustee bool, _ error) {
	c, done, err := openToSign(cmd, flags.Client)
	if err != nil {
		return false, err
	}
	defer done()
	// An appointment goes by its own proofs, or each claim since its drafting would void all of it. The leader refuses that one order.
	proven, unproven := file.Enclosed(c.Chain())
	if unproven != nil || file.IsClaim && isInReach(cmd, c) {
		if proven, err = file.LookUp(cmd.Context(), c); err != nil {
			return false, fmt.Errorf("its holders cannot be checked, so have it drafted again, or sign where a replica answers: %w", errors.Join(unproven, err))
		}
	}
	if err := file.Check(proven, &c.Chain().Current().Config); err != nil {
		return false, fmt.Errorf("nothing was signed or sent: %w", err)
	}
	if file.IsClaim {
		fmt.Fprintf(cmd.ErrOrStderr(), "The claim gives holder %q to key %s, for good.\n", proven[file.Holders[0]].Handle, file.Key)
	} else {
		fmt.Fprintf(cmd.ErrOrStderr(), "%d order(s) make key %s the custodian, with every role for %d holder(s), each proven to be in custody.\n", len(file.Changes), file.Key, len(file.Holders))
	}
	return checkStamps(cmd, flags, c, file.Changes)
}

// settleCustody returns the objection to a file, unless that was sent before: it may no longer fit
// for the very reason that it was saved. It is then sent as it is, with no more signatures.
func settleCustody(cmd *cobra.Command, flags *flagset.Client, file *custody.File, objection error) error {
	c, err := flags.Open(cmd)
	if err != nil {
		return err
	}
	first := file.Changes[0]
	if objection = precheck.UnlessDecided(cmd.Context(), c, first, objection); objection == nil {
		return submitInTurn(cmd, c, file.Changes)
	}
	sent, err := c.Pending().Has(first.ID())
	first.InDoubt = first.InDoubt || sent
	return errors.Join(heldBack(file.Changes, objection), err)
}

// signCustody signs a file, and passes it on.
func signCustody(cmd *cobra.Command, flags *flagset.Signer, file *custody.File, out string) error {
	keys, err := flags.ReadKeys()
	if err != nil {
		return err
	}
	if err := sig.UseEach(keys, file.Sign); err != nil {
		return err
	}
	return passOnCustody(cmd, &flags.Client, file, out)
}

// passOnCustody writes a file to out or, if that is empty, submits it.
func passOnCustody(cmd *cobra.Command, flags *flagset.Client, file *custody.File, out string) error {
	if out == "" {
		c, err := flags.Open(cmd)
		if err != nil {
			return err
		}
		return submitInTurn(cmd, c, file.Changes)
	}
	if err := outfile.Rewrite(out, file.Marshal(), 0o600); err != nil {
		return err
	}
	signatures := len(file.Changes[0].Signatures)
	return output.Print(cmd, map[string]any{"file": out, "key": file.Key, "holders": len(file.Holders), "signatures": signatures}, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote %s, with %d signature(s). It gives %d holder(s) to key %s.\n", out, signatures, len(file.Holders), file.Key)
		fmt.Fprintf(w, "Nothing was submitted. Next: cadastre custodian sign or submit %s\n", out)
	})
}

// submitInTurn sends a claim or an appointment, and tells the outcome.
func submitInTurn(cmd *cobra.Command, c *client.Client, changes client.Bundle) error {
	if err := sending.NoteTurns(c, changes); err != nil {
		return err
	}
	output.SurviveClosedOutput()
	results := sending.InTurn(cmd.Context(), c, changes)
	err := reportInTurn(cmd, results, len(changes))
	warnIfStillNoted(cmd, sending.SettleTurns(c, changes, results))
	return err
}

func reportInTurn(cmd *cobra.Command, results []client.Result, needed int) error {
	var failure error
	saved := 0
	for i, result := range results {
		if result.Err == nil {
			saved++
		} else if client.OutcomeOf(failure) != api.Unknown {
			failure = fmt.Errorf("change %d of %d: %w", i+1, needed, result.Err)
		}
	}
	result := map[string]any{"outcome": client.OutcomeOf(failure), "changes": needed, "saved": saved}
	if failure != nil {
		result["error"] = failure.Error()
	}
	unprinted := output.Print(cmd, result, func(w io.Writer) {
		fmt.Fprintf(w, "Saved %d of the %d change(s) that were needed.\n", saved, needed)
		if failure != nil && saved > 0 {
			fmt.Fprintln(w, "To do the rest, run \"holder claim\" or \"custodian bind\" again.")
		}
	})
	if failure != nil {
		return errors.Join(writeError{failure}, unprinted)
	}
	return afterSaving("every change is saved", unprinted)
}
