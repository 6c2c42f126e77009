package trustee

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/crypto/keyfile"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/coldstart"
	"meridian.example/cadastre/internal/incident/explain"
	"meridian.example/cadastre/internal/incident/recheck"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/report"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/incident/workdir/saved"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/trust"
)

// A recordCheck is what a trustee's own machine makes of a record. Its roots are the recomputed ones.
type recordCheck struct {
	Valid          bool       `json:"valid"`
	Wrong          []string   `json:"wrong,omitempty"`
	Epoch          uint64     `json:"epoch"`
	Digest         entry.Hash `json:"digest"`
	Words          string     `json:"words"`
	StateRoot      entry.Hash `json:"state_root"`
	QuarantineRoot entry.Hash `json:"quarantine_root"`
	Quarantined    int        `json:"quarantined"`
	// Base is nil if the replay began at entry 0.
	Base        *trust.SignedBase `json:"base"`
	Effect      *explain.Impact   `json:"effect"`
	KeyChanges  []string          `json:"key_changes"`
	Signers     []string          `json:"signers"`
	Description string            `json:"description"`
}

// checkFlags are those of a trustee who recomputes a record.
type checkFlags struct {
	auditor  audit.Auditor
	signing  signingFlags
	earlier  flagset.Certificates
	receipts flagset.Receipts
	revive   []string
	// agreed has only what the trustee agrees to revive.
	agreed    ruling.Draft
	wait      bool
	fromStart bool
	ruling    string
	// isPosted says that the signature has gone to the mailbox, so that nobody has to send it.
	isPosted bool
}

func trusteeCheckCommand() *cobra.Command {
	var f checkFlags
	cmd := &cobra.Command{
		Use:   "check RECORD --trust FILE [--source DIR_OR_URL]... [--dir DIR] [--wait] [--key FILE]",
		Short: "Recompute a recovery's record from the log, and say what it undoes",
		Args:  cobra.ExactArgs(1),
		Long: `Replay the log on this machine under the record's own ruling, and compare the roots with the
record's. Then say what it undoes, for whom, and which keys it brings in. It reads from the
mirrors and any --source, believes none of them, and stops nothing. It starts from the newest base
that a quorum of trustees vouched for and the ruling does not reach, or else from entry 0.

Writes are stopped while trustees check, so start it early, with --wait. It then audits the log,
follows it, says what a recovery would do, and checks RECORD as soon as that file appears.
In a --dir that has audited, it reads only new entries.

With --key it goes on to sign a record that is right, and then vouches for its head if sittings have left a base.
The exit status is 4 for one that is wrong.`,
		RunE: func(cmd *cobra.Command, args []string) error {
			cmd.SetContext(cosigners.RememberSilent(cmd.Context()))
			return f.run(cmd, args[0])
		},
	}
	cmd.Flags().StringVar(&f.auditor.Dir, "dir", "", "a `directory` of your own, for the report and to spare the next check its time (default: none is kept)")
	// --wait takes the download and the replay out of the time that writes are stopped. It is off because a
	// mistyped name would be waited for. Give it until the record exists. See journal/prepared-directory.md.
	cmd.Flags().BoolVar(&f.wait, "wait", false, "audit and follow the log until RECORD appears")
	cmd.Flags().StringVar(&f.ruling, "ruling", "", "with --wait, get ready for the draft ruling in this `file`, whenever it appears or changes")
	f.addEvidence(cmd)
	f.signing.add(cmd)
	return cmd
}

// addEvidence adds the flags that say what a check reads, and what losses the trustee agrees to.
func (f *checkFlags) addEvidence(cmd *cobra.Command) {
	a := &f.auditor
	cmd.Flags().StringArrayVar(&a.Sources.Locations, "source", nil, "a copy of the log, a `directory` or URL (repeatable; mirrors that answer are added)")
	cmd.Flags().BoolVar(&f.fromStart, "from-start", false, "replay from entry 0, and take no base on the trustees' word")
	cmd.Flags().StringSliceVar(&f.revive, "revive", nil, "agree that the change at this `index` stands, though it is a forgery without the record's ruling (repeatable; @FILE has one index a line)")
	cmd.Flags().BoolVar(&f.agreed.ReviveUntried, "revive-untried", false, "agree that all the changes stand which may be such forgeries, since they follow a lost entry or the replay without the ruling is given up")
	cmd.Flags().Var(flagset.CutAt{Tree: &a.CutAt}, "cut-at", cutAtHelp)
	flagset.AddSkipMirror(cmd, &a.Sources.SkipMirrors)
	f.receipts.Add(cmd)
	f.earlier.Add(cmd)
}

// read refuses every slip that it can without the record, since a replay can take minutes, and a wait days.
func (f *checkFlags) read(cmd *cobra.Command, path string) (err error) {
	if f.ruling != "" && !f.wait {
		return errors.New("--ruling goes with --wait: a record is always checked under its own ruling")
	}
	if !f.wait {
		_, err = readRecovery(path)
	} else if f.signing.key != "" {
		_, err = keyfile.Read(f.signing.key)
	}
	if err == nil {
		err = f.readEvidence(cmd, progress.New(cmd.ErrOrStderr()))
	}
	if err != nil {
		return err
	}
	// With no record in hand to name the epoch, it gets ready in the newest, which only a slow node may know.
	a := &f.auditor
	a.IsPrompt = !f.wait || checkArrived(path, a.Chain.Current().Number) == nil
	defer func() { a.IsPrompt = true }()
	return f.learn(cmd.Context())
}

