package member

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/command"
	"meridian.example/cadastre/internal/exporter"
	"meridian.example/cadastre/internal/importer"
	"meridian.example/cadastre/internal/reconcile"
	"meridian.example/cadastre/sig"
)

// stateFlags are those of a command that drafts changes on the whole state.
type stateFlags struct {
	flagset.Signer
	dir string
}

func (f *stateFlags) Add(cmd *cobra.Command) {
	f.Signer.Add(cmd)
	cmd.Flags().StringVar(&f.dir, "dir", "", "a `directory` for progress, as an export has, so that the next run replays only what is new")
}

// view rebuilds the state from the log, so nothing is signed on the strength of a forged one.
func (f *stateFlags) view(cmd *cobra.Command) (exporter.View, error) {
	replayed := flagset.Replay{Trust: f.Trust, Dir: f.dir, Sources: f.Options.Replicas}
	_, view, err := replayed.Run(cmd, checkpoint.Number{}, func(exporter.Past, exporter.View) error { return nil })
	return view, err
}

type reconcileFlags struct {
	stateFlags
	files  importer.Options
	dryRun bool
}

func reconcileCommand() *cobra.Command {
	var flags reconcileFlags
	cmd := &cobra.Command{
		Use:   "reconcile FILE...",
		Short: "Make the custodial holders and the pool agree with a later dump",
		Long: `Read files as "cadastre import" does, and turn their difference from the registry into
changes that the custodian signs, with the registrar where that is needed. Running it again is safe.

A holder that signs for itself is never touched. The exit status is 4 if the dump differs
there, 2 if a change is refused, and 3 if an outcome is unknown.`,
		Example: "  cadastre reconcile delegated-extended.gz registry.db.gz --trust trust --key custodian.key --key registrar.key --dry-run",
		Args:    cobra.MinimumNArgs(1),
		RunE:    flags.run,
	}
	flags.Add(cmd)
	flags.files.AddFlags(cmd.Flags())
	cmd.Flags().Lookup("accept-loss").Usage += "; or " + reconcile.LossLarge + " or " + reconcile.LossNewer
	cmd.Flags().BoolVar(&flags.dryRun, "dry-run", false, "list the changes, and send nothing")
	command.Require(cmd, "key")
	return cmd
}

// A reconciliation is what the command prints.
type reconciliation struct {
	Checkpoint checkpoint.Number `json:"checkpoint"`
	DryRun     bool              `json:"dry_run"`
	Changes    int               `json:"changes"`
	Kinds      map[string]int    `json:"kinds"`
	Planned    []string          `json:"planned,omitempty"`
	Saved      int               `json:"saved"`
	Losses     reconcile.Losses  `json:"losses"`
	Alarms     []string          `json:"alarms"`
	Refused    []string          `json:"refused"`
	Error      string            `json:"error,omitempty"`
}

func (f *reconcileFlags) run(cmd *cobra.Command, files []string) error {
	keys, err := f.ReadKeys()
	if err != nil {
		return err
	}
	dump, view, err := f.readBoth(cmd, files)
	if err != nil {
		return err
	}
	if keys, err = reconcile.Signers(view.State, keys); err != nil {
		return err
	}
	plan, err := reconcile.Make(view.State, view.Checkpoint.Size, view.ImportedRows(), dump.Chunks, keys, time.Now())
	if err != nil {
		return err
	}
	r := newReconciliation(view.Checkpoint, plan, f.dryRun)
	if !slices.Contains(f.files.AcceptLoss, reconcile.LossLarge) {
		err = plan.Losses.Check()
	}
	if err == nil && !slices.Contains(f.files.AcceptLoss, reconcile.LossNewer) {
		err = plan.Losses.CheckAge(dump.Report.PeriodEnd)
	}
	if err == nil && !f.dryRun && len(plan.Steps) > 0 {
		err = f.send(cmd, plan, keys, r)
	}
	if err == nil {
		err = r.leftOver()
	}
	if err != nil {
		r.Error = err.Error()
	}
	return errors.Join(err, output.Print(cmd, r, r.print))
}

// readBoth replays the log while it reads the files, which takes one core about as long.
func (f *reconcileFlags) readBoth(cmd *cobra.Command, files []string) (dump *importer.Result, view exporter.View, err error) {
	options := f.files
	options.AcceptLoss = slices.DeleteFunc(slices.Clone(options.AcceptLoss), func(loss string) bool { return loss == reconcile.LossLarge || loss == reconcile.LossNewer })
	group, ctx := errgroup.WithContext(cmd.Context())
	defer cmd.SetContext(cmd.Context())
	cmd.SetContext(ctx) // so that a refused file ends the replay
	group.Go(func() (err error) {
		dump, err = options.Load(files...)
		return err
	})
	group.Go(func() (err error) {
		view, err = f.view(cmd)
		return err
	})
	err = group.Wait()
	return dump, view, err
}

func newReconciliation(at checkpoint.Number, plan *reconcile.Plan, dryRun bool) *reconciliation {
	r := &reconciliation{
		Checkpoint: at, DryRun: dryRun, Changes: len(plan.Steps), Kinds: map[string]int{}, Losses: plan.Losses,
		Alarms: append([]string{}, plan.Alarms...), Refused: append([]string{}, plan.Refused...),
	}
	for _, step := range plan.Steps {
		r.Kinds[step.Op.Code().String()]++
		if dryRun {
			r.Planned = append(r.Planned, step.Op.String())
		}
	}
	return r
}

func (f *reconcileFlags) send(cmd *cobra.Command, plan *reconcile.Plan, keys []*sig.PrivateKey, r *reconciliation) error {
	c, err := f.Open(cmd)
	if err != nil {
		return err
	}
	sent, err := plan.Send(cmd.Context(), c, keys)
	r.Saved, r.Refused = sent.Saved, append(r.Refused, sent.Refused...)
	if errors.Is(err, reconcile.ErrInterrupted) {
		return writeError{err}
	}
	return err
}

// leftOver returns an error if the registry still differs from the dump.
func (r *reconciliation) leftOver() error {
	switch {
	case len(r.Alarms) > 0:
		return differenceError{fmt.Errorf("ALARM: the dump has %d difference(s) for holders that sign for themselves; none was applied", len(r.Alarms)), output.StatusFound}
	case len(r.Refused) > 0:
		return differenceError{fmt.Errorf("%d change(s) are refused", len(r.Refused)), output.StatusRefused}
	}
	return nil
}

type differenceError struct {
	error
	status int
}

func (e differenceError) ExitCode() int { return e.status }

func (r *reconciliation) print(w io.Writer) {
	list := func(label string, lines []string) {
		for _, line := range lines {
			fmt.Fprintln(w, label, output.Printable(line))
		}
	}
	list("planned", r.Planned)
	list("REFUSED", r.Refused)
	list("ALARM  ", r.Alarms)
	fmt.Fprintf(w, "At checkpoint %s the dump calls for %d changes, and %d were saved.\n", r.Checkpoint, r.Changes, r.Saved)
	for _, kind := range slices.Sorted(maps.Keys(r.Kinds)) {
		fmt.Fprintf(w, "%8d %s\n", r.Kinds[kind], kind)
	}
}
