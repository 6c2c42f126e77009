package member

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/node/replica/holds"
	"meridian.example/cadastre/internal/registry/exporter"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/internal/registry/reconcile"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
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
	replayed := flagset.Replay{Trust: f.Trust, Dir: f.dir, Sources: f.Options.Replicas, Memory: f.Options.Dir, AsClient: true}
	_, view, err := replayed.Run(cmd, checkpoint.Number{}, func(exporter.Past, exporter.View) error { return nil })
	return view, err
}

type reconcileFlags struct {
	stateFlags
	files  importer.Options
	dryRun bool
}

// reconcileLosses are the values of --accept-loss that an import does not have.
var reconcileLosses = []string{reconcile.LossLarge, reconcile.LossMissing, reconcile.LossNewer}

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
	cmd.Flags().Lookup("accept-loss").Usage += "; or " + strings.Join(reconcileLosses, ", ")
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
	Waiting    int               `json:"waiting,omitempty"`
	Restored   int               `json:"restored,omitempty"`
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
	plan, err := reconcile.Make(view.State, view.Checkpoint.Size, view, dump, keys, time.Now())
	if err != nil {
		return err
	}
	c, err := f.Open(cmd)
	if err != nil {
		return err
	}
	if len(plan.Steps) > 0 {
		status := c.Status(cmd.Context())
		plan.Heed(holds.List{Pause: status.Paused, Holds: status.Holds}, keys, time.Time{}) // the replica has left out those that have ended
		plan.Groups = status.Groups
	}
	r := newReconciliation(view.Checkpoint, plan, f.dryRun)
	err = f.checkDecided(plan, dump.Report.PeriodEnd)
	if err == nil && !f.dryRun && len(plan.Steps) > 0 {
		err = r.send(cmd, c, plan, keys)
	}
	if err == nil {
		err = r.leftOver()
	}
	if err != nil {
		r.Error = err.Error()
	}
	return errors.Join(err, output.Print(cmd, r, r.print))
}

// checkDecided stops a plan that would lose or publish what no flag allows.
func (f *reconcileFlags) checkDecided(plan *reconcile.Plan, periodEnd string) error {
	unless := func(accepted string, err error) error {
		if slices.Contains(f.files.AcceptLoss, accepted) {
			return nil
		}
		return err
	}
	return errors.Join(
		unless(reconcile.LossLarge, plan.Losses.Check()),
		unless(reconcile.LossNewer, plan.Losses.CheckAge(periodEnd)),
		unless(reconcile.LossMissing, plan.Losses.CheckWhole()),
		plan.CheckPublished(f.files.Publish))
}

// readBoth replays the log while it reads the files, which takes one core about as long.
func (f *reconcileFlags) readBoth(cmd *cobra.Command, files []string) (dump *importer.Result, view exporter.View, err error) {
	options := f.files
	options.AcceptLoss = slices.DeleteFunc(slices.Clone(options.AcceptLoss), func(loss string) bool { return slices.Contains(reconcileLosses, loss) })
	group, ctx := errgroup.WithContext(cmd.Context())
	defer cmd.SetContext(cmd.Context())
	cmd.SetContext(ctx) // so that a refused file ends the replay
	var replayErr error
	replayed := make(chan *state.State, 1)
	stored := sync.OnceValue(func() *state.State { return cmp.Or(<-replayed, state.Empty()) })
	options.Stored = func() importer.StoredSets { return reconcile.StoredSets(stored()) }
	options.Rows = func() []importer.StoredRow {
		if s := stored(); s != view.State { // the replay failed
			return nil
		}
		return view.StoredRows()
	}
	options.Rules = func() uint64 { return stored().Meta().Version }
	group.Go(func() (err error) {
		dump, err = options.Load(files...)
		return err
	})
	group.Go(func() (err error) {
		defer close(replayed)
		if view, err = f.view(cmd); err == nil {
			replayed <- view.State
		} else if ctx.Err() == nil {
			replayErr = err
		}
		return err
	})
	err = group.Wait()
	err = cmp.Or(replayErr, err) // without the stored sets, the files may be refused for no fault of theirs
	return dump, view, err
}

func newReconciliation(at checkpoint.Number, plan *reconcile.Plan, dryRun bool) *reconciliation {
	r := &reconciliation{
		Checkpoint: at, DryRun: dryRun, Changes: len(plan.Steps), Kinds: map[string]int{}, Losses: plan.Losses, Waiting: plan.Waiting,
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

func (r *reconciliation) send(cmd *cobra.Command, c *client.Client, plan *reconcile.Plan, keys []*sig.PrivateKey) error {
	sent, err := plan.Send(cmd.Context(), c, keys)
	r.Saved, r.Restored, r.Refused = sent.Saved, sent.Restored, append(r.Refused, sent.Refused...)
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
	if r.Waiting > 0 {
		fmt.Fprintf(w, "%d more wait for those that are refused.\n", r.Waiting)
	}
	if r.Restored > 0 {
		fmt.Fprintf(w, "%d deleted record(s) were written again, since what was to replace them was refused.\n", r.Restored)
	}
}
