package member

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/outfile"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/input"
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
	// answers names the file of questions about who is who.
	answers string
}

// reconcileLosses are the values of --accept-loss that an import does not have.
var reconcileLosses = []string{reconcile.LossSource, reconcile.LossGaps, reconcile.LossLarge, reconcile.LossMissing, reconcile.LossNewer}

func reconcileCommand() *cobra.Command {
	var flags reconcileFlags
	cmd := &cobra.Command{
		Use:   "reconcile FILE...",
		Short: "Make the custodial holders and the pool agree with a later dump",
		Long: `Read files as "cadastre import" does, and turn their difference from the registry into
changes that the custodian signs, with the registrar where that is needed. Running it again is safe.

If the files leave open which of the registry's holders one of theirs is, nothing is sent. The questions
are written to the file that --answers names: answer them there, and run the same command again.

A holder that signs for itself is never touched. The exit status is 3 if an outcome
is unknown, or else 2 if a change is refused, or else 4 if the dump differs for such a holder.`,
		Example: "  cadastre reconcile delegated-extended.gz registry.db.gz --trust trust --key custodian.key --key registrar.key --dry-run",
		Args:    cobra.MinimumNArgs(1),
		RunE:    flags.run,
	}
	flags.Add(cmd)
	flags.files.AddFlags(cmd.Flags())
	cmd.Flags().Lookup("accept-loss").Usage += "; or " + strings.Join(reconcileLosses, ", ")
	cmd.Flags().BoolVar(&flags.dryRun, "dry-run", false, "list the changes, and send nothing")
	cmd.Flags().StringVar(&flags.answers, "answers", "", "read who is who from this `file`, if it exists, and write the open questions to it")
	command.Require(cmd, "key")
	return cmd
}

// A reconciliation is what the command prints.
type reconciliation struct {
	Checkpoint checkpoint.Number   `json:"checkpoint"`
	DryRun     bool                `json:"dry_run"`
	Changes    int                 `json:"changes"`
	Kinds      map[string]int      `json:"kinds"`
	Planned    []string            `json:"planned,omitempty"`
	Saved      int                 `json:"saved"`
	Waiting    int                 `json:"waiting,omitempty"`
	Waits      []string            `json:"waits,omitempty"`
	Questions  reconcile.Questions `json:"questions,omitempty"`
	Losses     reconcile.Losses    `json:"losses"`
	NotKept    []importer.Loss     `json:"not_kept,omitempty"`
	Alarms     []string            `json:"alarms"`
	Refused    []string            `json:"refused"`
	Error      string              `json:"error,omitempty"`
}

func (f *reconcileFlags) run(cmd *cobra.Command, files []string) error {
	keys, err := f.ReadKeys()
	if err != nil {
		return err
	}
	answers, err := f.readAnswers()
	if err != nil {
		return err
	}
	c, err := f.Open(cmd)
	if err != nil {
		return err
	}
	notes, err := c.Pending().BatchesOf(client.OfReconcile, client.OfSync) // before the state, so that a change which is saved in between shows in one or the other
	if err != nil {
		return err
	}
	dump, view, err := f.readBoth(cmd, files, answers)
	if err != nil {
		return err
	}
	if keys, err = reconcile.Signers(view.State, keys); err != nil {
		return err
	}
	chosen := reconcile.Choices{Answers: answers, Gaps: slices.Contains(f.files.AcceptLoss, reconcile.LossGaps)}
	plan, err := reconcile.Make(view.State, view.Checkpoint.Size, view, dump, chosen, keys, time.Now())
	if open, ok := errors.AsType[reconcile.Questions](err); ok {
		return f.ask(cmd, view.Checkpoint, answers, open)
	}
	if err != nil {
		return err
	}
	late := plan.FindLate(notes, view.State, view.Checkpoint.Size, keys[0].Public(), time.Now())
	if len(plan.Steps) > 0 {
		status := c.Status(cmd.Context())
		plan.Heed(holds.List{Pause: status.Paused, Holds: status.Holds}, keys, time.Time{}) // the replica has left out those that have ended
	}
	r := newReconciliation(view.Checkpoint, plan, f.dryRun)
	r.NotKept = dump.Report.Lost
	err = plan.Check(f.files)
	if err == nil && !f.dryRun {
		err = late.ForgetSettled()
	}
	if err == nil && !f.dryRun && len(plan.Steps) > 0 {
		err = r.send(cmd, c, plan, keys)
	}
	if unsettled := late.Err(); err == nil && unsettled != nil {
		err = differenceError{unsettled, output.StatusUnknown}
	}
	if err == nil {
		err = r.leftOver()
	}
	if err != nil {
		r.Error = err.Error()
	}
	return errors.Join(err, output.Print(cmd, r, r.print))
}

