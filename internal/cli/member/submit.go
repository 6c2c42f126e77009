package member

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/outfile"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/registry/sending"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/trust"
)

// A submission is one signed change that a command takes to its outcome, and reports.
type submission struct {
	cmd    *cobra.Command
	client *client.Client
	change *client.Change
	// request is what the change is noted under.
	request entry.Hash
	// file is where the change is kept, if anywhere, and receipt where its receipt goes.
	file, receipt string
	// isRerun means that the change was sent before, and its outcome stayed unknown.
	isRerun bool
	// admitSyncs, if set, ends the turn that keeps a sync from planning before the change is noted.
	admitSyncs func()
}

// takeTurn keeps other creators of the operations' objects waiting until end is called.
// A sync waits only until admitSyncs is, which may be once the change is noted, since it reads the notes.
func (s *submission) takeTurn(ops ...entry.Op) (end func(), _ error) {
	ctx, pending := s.cmd.Context(), s.client.Pending()
	endAt, err := pending.TakeTurnsAt(ctx, ops, func() {})
	if err != nil || !slices.ContainsFunc(ops, isOfAssignment) {
		return endAt, err
	}
	if s.admitSyncs, err = pending.ShareTurn(ctx, func() {}); err != nil {
		endAt()
		return nil, err
	}
	return func() { s.admitSyncs(); endAt() }, nil
}

func isOfAssignment(op entry.Op) bool {
	record, ok := op.(*entry.RecordOp)
	return ok && record.Name.Kind == entry.KindAssignment
}

// takeTurnToCreate takes the turn for those changes of a file that only create, and were never sent.
// It fails if another change from this memory to the same thing may still arrive.
func (s *submission) takeTurnToCreate(b client.Bundle) (end func(), _ error) {
	var creations client.Bundle
	var ops []entry.Op
	for _, change := range b {
		if createsOnly(change.Keeps, change.Op) && !change.InDoubt {
			creations, ops = append(creations, change), append(ops, change.Op)
		}
	}
	end, err := s.takeTurn(ops...)
	if err != nil || len(creations) == 0 {
		return end, err
	}
	earlier, err := s.client.AwaitedIn(s.cmd.Context(), b, creations)
	if err = stopFor(earlier, err); err != nil {
		end()
	}
	return end, err
}

// run sends the change. Objection is what the command's checks have against it, or nil.
func (s *submission) run(objection error) error {
	result, err := s.send(objection)
	if err != nil {
		return err
	}
	return s.report(result.Receipt, result.Err)
}

func (s *submission) send(objection error) (client.Result, error) {
	if err := checkReceipt(s.receipt); err != nil {
		return client.Result{}, err
	}
	output.SurviveClosedOutput()
	s.isRerun = s.isRerun || s.change.InDoubt
	if s.admitSyncs != nil && objection == nil {
		if err := s.client.Pending().Keep(s.request, s.change); err != nil {
			return client.Result{}, err
		}
		s.admitSyncs()
	}
	return sending.One(s.cmd.Context(), s.cmd.ErrOrStderr(), s.client, s.request, s.change, objection)
}

// unlessAwaited returns failure, which may be nil, unless a change from this memory to the same thing as draft may still arrive.
func (s *submission) unlessAwaited(draft *client.Change, failure error) error {
	earlier, err := s.client.Awaited(s.cmd.Context(), s.request, draft)
	return stopFor(earlier, errors.Join(failure, err))
}

// stopFor returns failure, which may be nil, or else says how to settle the earlier change.
func stopFor(earlier *client.Awaited, failure error) error {
	if earlier == nil {
		return failure
	}
	says := "nothing was sent"
	if failure != nil {
		says = failure.Error()
	}
	how := map[client.BatchKind]string{
		"":                 "with `" + output.CommandLine("change", "submit", earlier.Path) + "`",
		client.OfSync:      "by running `cadastre record sync` again",
		client.OfReconcile: "by running `cadastre reconcile` again",
		client.OfBundle:    "by submitting its bundle again",
	}[earlier.Kind]
	return writeError{&client.UnknownError{Change: earlier.Change,
		Cause: fmt.Errorf("%s; but an earlier change may still arrive: %s. Settle it %s, and then run this command again. If it can no longer arrive, remove %s", says, earlier.Op, how, earlier.Path)}}
}

