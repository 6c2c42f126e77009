package member

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/client/assign"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/bounded"
	"meridian.example/cadastre/internal/base/outfile"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/sig"
)

type recordSync struct {
	flagset.Signer
	receipts string
	dryRun   bool
	allowed  assign.Options
}

type syncStep struct {
	Line       int         `json:"line,omitempty"`
	Says       string      `json:"says"`
	Precaution bool        `json:"precaution,omitempty"`
	StandIn    bool        `json:"stand_in,omitempty"`
	Outcome    api.Outcome `json:"outcome,omitempty"`
	Error      string      `json:"error,omitempty"`
}

type syncResult struct {
	Steps     []syncStep           `json:"steps"`
	Unchanged int                  `json:"unchanged"`
	Unlisted  []entry.Name         `json:"unlisted"`
	Saved     int                  `json:"saved"`
	Public    []assign.PublicField `json:"public_fields"`
}

func recordSyncCommand() *cobra.Command {
	var s recordSync
	cmd := &cobra.Command{
		Use:   "sync HOLDER FILE",
		Short: "Make a holder's assignments match a CSV file",
		Long: `Make a holder's assignments match a CSV file.

The first row names the columns. One is "range", and each other is a field, which
is public for good. Fields without a column are left alone.
Running it again is safe: only what still differs is sent.`,
		Args: cobra.ExactArgs(2),
		RunE: s.run,
	}
	s.Add(cmd)
	cmd.Flags().StringVar(&s.receipts, "receipts", "", "save the receipts in this `directory`")
	cmd.Flags().BoolVar(&s.dryRun, "dry-run", false, "list the changes, and make none")
	// --prune is off because a partial file would delete the rest. Turn it on if the file lists them all.
	cmd.Flags().BoolVar(&s.allowed.Prune, "prune", false, "delete the assignments that the file does not list")
	cmd.Flags().StringVar((*string)(&s.allowed.EmptyCells), "empty-cells", "", "`keep|remove` a field that has a value and an empty cell (default: stop)")
	cmd.Flags().StringSliceVar(&s.allowed.Omit, "omit", nil, "leave out these `columns`")
	cmd.Flags().StringSliceVar(&s.allowed.Publish, "publish", nil, "publish these `columns`, although they may hold personal data")
	return cmd
}

func (s *recordSync) run(cmd *cobra.Command, args []string) error {
	if len(s.KeyFiles) == 0 && !s.dryRun {
		return errors.New("sign with --key FILE, or see the changes with --dry-run")
	}
	file, err := bounded.ReadFile(args[1], assign.MaxFileBytes)
	if err != nil {
		return err
	}
	rows, err := assign.Parse(file)
	if err != nil {
		return fmt.Errorf("%s: %w", args[1], err)
	}
	keys, err := s.ReadKeys()
	if err != nil {
		return err
	}
	for _, key := range keys {
		s.allowed.Signers = append(s.allowed.Signers, key.Public())
	}
	c, err := s.Open(cmd)
	if err != nil {
		return err
	}
	endTurn := func() {}
	if !s.dryRun {
		endTurn, err = c.Pending().TakeTurn(cmd.Context(), func() {
			fmt.Fprintln(cmd.ErrOrStderr(), "Waiting for another record sync from this memory to finish reading the registry.")
		})
		if err != nil {
			return err
		}
	}
	defer endTurn()
	unsettled, err := c.Pending().Batches()
	if err != nil {
		return err
	}
	plan, err := assign.Compare(cmd.Context(), c, args[0], rows, s.allowed)
	if err != nil {
		return fmt.Errorf("%s: %w", args[1], err)
	}
	plan.Noted = endTurn
	result := syncResult{Steps: []syncStep{}, Unchanged: plan.Unchanged, Unlisted: plan.Unlisted, Public: plan.Public}
	for _, step := range plan.Steps {
		result.Steps = append(result.Steps, syncStep{Line: step.Line, Says: step.Op.String(), Precaution: step.Precaution, StandIn: step.StandIn})
	}
	if s.dryRun {
		err = foreseeRefusals(plan, &result)
	} else if err = s.apply(cmd, c, plan, keys, &result); err == nil {
		warnIfStillNoted(cmd, c.ForgetOvertaken(cmd.Context(), unsettled))
	}
	printErr := output.Print(cmd, result, func(w io.Writer) { s.print(w, result) })
	if err != nil || result.Saved == 0 {
		return errors.Join(err, printErr)
	}
	return afterSaving("every change is saved", printErr)
}

