package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/outfile"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/trust"
)

// submitChange sends a change that is kept in file, if anywhere.
func submitChange(cmd *cobra.Command, c *client.Client, change *client.Change, file, receiptFile string) error {
	if err := checkReceipt(receiptFile); err != nil {
		return err
	}
	r, err := c.Submit(cmd.Context(), change)
	outcome := client.OutcomeOf(err)
	result := map[string]any{"outcome": outcome, "id": change.ID(), "says": change.Op.String()}
	if outcome == api.Unknown {
		file = cmp.Or(file, change.ID().Short()+".change")
		result["file"] = file
		err = keepInDoubt(change, file, err)
	} else if err := c.Pending().Settle(change, outcome == api.Saved); err != nil {
		fmt.Fprintln(cmd.ErrOrStderr(), "Warning: the change is settled, but is still noted as pending:", err)
	}
	if err == nil {
		err = printSaved(cmd, c.Chain(), change, r, receiptFile, result)
		return afterSaving(fmt.Sprintf("the change is saved as entry %d", r.Index), err)
	}
	if aside, ok := errors.AsType[*client.SetAsideError](err); ok {
		result["index"], result["set_aside"] = r.Index, aside.Verdict
		err = errors.Join(err, saveReceipt(r, receiptFile))
	}
	result["error"] = err.Error()
	_ = output(cmd, result, func(io.Writer) {}) // the outcome's exit status matters more
	return writeError{err}
}

// keepInDoubt saves a change whose outcome is unknown, so that anybody can settle it,
// from any machine. It returns unknown with the way to do that.
func keepInDoubt(change *client.Change, file string, unknown error) error {
	change.InDoubt = true
	if err := outfile.Rewrite(file, change.Marshal(), 0o600); err != nil {
		return errors.Join(unknown, err)
	}
	return fmt.Errorf("%w\nTo settle it, run the same command again, or: cadastre change submit %s", unknown, file)
}

// printSaved keeps the receipt of a saved change, and prints result with what the receipt proves.
func printSaved(cmd *cobra.Command, chain *trust.Chain, change *client.Change, r *receipt.Receipt, receiptFile string, result map[string]any) error {
	proven, err := r.Verify(chain)
	if err != nil {
		return err
	}
	result["index"] = r.Index
	result["checkpoint"] = proven.Checkpoint
	result["witnesses"] = proven.Witnesses
	if change.Op.Code() == entry.CodeEnrol {
		result["holder_id"] = change.ID()
	}
	saveErr := saveReceipt(r, receiptFile)
	printErr := output(cmd, result, func(w io.Writer) {
		fmt.Fprintf(w, "Saved as entry %d: %s\n", r.Index, change.Op)
		fmt.Fprintf(w, "Change %s, in checkpoint %s, cosigned by %d witnesses and %d mirrors.\n",
			change.ID(), proven.Checkpoint, proven.Witnesses, proven.Mirrors)
	})
	return errors.Join(saveErr, printErr)
}

func checkReceipt(path string) error {
	if err := outfile.Check(path); err != nil {
		return fmt.Errorf("nothing was sent, since the receipt could not be kept: %w", err)
	}
	return nil
}

func saveReceipt(r *receipt.Receipt, path string) error {
	if path == "" {
		return nil
	}
	return outfile.Write(path, r.Marshal(), 0o644)
}
