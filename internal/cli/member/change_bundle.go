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
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/registry/drafter"
	"meridian.example/cadastre/internal/registry/sending"
	"meridian.example/cadastre/receipt"
)

// maxDraftFile allows for base64.
const maxDraftFile = client.MaxBundleBytes / 2 * 3

// A draftFile holds one change, or a bundle.
type draftFile struct {
	client.Bundle
	isBundle bool
}

func parseDraft(file []byte) (d draftFile, err error) {
	d.Bundle, d.isBundle, err = drafter.ParseFile(file)
	return d, err
}

// readDraft reads a file, and adds the signatures on further copies.
func readDraft(paths ...string) (d draftFile, err error) {
	for i, path := range paths {
		next, err := input.ReadText(path, maxDraftFile, parseDraft)
		if err != nil {
			return d, err
		}
		if i == 0 {
			d = next
		} else if err := d.Merge(next.Bundle); err != nil {
			return d, fmt.Errorf("%s: %w", path, err)
		}
	}
	return d, nil
}

func (d draftFile) save(cmd *cobra.Command, path string) error {
	if !d.isBundle {
		return saveDraft(cmd, d.Bundle[0], path)
	}
	if err := outfile.Rewrite(path, d.Marshal(), 0o600); err != nil {
		return err
	}
	return output.Print(cmd, map[string]any{"file": path, "changes": len(d.Bundle)}, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote %s, a bundle of %d change(s).\nNothing was submitted. Next: cadastre change show, sign or submit %[1]s\n", path, len(d.Bundle))
	})
}

func changeBundleCommand() *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:   "bundle FILE... --out FILE",
		Short: "Join drafts, in order, into one file that is signed in one act",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			drafts, err := input.Each(args, func(path string) (draftFile, error) { return readDraft(path) })
			if err := errors.Join(err, checkNoDraft(out)); err != nil {
				return err
			}
			all := draftFile{isBundle: true}
			for _, d := range drafts {
				all.Bundle = append(all.Bundle, d.Bundle...)
			}
			if err := all.Check(); err != nil {
				return err
			}
			return all.save(cmd, out)
		},
		PreRunE: flagset.RefuseEmpty,
	}
	cmd.Flags().StringVar(&out, "out", "", "write the bundle to this `file`")
	command.Require(cmd, "out")
	return cmd
}

// submitBundle sends what is still wanted. The file and the memory both note what may have been saved, so that no later run reports that as refused.
// Given is b before the submitter's keys signed it.
func submitBundle(cmd *cobra.Command, c *client.Client, b, given client.Bundle, file, receipts string, drop bool) error {
	results, err := sending.Sift(cmd.Context(), cmd.ErrOrStderr(), c, b, drop)
	if client.OutcomeOf(err) == api.Unknown {
		return writeError{err}
	}
	if err == nil && receipts != "" {
		err = os.MkdirAll(receipts, 0o755)
	}
	if err == nil {
		err = noteDoubts(b, given, file, results)
	}
	if err != nil {
		return err
	}
	output.SurviveClosedOutput()
	byOutcome, err := sending.Sifted(cmd.Context(), c, b, results)
	if err != nil {
		return err
	}
	unkept := errors.Join(noteDoubts(b, given, file, results), saveBundleReceipts(receipts, results))
	err = reportBundle(cmd, b, results, unkept)
	// As for one change, a saved one stays noted until its receipt and the output are written.
	if unkept != nil {
		delete(byOutcome, api.Saved)
	}
	warnIfStillNoted(cmd, c.Pending().SettleMany(slices.Concat(byOutcome[api.Refused], byOutcome[api.Saved]), false))
	return err
}

// signedSoFar returns a copy of b that later signatures leave alone.
func signedSoFar(b client.Bundle) client.Bundle {
	clone := func(part *entry.Change) *entry.Change {
		part = new(*part)
		part.Signatures = slices.Clone(part.Signatures)
		return part
	}
	copies := make(client.Bundle, len(b))
	for i, change := range b {
		copies[i] = &client.Change{Change: clone(change.Change)}
		for _, page := range change.Pages {
			copies[i].Pages = append(copies[i].Pages, clone(page))
		}
	}
	return copies
}

// noteDoubts marks each change that has not been refused. One that has keeps only
// the signatures that it was given with, or whoever got the file back could use the submitter's approval later.
func noteDoubts(b, given client.Bundle, file string, results []client.Result) error {
	if isStream(file) {
		return nil
	}
	noted := make(client.Bundle, len(b))
	for i, change := range b {
		noted[i] = new(*change)
		noted[i].InDoubt = client.OutcomeOf(results[i].Err) != api.Refused
		if !noted[i].InDoubt {
			noted[i].Change, noted[i].Pages = given[i].Change, given[i].Pages
		}
	}
	return outfile.Rewrite(file, noted.Marshal(), 0o600)
}

func saveBundleReceipts(dir string, results []client.Result) error {
	if dir == "" {
		return nil
	}
	var receipts []*receipt.Receipt
	for _, r := range results {
		if r.Receipt != nil {
			receipts = append(receipts, r.Receipt)
		}
	}
	return saveReceipts(dir, receipts)
}

// reportBundle tells the outcomes. Unkept is what failed on this machine after the changes were sent.
func reportBundle(cmd *cobra.Command, b client.Bundle, results []client.Result, unkept error) error {
	type outcome struct {
		ID      entry.ID    `json:"id"`
		Says    string      `json:"says"`
		Outcome api.Outcome `json:"outcome"`
		Index   uint64      `json:"index,omitempty"`
		Error   string      `json:"error,omitempty"`
	}
	var worst error
	outcomes, saved := make([]outcome, len(b)), 0
	for i, r := range results {
		outcomes[i] = outcome{ID: b[i].ID(), Says: b[i].Op.String(), Outcome: client.OutcomeOf(r.Err)}
		if r.Receipt != nil {
			outcomes[i].Index = r.Receipt.Index
		}
		if r.Err == nil {
			saved++
			continue
		}
		outcomes[i].Error = r.Err.Error()
		worst = sending.Worse(worst, r.Err)
	}
	unkept = errors.Join(unkept, output.Print(cmd, map[string]any{"saved": saved, "changes": outcomes}, func(w io.Writer) {
		for i, o := range outcomes {
			if o.Error != "" {
				fmt.Fprintf(w, "change %d, %s\n  %s\n", i+1, o.Says, o.Error)
			}
		}
		fmt.Fprintf(w, "Saved %d of %d change(s).\n", saved, len(b))
	}))
	if worst != nil {
		return errors.Join(writeError{fmt.Errorf("%d change(s) are not in effect, and submitting the bundle again is safe; for one, %w", len(b)-saved, worst)}, unkept)
	}
	return afterSaving("every change is saved", unkept)
}