// readEvidence sets up the auditor, and asks nobody anything.
func (f *checkFlags) readEvidence(cmd *cobra.Command, log *progress.Log) (err error) {
	a := &f.auditor
	if f.agreed.Revive, err = input.ReadIndexes(f.revive); err != nil {
		return fmt.Errorf("--revive: %w", err)
	}
	if err := f.earlier.Read(&a.Sources); err != nil {
		return err
	}
	if a.Chain, err = readTrustFlag(cmd); err != nil {
		return err
	}
	if err := errors.Join(f.receipts.Read(a.Chain, &a.Sources), a.Sources.Check(), saved.CheckDir(a.Dir, a.Chain.ID()), refuseOperatorsDir(a.Dir)); err != nil {
		return err
	}
	// Whether a record follows from the log depends on no later epoch, so none is waited for: see untilRival.
	a.Client, a.Log, a.Purpose, a.IsPrompt = cosign.NewCommandClient(), log, audit.ForTrustee, true
	a.Sources.Liars = new(provenlog.Liars)
	if !f.fromStart {
		a.Bases = new(coldstart.Finder)
	}
	return nil
}

func (f *checkFlags) learn(ctx context.Context) error {
	f.auditor.Learn(ctx)
	return flagset.CheckSkipped(f.auditor.Chain, f.auditor.Sources.SkipMirrors)
}

// refuseOperatorsDir keeps a check from believing the progress of whoever drafted the record.
func refuseOperatorsDir(dir string) error {
	if _, err := os.Lstat(filepath.Join(dir, workdir.AnswersFile)); dir != "" && err == nil {
		return fmt.Errorf("`cadastre recover` has run in %s, and a check there would take the drafter's word: give --dir a directory that only you have audited in, or a new one", dir)
	}
	return nil
}

func (f *checkFlags) run(cmd *cobra.Command, path string) (err error) {
	if err := f.read(cmd, path); err != nil {
		return err
	}
	a, kept := &f.auditor, f.auditor.Dir != ""
	if !kept {
		if a.Dir, err = os.MkdirTemp("", "cadastre-check-"); err != nil {
			return err
		}
		defer func(dir string) { _ = durable.RemoveAll(dir) }(a.Dir) // It only takes room.
	}
	lock, err := recovery.ClaimDir(a)
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }()
	standby := &recheck.Standby{Auditor: a, Draft: f.readRuling, AwaitsRuling: f.awaitsRuling, Describe: describeEffect}
	defer standby.Wait()
	if f.wait {
		if err := followUntilFile(cmd.Context(), standby, path); err != nil {
			return fmt.Errorf("nothing was checked, since %s had not appeared: %w", path, err)
		}
	}
	newest := a.Chain
	record, err := readRecovery(path)
	if err != nil {
		return err
	}
	f.learnUpTo(cmd.Context(), record.Epoch-1)
	ctx, stop := untilRival(cmd.Context(), a, record)
	defer stop()
	cmd.SetContext(ctx)
	defer func() { err = blameRival(ctx, err) }()
	review, d, err := f.decide(cmd, record, path)
	if err != nil {
		return err
	}
	defer func() {
		if err == nil {
			f.vouchForHead(ctx, cmd, newest, d.Audit, record, kept)
		}
	}()
	if !kept {
		return f.answer(cmd, path, review, newRecordCheck(review, d, ""))
	}
	check := newRecordCheck(review, d, fmt.Sprintf("Your own report is %s\n", filepath.Join(a.Dir, report.File)))
	// Writes are stopped, so the signature waits for neither the report nor the progress.
	var reporting errgroup.Group
	reporting.Go(func() error { return f.writeReport(d) })
	err = f.answer(cmd, path, review, check)
	f.keepProgress(standby, d, reporting.Wait())
	return err
}

func (f *checkFlags) writeReport(d *recheck.Decision) error {
	return cmp.Or(d.Audit.Findings.Write(f.auditor.Dir), report.Write(f.auditor.Dir, d.Audit.Findings))
}

// keepProgress saves a check's replay, and warns if that or its report failed.
func (f *checkFlags) keepProgress(standby *recheck.Standby, d *recheck.Decision, unreported error) {
	standby.Wait()
	if unsaved := errors.Join(unreported, d.Audit.SaveKeepingLost(f.auditor.Dir)); unsaved != nil {
		f.auditor.Log.Printf("WARNING: the check stands, but its report or its progress could not be saved: %v", unsaved)
	}
}

