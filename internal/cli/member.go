package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/outfile"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// clientFlags are those of every command that talks to a registry.
type clientFlags struct {
	trust   string
	options client.Options
}

func (f *clientFlags) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	trustFlag(cmd, &f.trust)
	flags.StringArrayVar(&f.options.Replicas, "replica", nil, "ask this `URL`, not the replicas in the trust file (repeatable)")
	flags.StringVar(&f.options.Dir, "memory", "", "`directory` that remembers the newest checkpoint (default $CADASTRE_MEMORY or ~/.local/state/cadastre)")
	flags.DurationVar(&f.options.Timeout, "timeout", 0, "give up on a request after this long (default 15s)")
}

func (f *clientFlags) open(cmd *cobra.Command) (*client.Client, error) {
	if f.trust == "" {
		return nil, errors.New("name the registry's trust file with --trust, or in CADASTRE_TRUST")
	}
	chain, err := readTrust(f.trust)
	if err != nil {
		return nil, err
	}
	f.options.Notify = func(n client.Notice) { fmt.Fprintln(cmd.ErrOrStderr(), "Notice:", n) }
	return client.New(chain, f.options)
}

// signerFlags are those of every command that signs or submits a change.
type signerFlags struct {
	clientFlags
	keyFiles []string
	receipt  string
}

func (f *signerFlags) add(cmd *cobra.Command) {
	f.clientFlags.add(cmd)
	cmd.Flags().StringArrayVar(&f.keyFiles, "key", nil, "sign with this key `file` (repeatable)")
	cmd.Flags().StringVar(&f.receipt, "receipt", "", "save the receipt in this `file`")
}

// A drafting is what a command needs to build one operation. Its methods keep
// their first error, so that an operation can be written as one expression.
type drafting struct {
	stderr    io.Writer
	ctx       context.Context
	client    *client.Client
	args      []string
	keys      []*sig.PrivateKey
	documents []entry.Document
	// handles and assignments are notes for those who sign later.
	handles     []string
	assignments *int
	// earlier is what the same command sent before, if its outcome is unknown.
	earlier *client.Change
	err     error
}

// changeCommand makes cmd draft the operation that build returns, sign it, and
// either submit it or save it for others to sign.
func changeCommand(cmd *cobra.Command, build func(*drafting) entry.Op) *cobra.Command {
	var flags signerFlags
	var out string
	var afresh bool
	flags.add(cmd)
	cmd.Flags().StringVar(&out, "out", "", "write the change to this `file` for others to sign, and submit nothing")
	cmd.Flags().BoolVar(&afresh, "afresh", false, "make a new change, although the same command has sent one whose outcome is unknown")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if len(flags.keyFiles) == 0 && out == "" {
			return errors.New("sign with --key FILE, or save a draft with --out FILE")
		}
		if info, err := os.Stat(out); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			return fmt.Errorf("%s exists, and may hold signatures; remove it or choose another name", out)
		}
		d := &drafting{ctx: cmd.Context(), stderr: cmd.ErrOrStderr(), args: args}
		if d.keys, err = readSigningKeys(flags.keyFiles); err != nil {
			return err
		}
		if d.client, err = flags.open(cmd); err != nil {
			return err
		}
		pending, request := d.client.Pending(), requestOf(cmd, args, d.keys)
		if out == "" && !afresh {
			d.earlier, err = pending.Find(request)
			if err != nil {
				return err
			}
		}
		op := build(d)
		// Drafting may fail for the very reason that the earlier change was saved.
		if d.earlier != nil && (d.err != nil || repeats(d.earlier, op)) {
			fmt.Fprintf(cmd.ErrOrStderr(), "This command has already sent change %s, whose outcome is unknown. Settling that; --afresh would make a second change.\n", d.earlier.ID().Short())
			return submitChange(cmd, d.client, d.earlier, "", flags.receipt)
		}
		if d.err != nil {
			return d.err
		}
		if err := rules.CheckNewKeys(op); err != nil {
			return err
		}
		change, err := d.client.Draft(d.ctx, op, d.documents...)
		if err != nil {
			return err
		}
		change.Handles, change.Assignments = d.handles, d.assignments
		for _, warning := range change.Review().Warnings {
			fmt.Fprintln(cmd.ErrOrStderr(), "Warning:", warning)
		}
		for _, key := range d.keys {
			change.Sign(key)
		}
		if out != "" {
			return saveDraft(cmd, change, out)
		}
		if err := checkReceipt(flags.receipt); err != nil {
			return err
		}
		if err := pending.Keep(request, change); err != nil {
			return err
		}
		return submitChange(cmd, d.client, change, "", flags.receipt)
	}
	return cmd
}