// foreseeRefusals marks the steps that a real run would not send, and fails as that run would.
func foreseeRefusals(plan *assign.Plan, result *syncResult) error {
	var refusals []error
	for i, step := range plan.Steps {
		if step.Refusal != nil {
			result.Steps[i].Outcome, result.Steps[i].Error = api.Refused, step.Refusal.Error()
			refusals = append(refusals, step.Refusal)
		}
	}
	if len(refusals) == 0 {
		return nil
	}
	return writeError{fmt.Errorf("%d change(s) cannot be made; for one, %w", len(refusals), refusals[0])}
}

func (s *recordSync) apply(cmd *cobra.Command, c *client.Client, plan *assign.Plan, keys []*sig.PrivateKey, result *syncResult) error {
	if s.receipts != "" {
		if err := cmp.Or(os.MkdirAll(s.receipts, 0o755), outfile.Check(filepath.Join(s.receipts, "0.tlog-proof"))); err != nil {
			return err
		}
	}
	output.SurviveClosedOutput()
	var keep func([]*receipt.Receipt) error
	if s.receipts != "" {
		keep = func(receipts []*receipt.Receipt) error { return saveReceipts(s.receipts, receipts) }
	}
	results, err := plan.ApplyAndKeep(cmd.Context(), c, keep, keys...)
	var worst error
	for i, r := range results {
		step := &result.Steps[i]
		step.Outcome = client.OutcomeOf(r.Err)
		if r.Err == nil {
			result.Saved++
			continue
		}
		step.Error = r.Err.Error()
		if plan.Steps[i].Failed(r) {
			worst = worse(worst, r.Err)
		}
	}
	if worst != nil {
		return errors.Join(writeError{fmt.Errorf("%d change(s) are not in effect; for one, %w", len(plan.Steps)-result.Saved, worst)}, err)
	}
	return afterSaving("every change is saved", err)
}

func saveReceipts(dir string, receipts []*receipt.Receipt) error {
	files := map[string]func() []byte{}
	for _, r := range receipts {
		files[receiptName(dir, r)] = r.Marshal
	}
	return outfile.WriteFiles(dir, files, 0o644)
}

// receiptName goes by the index. After a cut of the log another entry can have that,
// and the receipt that is there may be the only proof of a change that was given up.
func receiptName(dir string, r *receipt.Receipt) string {
	name := fmt.Sprintf("%d.tlog-proof", r.Index)
	path := filepath.Join(dir, name)
	if isStream(path) {
		return name
	}
	if kept, err := input.ReadText(path, input.MaxEvidence, receipt.Parse); err != nil || bytes.Equal(kept.Entry, r.Entry) {
		return name
	}
	digest := sha256.Sum256(r.Entry)
	return fmt.Sprintf("%d-%x.tlog-proof", r.Index, digest[:8])
}

func (s *recordSync) print(w io.Writer, result syncResult) {
	for _, step := range result.Steps {
		fmt.Fprintln(w, step.Says)
		if step.Precaution {
			fmt.Fprintln(w, "  (only to keep out a change whose outcome an earlier run left unknown)")
		}
		if step.StandIn {
			fmt.Fprintf(w, "  (a stand-in, which covers these numbers until line %d is saved)\n", step.Line)
		}
		if step.Error != "" {
			fmt.Fprintf(w, "  %s\n", step.Error)
		}
	}
	for _, name := range result.Unlisted {
		fmt.Fprintf(w, "keep %s, which the file does not list (--prune deletes it)\n", name)
	}
	for _, field := range result.Public {
		fmt.Fprintf(w, "public for good: %s, %d value(s)\n", field.Name, field.Values)
	}
	if s.dryRun {
		fmt.Fprintf(w, "Dry run: %d change(s) to make, %d assignment(s) already match.\n", len(result.Steps), result.Unchanged)
	} else {
		fmt.Fprintf(w, "Saved %d of %d change(s); %d assignment(s) already matched.\n", result.Saved, len(result.Steps), result.Unchanged)
	}
}