// decide recomputes the record that was read from path.
func (f *checkFlags) decide(cmd *cobra.Command, record *trust.Record, path string) (*ceremony.Review, *recheck.Decision, error) {
	review, err := recheck.Review(&f.auditor, record)
	if err == nil && f.signing.key != "" {
		_, err = f.signing.prepare(cmd, review, path)
	}
	if err != nil {
		return nil, nil, asWrongRecord(err)
	}
	d, err := f.recompute(cmd.Context(), review)
	if err == nil {
		f.compareRuling(cmd.Context(), d, record)
		err = cmd.Context().Err() // With --yes no question would heed it.
	}
	return review, d, err
}

// learnUpTo looks for the epoch that a record closes, if that is unknown. Only a slow node may have it.
func (f *checkFlags) learnUpTo(ctx context.Context, epoch uint64) {
	a := &f.auditor
	if f.wait && a.Chain.Epoch(epoch) == nil {
		a.Learn(ctx)
	}
	if a.Chain.Epoch(epoch) == nil {
		a.IsPrompt = false
		a.Learn(ctx)
	}
}

// recompute decides on a recovery's record that has passed recheck.Review, and notes the outcome beside the ledger.
func (f *checkFlags) recompute(ctx context.Context, review *ceremony.Review) (*recheck.Decision, error) {
	f.auditor.Draft = f.agreed // whatever a draft ruling agrees to, since the drafter may have written that
	d, err := recheck.Decide(ctx, &f.auditor, review.Statement.(*trust.Record))
	err = asWrongRecord(err)
	return d, errors.Join(err, noteCheck(f.signing.ledgerPath(), review, d, err))
}

// compareRuling holds the record against the file of --ruling, or else the ruling that was last tried in the directory in this incident.
func (f *checkFlags) compareRuling(ctx context.Context, d *recheck.Decision, record *trust.Record) {
	a := &f.auditor
	if f.ruling != "" {
		d.CompareRuling(ctx, a, record, "you got ready for with --ruling", f.readRuling)
	} else if tried, err := audit.ReadTriedRuling(a.Dir, false); err != nil || tried.Epoch == record.Epoch-1 {
		d.CompareRuling(ctx, a, record, "was last tried in "+a.Dir, func() (ruling.Draft, error) { return tried.Draft, err })
	}
}

// answer prints a check, and signs a record that is right if there is a key.
func (f *checkFlags) answer(cmd *cobra.Command, path string, review *ceremony.Review, check *recordCheck) (err error) {
	text := check.Description
	if check.Valid && f.signing.key != "" {
		if text, err = f.signing.sign(cmd, review, path, text, "yes"); err != nil {
			return err
		}
	}
	check.Signers = review.Signers()
	err = output.Print(cmd, check, func(w io.Writer) { fmt.Fprint(w, text) })
	if !check.Valid {
		return errors.Join(wrongRecord{check.Wrong}, err)
	}
	return err
}

// noteCheck leaves beside a ledger, if there is one, the outcome of a check that ran to its end.
func noteCheck(ledger string, review *ceremony.Review, d *recheck.Decision, failure error) error {
	_, isWrong := errors.AsType[wrongRecord](failure)
	switch {
	case ledger == "" || failure != nil && !isWrong:
		return nil
	case isWrong || len(d.Wrong()) > 0:
		return ceremony.NoteCheck(ledger, review.Statement, ceremony.CheckedWrong)
	}
	return ceremony.NoteCheck(ledger, review.Statement, ceremony.CheckedRight)
}

func readRecovery(path string) (*trust.Record, error) {
	s, err := input.ReadStatement(path)
	if err != nil {
		return nil, err
	}
	record, ok := s.(*trust.Record)
	if !ok || record.Kind != trust.Recovery {
		return nil, fmt.Errorf("%s is not a recovery's record, so it has no state to recompute: `cadastre trustee show` checks all that it says", path)
	}
	return record, nil
}

// asWrongRecord gives the error of a wrong record its wording and its exit status.
func asWrongRecord(err error) error {
	if wrong, ok := errors.AsType[*recheck.WrongRecord](err); ok {
		return wrongRecord{[]string{wrong.Reason}}
	}
	return err
}

// newRecordCheck puts a decision into words, which end with the note.
func newRecordCheck(review *ceremony.Review, d *recheck.Decision, note string) *recordCheck {
	record, f := review.Statement.(*trust.Record), d.Audit.Findings
	check := &recordCheck{
		Valid:          len(d.Wrong()) == 0,
		Wrong:          d.Wrong(),
		Epoch:          record.Epoch,
		Digest:         ceremony.Digest(record),
		Words:          ceremony.Words(ceremony.Digest(record)),
		Quarantined:    f.Quarantined,
		Base:           f.Base,
		KeyChanges:     review.Changes,
		StateRoot:      d.StateRoot,
		QuarantineRoot: f.QuarantineRoot,
		Effect:         impactOf(d, record),
	}
	var text strings.Builder
	writeAccount(&text, d, record, check.Effect)
	check.Description = review.DescribeChecked(text.String() + note)
	return check
}

// wrongRecord ends a check that ran to its end.
type wrongRecord struct{ reasons []string }

func (w wrongRecord) Error() string {
	return "the record is WRONG, so do not sign it: " + strings.Join(w.reasons, "; ")
}

func (wrongRecord) ExitCode() int { return output.StatusFound }