// maxAnswers has room for a question about each of a million holders.
const maxAnswers = 512 << 20

func (f *reconcileFlags) readAnswers() (*reconcile.Answers, error) {
	if f.answers == "" {
		return nil, nil
	}
	answers, err := input.ReadText(f.answers, maxAnswers, reconcile.ParseAnswers)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, outfile.Check(f.answers)
	}
	return answers, err
}

// ask ends a run with the questions that the operator has yet to answer.
func (f *reconcileFlags) ask(cmd *cobra.Command, at checkpoint.Number, answers *reconcile.Answers, open reconcile.Questions) error {
	err := fmt.Errorf("%w. Give --answers FILE, and they are written there for you to answer", open)
	if f.answers != "" {
		err = fmt.Errorf("%w. Answer them in %s, and run the command again", open, f.answers)
		if unwritten := outfile.Write(f.answers, answers.Marshal(open), 0o600); unwritten != nil {
			err = fmt.Errorf("%w, and they could not be written: %w", open, unwritten)
		}
	}
	r := newReconciliation(at, new(reconcile.Plan), f.dryRun)
	r.Questions, r.Error = open, err.Error()
	return errors.Join(err, output.Print(cmd, r, func(w io.Writer) {
		const shown = 10
		for _, q := range open[:min(shown, len(open))] {
			fmt.Fprintf(w, "QUESTION %s: %s\n", q.Kind, output.Printable(q.About))
		}
		if len(open) > shown {
			fmt.Fprintf(w, "There are %d more.\n", len(open)-shown)
		}
	}))
}

// readBoth replays the log while it reads the files, which takes one core about as long.
func (f *reconcileFlags) readBoth(cmd *cobra.Command, files []string, answers *reconcile.Answers) (dump *importer.Result, view exporter.View, err error) {
	options := f.files
	options.AcceptLoss = slices.DeleteFunc(slices.Clone(options.AcceptLoss), func(loss string) bool { return slices.Contains(reconcileLosses, loss) })
	group, ctx := errgroup.WithContext(cmd.Context())
	defer cmd.SetContext(cmd.Context())
	cmd.SetContext(ctx) // so that a refused file ends the replay
	var replayErr error
	replayed := make(chan *state.State, 1)
	stored := sync.OnceValue(func() *state.State { return cmp.Or(<-replayed, state.Empty()) })
	options.Stored = func(later []entry.Imported) importer.StoredSets {
		if s := stored(); s != view.State { // the replay failed
			return nil
		}
		return reconcile.StoredSets(view.State, view, answers, later)
	}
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
		Checkpoint: at, DryRun: dryRun, Changes: len(plan.Steps), Kinds: map[string]int{}, Losses: plan.Losses,
		Waiting: len(plan.Waiting), Waits: plan.Waiting,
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
	sent, err := plan.Send(cmd.Context(), reconcile.Noting{Client: c}, keys)
	r.Saved, r.Refused, r.Waits = sent.Saved, append(r.Refused, sent.Refused...), append(r.Waits, sent.Waiting...)
	r.Waiting = len(r.Waits)
	if errors.Is(err, reconcile.ErrInterrupted) {
		return differenceError{err, output.StatusUnknown}
	}
	return err
}

// leftOver returns an error if the registry still differs from the dump.
func (r *reconciliation) leftOver() error {
	alarm := fmt.Sprintf("ALARM: the dump has %d difference(s) for holders that sign for themselves; none was applied", len(r.Alarms))
	refused := fmt.Sprintf("%d change(s) are refused, and %d wait", len(r.Refused), r.Waiting)
	// An alarm lasts until the old database is corrected, so its status would hide every refusal in that time.
	switch isRefused := len(r.Refused)+r.Waiting > 0; {
	case isRefused && len(r.Alarms) > 0:
		return differenceError{fmt.Errorf("%s. %s", refused, alarm), output.StatusRefused}
	case isRefused:
		return differenceError{errors.New(refused), output.StatusRefused}
	case len(r.Alarms) > 0:
		return differenceError{errors.New(alarm), output.StatusFound}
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
	importer.PrintLosses(w, r.NotKept)
	list("planned", r.Planned)
	list("REFUSED", r.Refused)
	list("waits  ", r.Waits)
	list("ALARM  ", r.Alarms)
	fmt.Fprintf(w, "At checkpoint %s the dump calls for %d changes, and %d were saved.\n", r.Checkpoint, r.Changes, r.Saved)
	for _, kind := range slices.Sorted(maps.Keys(r.Kinds)) {
		fmt.Fprintf(w, "%8d %s\n", r.Kinds[kind], kind)
	}
	if r.Waiting > 0 {
		fmt.Fprintf(w, "%d more wait for those that are refused.\n", r.Waiting)
	}
}