// report tells the outcome. The note of a saved change goes only once its receipt and
// the output are written. That of a refused one goes first: a new change is then no
// second one, while the note would leave every later refusal in doubt.
func (s *submission) report(r *receipt.Receipt, err error) error {
	outcome := client.OutcomeOf(err)
	result := map[string]any{"outcome": outcome, "id": s.change.ID(), "says": s.change.Op.String()}
	if err == nil {
		later, unchecked := s.writtenOver(r)
		if later != 0 {
			result["written_over_by"] = later
		}
		err = errors.Join(printSaved(s.cmd, s.client.Chain(), s.change, r, s.receipt, result), unchecked)
		if err == nil && later != 0 { // The note stays, or a script that tries until it succeeds would undo that entry.
			return writtenOverError{r.Index, later}
		}
		if err == nil {
			s.forget(true)
		}
		return afterSaving(fmt.Sprintf("the change is saved as entry %d", r.Index), err)
	}
	var unkept error
	switch outcome {
	case api.Unknown:
		file := s.file
		if file == "" || isStream(file) {
			file = s.change.ID().Short() + ".change"
		}
		result["file"] = file
		err = keepInDoubt(s.change, file, err)
	case api.Saved: // but not in full force
		result["index"] = r.Index
		if aside, ok := errors.AsType[*client.SetAsideError](err); ok {
			result["set_aside"] = aside.Verdict
		}
		if undersigned, ok := errors.AsType[*client.UndersignedError](err); ok {
			result["missing_signatures"] = undersigned.Missing
		}
		unkept = output.SaveReceipt(r, s.receipt)
		err = errors.Join(err, unkept)
	default:
		s.forget(false)
	}
	result["error"] = err.Error()
	unprinted := output.Print(s.cmd, result, func(w io.Writer) { // the outcome's exit status matters more than a failure here
		if outcome == api.Saved {
			fmt.Fprintf(w, "Entry %d is the change, but is not in full force: %s\n", r.Index, s.change.Op)
		}
	})
	if outcome == api.Saved && unkept == nil && unprinted == nil {
		s.forget(false)
	}
	return writeError{err}
}

// writtenOver returns an entry that has undone a rerun's saved change, or 0. The rerun may be a retry, which must
// make no second change, or a new request, which must. Only the user knows which, so it must not simply succeed.
func (s *submission) writtenOver(r *receipt.Receipt) (uint64, error) {
	if !s.isRerun {
		return 0, nil
	}
	later, err := s.client.WrittenOver(s.cmd.Context(), s.change, r.Index)
	if err != nil {
		return 0, fmt.Errorf("no replica showed whether it has been written over since, so run the command again: %w", err)
	}
	return later, nil
}

func (s *submission) forget(inForce bool) {
	warnIfStillNoted(s.cmd, s.client.Pending().Settle(s.change, inForce))
}

func warnIfStillNoted(cmd *cobra.Command, err error) {
	if err != nil {
		fmt.Fprintln(cmd.ErrOrStderr(), "Warning: the change is settled, but is still noted as pending:", err)
	}
}

// isStream reports whether a draft came from a pipe or the like, which can keep no note.
func isStream(file string) bool {
	info, err := os.Stat(file)
	return err == nil && !info.Mode().IsRegular()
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
	if change.Op.Code() == entry.CodeErase {
		result["copies"] = copiesRemain(chain, change.Change)
	}
	saveErr := output.SaveReceipt(r, receiptFile)
	printErr := output.Print(cmd, result, func(w io.Writer) {
		fmt.Fprintf(w, "Saved as entry %d: %s\n", r.Index, change.Op)
		fmt.Fprintf(w, "Change %s, in checkpoint %s, cosigned by %d witnesses and %d mirrors.\n",
			change.ID(), proven.Checkpoint, proven.Witnesses, proven.Mirrors)
		if copies, erases := result["copies"]; erases {
			fmt.Fprintln(w, copies)
		}
	})
	return errors.Join(saveErr, printErr)
}

func checkReceipt(path string) error {
	if err := outfile.Check(path); err != nil {
		return fmt.Errorf("nothing was sent, since the receipt could not be kept: %w", err)
	}
	return nil
}
