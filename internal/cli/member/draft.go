package member

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/outfile"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/registry/drafter"
	"meridian.example/cadastre/internal/registry/precheck"
	"meridian.example/cadastre/sig"
)

// A drafting is what a command needs to build one operation: a Drafter, and what only a command line has.
type drafting struct {
	drafter.Drafter
	stderr io.Writer
	args   []string
	keys   []*sig.PrivateKey
	// earlier is what the same command sent before, if its outcome is unknown.
	earlier *client.Change
	// differs is set once a file or a key is found not to be that of earlier.
	differs bool
	// overtaken is set if a later change of unknown outcome may have written over earlier.
	overtaken bool
	// readsDetails is set if the operation names whichever details the contact has now.
	readsDetails bool
	// matched is how far into the body of earlier the values given so far reach.
	matched int
}

// draftFlags are those of every command that makes a new change.
type draftFlags struct {
	signerFlags
	out    string
	afresh bool
}

// changeCommand makes cmd draft the operation that build returns, sign it, and
// either submit it or save it for others to sign.
func changeCommand(cmd *cobra.Command, build func(*drafting) entry.Op) *cobra.Command {
	var f draftFlags
	f.addAll(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error { return f.run(cmd, args, build) }
	return cmd
}

func (f *draftFlags) addAll(cmd *cobra.Command) {
	f.Add(cmd)
	cmd.Flags().StringVar(&f.out, "out", "", "write the change to this `file` for others to sign, and submit nothing")
	// --afresh is off so that running a command again is safe. Turn it on to make the same change twice.
	cmd.Flags().BoolVar(&f.afresh, "afresh", false, "make a new change, although the same command has sent one whose outcome is unknown")
}

func (f *draftFlags) run(cmd *cobra.Command, args []string, build func(*drafting) entry.Op) error {
	d, err := f.begin(cmd, args)
	if err != nil {
		return err
	}
	s := &submission{cmd: cmd, client: d.Client, request: requestOf(cmd, args, d.keys), receipt: f.receipt}
	if f.out == "" && !f.afresh {
		d.earlier, err = d.Client.Pending().Find(s.request)
		if err != nil {
			return err
		}
	}
	// After a later change, the same command may be a new request. If there is nothing to draft, the earlier run still holds.
	if d.earlier != nil {
		if d.overtaken, err = d.Client.Pending().MayBeOvertaken(d.earlier); err != nil {
			return err
		}
	}
	op := build(d)
	// The checks see the registry, and not what this memory has on its way there. That matters if they
	// fail, or if the operation rests on what they found. Any other is sent, and outranks the earlier one.
	unlessAwaited := func(failure error) error {
		if _, offline := errors.AsType[*client.UnavailableError](failure); offline || op == nil || d.Head == nil || f.afresh && failure == nil {
			return failure
		}
		return s.unlessAwaited(d.Client.DraftAt(d.Head, op), failure)
	}
	if d.Err == nil && f.out == "" && (createsOnly(d.Keeps, op) || d.readsDetails) {
		endTurn, err := s.takeTurn(op)
		if err != nil {
			return err
		}
		defer endTurn()
		if !d.isSettling() {
			if err := unlessAwaited(nil); err != nil {
				return err
			}
		}
	}
	// Only the command's files tell a new request. The operation also differs
	// once the registry has moved on, as when the numbers have a new holder.
	if !d.isSettling() {
		s.change, d.Err = d.sign(op)
	}
	if d.earlier != nil && s.change == nil {
		return d.sendAgain(s, op)
	}
	if d.Err != nil {
		return unlessAwaited(d.Err)
	}
	if f.out != "" {
		if err := d.Client.ProveParties(d.Ctx, client.Bundle{s.change}); err != nil {
			return err
		}
		return saveDraft(cmd, s.change, f.out)
	}
	err = s.run(nil)
	if sent, ok := errors.AsType[writeError](err); ok && client.OutcomeOf(sent.error) == api.Refused {
		return unlessAwaited(err)
	}
	return err
}

// createsOnly reports whether op is a creation that is meant to take nothing from what exists.
func createsOnly(keeps bool, op entry.Op) bool { return keeps && op.Code() != entry.CodeTransfer }

// isSettling reports whether the command only asks what became of its earlier run.
func (d *drafting) isSettling() bool { return d.earlier != nil && !d.differs && !d.overtaken }

func (f *draftFlags) begin(cmd *cobra.Command, args []string) (*drafting, error) {
	if len(f.KeyFiles) == 0 && f.out == "" {
		return nil, errors.New("sign with --key FILE, or save a draft with --out FILE")
	}
	if err := checkNoDraft(f.out); err != nil {
		return nil, err
	}
	keys, err := f.ReadKeys()
	if err != nil {
		return nil, err
	}
	c, err := f.Open(cmd)
	if err != nil {
		return nil, err
	}
	d := &drafting{Drafter: drafter.Drafter{Ctx: cmd.Context(), Client: c, Travels: f.out != ""}, stderr: cmd.ErrOrStderr(), args: args, keys: keys}
	for _, key := range keys {
		d.Signers = append(d.Signers, key.Public())
	}
	return d, nil
}

func checkNoDraft(path string) error {
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
		return fmt.Errorf("%s exists, and may hold signatures; remove it or choose another name", path)
	}
	return nil
}

// sign makes op a change that the keys at hand have signed, unless drafting it failed.
func (d *drafting) sign(op entry.Op) (*client.Change, error) {
	change, loss, err := d.Change(op)
	if err != nil {
		return nil, err
	}
	for _, warning := range append(change.Review().Warnings, loss.Warnings()...) {
		fmt.Fprintln(d.stderr, "Warning:", warning)
	}
	if err := sig.UseEach(d.keys, change.Sign); err != nil {
		return nil, err
	}
	// Whether a holder could be locked out depends on who has signed.
	if _, ofNumbers := entry.Addresses(op); !ofNumbers && !d.Travels {
		if err := precheck.StillWanted(d.Ctx, io.Discard, d.Client, client.Bundle{change}, false)[0]; err != nil {
			return nil, err
		}
	}
	return change, nil
}

func saveDraft(cmd *cobra.Command, change *client.Change, path string) error {
	if err := outfile.Rewrite(path, change.Marshal(), 0o600); err != nil {
		return err
	}
	result := map[string]any{"file": path, "id": change.ID(), "says": change.Op.String(), "signatures": len(change.Signatures)}
	return output.Print(cmd, result, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote %s, with %d signature(s): %s\n", path, len(change.Signatures), change.Op)
		fmt.Fprintf(w, "Nothing was submitted. Next: cadastre change show, sign or submit %s\n", path)
	})
}

// signerFlags are those of every command that signs or submits a change.
type signerFlags struct {
	flagset.Signer
	receipt string
}

func (f *signerFlags) Add(cmd *cobra.Command) {
	f.Signer.Add(cmd)
	cmd.Flags().StringVar(&f.receipt, "receipt", "", "save the receipt in this `file`")
}
