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
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/client/assign"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/bounded"
	"meridian.example/cadastre/internal/base/outfile"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/registry/sending"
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
	Line    int         `json:"line,omitempty"`
	Says    string      `json:"says"`
	Outcome api.Outcome `json:"outcome,omitempty"`
	Error   string      `json:"error,omitempty"`
	// Commands are the lines by which a person can make a step that the sync refuses.
	Commands []string `json:"commands,omitempty"`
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
Running it again is safe: it settles what an earlier run left unknown, and then
sends only what still differs.`,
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
	cmd.Flags().BoolVar(&s.allowed.Afresh, "afresh", false, "forget the earlier changes whose outcome is unknown, and do not send them again; one may still be saved")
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
	if !s.dryRun {
		endTurn, err := c.Pending().TakeTurn(cmd.Context(), func() {
			fmt.Fprintln(cmd.ErrOrStderr(), "Waiting for another record sync from this memory to finish.")
		})
		if err != nil {
			return err
		}
		defer endTurn()
		output.SurviveClosedOutput()
	}
	plan, err := s.plan(cmd, c, args[0], rows)
	if err != nil {
		return fmt.Errorf("%s: %w", args[1], err)
	}
	result := syncResult{Steps: []syncStep{}, Unchanged: plan.Unchanged, Unlisted: plan.Unlisted, Public: plan.Public}
	for _, step := range plan.Steps {
		result.Steps = append(result.Steps, syncStep{Line: step.Line, Says: step.Op.String(), Commands: commandLines(cmd, step.Commands)})
	}
	if s.dryRun {
		err = foreseeRefusals(plan, &result)
	} else {
		err = s.apply(cmd, c, plan, keys, &result)
	}
	printErr := output.Print(cmd, result, func(w io.Writer) { s.print(w, result) })
	if err != nil || result.Saved == 0 {
		return errors.Join(err, printErr)
	}
	return afterSaving("every change is saved", printErr)
}

// plan first settles the changes that earlier runs left unknown. A dry run sends nothing, so it only lists them.
func (s *recordSync) plan(cmd *cobra.Command, c *client.Client, holder string, rows []assign.Row) (*assign.Plan, error) {
	plan, err := assign.Compare(cmd.Context(), c, holder, rows, s.allowed)
	if earlier, found := errors.AsType[*assign.UnsettledError](err); found {
		for _, change := range earlier.Changes {
			fmt.Fprintln(cmd.ErrOrStderr(), "Sent earlier, with an unknown outcome:", change.Op)
		}
		if !s.dryRun && len(earlier.Lasting) == 0 {
			if err = s.settle(cmd, c, earlier); err == nil {
				plan, err = assign.Compare(cmd.Context(), c, holder, rows, s.allowed)
			}
		}
	}
	if _, unsettled := errors.AsType[*assign.UnsettledError](err); unsettled || client.OutcomeOf(err) == api.Unknown {
		return nil, unsettledError{err}
	}
	return plan, err
}

func (s *recordSync) settle(cmd *cobra.Command, c *client.Client, earlier *assign.UnsettledError) error {
	keep, err := s.keeper()
	if err != nil {
		return err
	}
	saved, err := earlier.Settle(cmd.Context(), c, keep)
	fmt.Fprintf(cmd.ErrOrStderr(), "Sent those again, and %d of %d are saved.\n", saved, len(earlier.Changes))
	if saved > 0 && client.OutcomeOf(err) != api.Unknown {
		return afterSaving("an earlier run's changes are saved", err)
	}
	return err
}

const unsettledAdvice = "To settle them, run the command that sent them again. If they are a mistake, or stay refused, add --afresh to forget them."

// An unsettledError stops a sync before it plans.
type unsettledError struct{ error }

func (unsettledError) ExitCode() int   { return output.StatusUnknown }
func (e unsettledError) Error() string { return e.error.Error() + "\n" + unsettledAdvice }

// commandLines spells out commands, with the flags by which this one signs and reaches the registry.
func commandLines(cmd *cobra.Command, commands [][]string) (lines []string) {
	var flags []string
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		if !slices.Contains([]string{"key", "memory", "replica", "trust"}, flag.Name) {
			return
		}
		values := []string{flag.Value.String()}
		if list, repeats := flag.Value.(pflag.SliceValue); repeats {
			values = list.GetSlice()
		}
		for _, value := range values {
			flags = append(flags, "--"+flag.Name, value)
		}
	})
	for _, words := range commands {
		lines = append(lines, output.CommandLine(slices.Concat(words, flags)...))
	}
	return lines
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

// keeper returns what stores receipts, or nil if none are wanted.
func (s *recordSync) keeper() (func([]*receipt.Receipt) error, error) {
	if s.receipts == "" {
		return nil, nil
	}
	err := cmp.Or(os.MkdirAll(s.receipts, 0o755), outfile.Check(filepath.Join(s.receipts, "0.tlog-proof")))
	return func(receipts []*receipt.Receipt) error { return saveReceipts(s.receipts, receipts) }, err
}

func (s *recordSync) apply(cmd *cobra.Command, c *client.Client, plan *assign.Plan, keys []*sig.PrivateKey, result *syncResult) error {
	keep, err := s.keeper()
	if err != nil {
		return err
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
		step.Error, worst = r.Err.Error(), sending.Worse(worst, r.Err)
	}
	if client.OutcomeOf(worst) == api.Unknown {
		worst = fmt.Errorf("%w\nSome may yet be saved. %s", worst, unsettledAdvice)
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
		if step.Error != "" {
			fmt.Fprintf(w, "  %s\n", step.Error)
		}
		for _, line := range step.Commands {
			fmt.Fprintf(w, "    %s\n", line)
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