func saveDraft(cmd *cobra.Command, change *client.Change, path string) error {
	if err := outfile.Rewrite(path, change.Marshal(), 0o600); err != nil {
		return err
	}
	result := map[string]any{"file": path, "id": change.ID(), "says": change.Op.String(), "signatures": len(change.Signatures)}
	return output(cmd, result, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote %s, with %d signature(s): %s\n", path, len(change.Signatures), change.Op)
		fmt.Fprintf(w, "Nothing was submitted. Next: cadastre change show, sign or submit %s\n", path)
	})
}

// writeError sets the exit status, by which a script tells the outcomes apart.
type writeError struct{ error }

func (e writeError) ExitCode() int {
	switch client.OutcomeOf(e.error) {
	case api.Unknown:
		return 3
	case api.Saved: // and then set aside by a recovery
		return 4
	}
	return 2
}

// savedError is a failure on this machine after the registry saved the change.
// Status 1 would say that nothing was sent.
type savedError struct{ error }

func (savedError) ExitCode() int { return 5 }

// afterSaving marks err, if any, as having come after the save.
func afterSaving(saved string, err error) error {
	if err == nil {
		return nil
	}
	return savedError{fmt.Errorf("%s, but then: %w", saved, err)}
}

// submitChange sends a change that is kept in file, if anywhere.
func submitChange(cmd *cobra.Command, c *client.Client, change *client.Change, file, receiptFile string) error {
	if err := checkReceipt(receiptFile); err != nil {
		return err
	}
	r, err := c.Submit(cmd.Context(), change)
	if outcome := client.OutcomeOf(err); outcome != api.Unknown {
		if err := c.Pending().Settle(change, outcome == api.Saved); err != nil {
			fmt.Fprintln(cmd.ErrOrStderr(), "Warning: the change is settled, but is still noted as pending:", err)
		}
	}
	result := map[string]any{"outcome": client.OutcomeOf(err), "id": change.ID(), "says": change.Op.String()}
	if client.OutcomeOf(err) == api.Unknown {
		// The file lets anybody settle it, from any machine.
		if file == "" {
			file = change.ID().Short() + ".change"
		}
		change.InDoubt, result["file"] = true, file
		if saveErr := outfile.Rewrite(file, change.Marshal(), 0o600); saveErr != nil {
			err = errors.Join(err, saveErr)
		} else {
			err = fmt.Errorf("%w\nTo settle it, run the same command again, or: cadastre change submit %s", err, file)
		}
	}
	if err != nil {
		if aside, ok := errors.AsType[*client.SetAsideError](err); ok {
			result["index"], result["set_aside"] = r.Index, aside.Verdict
			err = errors.Join(err, saveReceipt(r, receiptFile))
		}
		result["error"] = err.Error()
		_ = output(cmd, result, func(io.Writer) {})
		return writeError{err}
	}
	saved := fmt.Sprintf("the change is saved as entry %d", r.Index)
	proven, err := r.Verify(c.Chain())
	if err != nil {
		return afterSaving(saved, err)
	}
	result["index"], result["checkpoint"], result["witnesses"] = r.Index, proven.Checkpoint, proven.Witnesses
	if change.Op.Code() == entry.CodeEnrol {
		result["holder_id"] = change.ID()
	}
	return afterSaving(saved, errors.Join(saveReceipt(r, receiptFile), output(cmd, result, func(w io.Writer) {
		fmt.Fprintf(w, "Saved as entry %d: %s\n", r.Index, change.Op)
		fmt.Fprintf(w, "Change %s, in checkpoint %s, cosigned by %d witnesses and %d mirrors.\n", change.ID(), proven.Checkpoint, proven.Witnesses, proven.Mirrors)
	})))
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
