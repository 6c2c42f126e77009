package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/crypto/keyfile"
	"meridian.example/cadastre/internal/incident/baselist"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/commander"
	"meridian.example/cadastre/internal/incident/upkeep"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/replica/operator"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/registry/found"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func upkeepCommand() *cobra.Command {
	var job upkeep.Job
	var trustFile, logKey, roster string
	var dropBases []string
	var trustees flagset.Trustees
	var wait bool
	cmd := &cobra.Command{
		Use: "upkeep --trust FILE --dir DIR (--log-key KEY | --roster FILE | --newest-rules | --newest-record | --drop-base DIGEST)", Args: cobra.NoArgs,
		Short: "Rotate the log key, change the witnesses, mirrors or trustees, or adopt new rules",
		Long: `Open a new epoch with another log key, or with the witnesses, mirrors, trustees and
replicas' URLs of a roster. The trustees sign a fence order and then a record. Writes
stop between the two, and reads go on. If a key was stolen, use "cadastre recover".

The new epoch adopts the newest version of the rules if every replica knows it.
One upkeep gives an outdated registry its writes back. With no mirrors it needs --roster.
The record carries on the bases that the trustees have vouched for. The first that does
is of version 3, which needs the replicas, the cosigners and members' programs upgraded.

The trustees see the whole change before the fence, with "cadastre trustee attend",
through the mirrors' mailbox. Read them the words that this prints. Files work too.

Run it again, with the same --dir, to resume. The exit status is 3 while trustees'
signatures are awaited.`,
	}
	flags := cmd.Flags()
	flagset.AddTrust(cmd, &trustFile)
	flags.StringVar(&job.Dir, "dir", "", "a `directory` for the statements of this one change")
	flags.StringVar(&logKey, "log-key", "", "the new log key's public `key`")
	flags.StringVar(&roster, "roster", "", "a roster `file`, as for init; its registrars are ignored")
	// --newest-rules fails an upkeep before its fence unless every replica knows the newest rules. It is off
	// so that a key can be rotated in the middle of an upgrade. Turn it on for an upkeep that is only for the rules.
	flags.BoolVar(&job.NewestRules, "newest-rules", false, "adopt the newest version of the rules, or do nothing")
	// --newest-record gives the record its head's edge, without which a backup of before it allows no recovery. It is off because programs of
	// releases before 0.16.0 then stop. Turn it on once members have upgraded, if the trustees hold no sittings. See journal/record-v3.md.
	flags.BoolVar(&job.NewestRecord, "newest-record", false, "make the record of version 3 even with no base to carry on, or do nothing")
	flagset.AddDropBase(cmd, &dropBases)
	flags.StringArrayVar(&job.Sources, "source", nil, "a copy of the log, by `directory or URL`, if the replicas' and mirrors' URLs do not do (repeatable)")
	// --without-old-witnesses finishes an upkeep whose old witnesses left after the fence. It is off because a pause that only they keep
	// is then lost. Turn it on when the upkeep asks for it and they cannot return. See journal/bugs/ops-upkeep-after-restore-drops-the-pause.md.
	withoutOld := flags.Bool("without-old-witnesses", false, "go on if the old witnesses are gone for good, and lose any pause or hold that only they keep")
	trustees.Add(cmd)
	// --wait keeps the stop of writes as short as the trustees' answers. It is off because signatures can take days,
	// and a script must get its status 3. Turn it on at a terminal, when the trustees attend. See journal/proposals.md.
	flags.BoolVar(&wait, "wait", false, "do not exit for the trustees' signatures, but go on as they appear in the mailbox, or in DIR/"+commander.InboxDir)
	flags.StringVar(&job.Reason, "reason", "", "why, for the fence order")
	command.Require(cmd, "dir")
	cmd.MarkFlagsOneRequired("log-key", "roster", "newest-rules", "newest-record", "drop-base")
	cmd.MarkFlagsMutuallyExclusive("log-key", "roster")
	return withOperator(cmd, func(_ context.Context, c *operator.Client, _ []string) (err error) {
		job.Replica, c.WithoutOldWitnesses = c, *withoutOld
		job.Log = progress.New(cmd.ErrOrStderr())
		if job.Chain, err = input.ReadTrust(trustFile); err != nil {
			return err
		}
		if err := setEdit(&job, logKey, roster); err != nil {
			return err
		}
		if job.DropBases, err = baselist.ParseDrop(dropBases); err != nil {
			return err
		}
		if job.Trustees, err = trustees.Read(); err != nil {
			return err
		}
		desk := &commander.Desk{Dir: job.Dir, Log: job.Log, Key: c.OperatorKey, KeyFlag: "--key", Waits: wait}
		defer desk.Close()
		record, err := runUpkeep(cmd.Context(), job, desk)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), upkeepTimeout(&job))
		defer cancel()
		file := filepath.Join(job.Dir, upkeep.TrustFile)
		var paused *api.Pause
		since := sinceOpening(ctx, job.Chain, record)
		if report, err := c.Report(ctx); err == nil { // The epoch is open, whether or not the replica still answers.
			paused = report.Paused
		}
		return output.Print(cmd, map[string]any{
			"status": "complete",
			"paused": paused,
			"epoch":  record.Epoch,
			"head":   record.Head,
			"rules":  record.Config.Rules,
			"trust":  file,
		}, func(w io.Writer) {
			if since != "" {
				fmt.Fprintf(w, "This upkeep has opened epoch %d, but %s.\n", record.Epoch, since)
				return
			}
			if outdated := record.CheckWritable(); outdated != nil { // an earlier release drafted it
				fmt.Fprintf(w, "Epoch %d is open, but %v, with a new --dir.\n", record.Epoch, outdated)
				return
			}
			fmt.Fprintf(w, "Epoch %d is open, under version %d of the rules, and writes have resumed. Old trust files still work; the newest is %s.\n",
				record.Epoch, record.Config.Rules, file)
			if paused != nil {
				fmt.Fprintf(w, "Transfers stay refused until \"cadastre operator resume\": %s.\n", paused)
			}
		})
	})
}

// runUpkeep runs the job again with each signature that comes back. Only the runs have a time limit, and not the waits between them.
func runUpkeep(ctx context.Context, job upkeep.Job, desk *commander.Desk) (*trust.Record, error) {
	job.Propose = desk.Propose
	given, shown := job.Trustees.Copies, trust.Hash{}
	for {
		job.Trustees.Returned = ceremony.ReadInbox(desk.Inbox())
		running, cancel := context.WithTimeout(ctx, upkeepTimeout(&job))
		record, failure := upkeep.Run(running, job)
		cancel()
		waiting, waits := errors.AsType[*ceremony.Waiting](failure)
		if !waits {
			return record, failure
		}
		copies, err := desk.Collect(ctx, waiting)
		if err != nil {
			return nil, err
		}
		if digest := waiting.Statement().Digest(); copies == nil && digest != shown {
			shown = digest
			job.Log.Printf("%s", upkeepInstructions(waiting, desk))
		}
		if copies == nil && desk.Waits {
			copies = desk.Await(ctx, waiting, func() {}, desk.IsOvertaken)
		}
		if copies == nil && desk.IsOvertaken() {
			return nil, fmt.Errorf("another recovery or upkeep has closed epoch %d meanwhile: if this change is still wanted, run it with a new --dir", waiting.Chain.Current().Number)
		}
		if copies == nil {
			return nil, failure
		}
		job.Trustees.Copies = slices.Concat(given, copies)
	}
}

func upkeepInstructions(w *ceremony.Waiting, desk *commander.Desk) string {
	status := desk.Status()
	if status == nil {
		return fmt.Sprintf("%s is drafted. Read its words aloud to the trustees: %s", w.File, ceremony.Words(w.Statement().Digest()))
	}
	return fmt.Sprintf("%s is drafted. %s\nA trustee who cannot use the mailbox signs a copy of it with `cadastre trustee sign`. Put that in %s.",
		w.File, commander.Instructions(status, desk.Waits), desk.Inbox())
}

// upkeepTimeout allows for keys in agents. Each trustee signs twice. The operator signs for
// each connection, which does not outlast a trustee's pause, and for any documents that it moves.
func upkeepTimeout(job *upkeep.Job) time.Duration {
	limit := operatorTimeout + 5*keyfile.TimeToSign(job.Replica.OperatorKey)
	for _, trustee := range job.Trustees.AtHand {
		limit += 2 * keyfile.TimeToSign(trustee.Key)
	}
	return limit
}

// sinceOpening says what has ended the epoch of an upkeep that is being run again, or returns "". A replica may not know yet.
func sinceOpening(ctx context.Context, chain *trust.Chain, record *trust.Record) string {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	witnesses := cosign.NewClient(nil)
	defer witnesses.Close()
	chain, _ = chain.Salvage(record) // the survey fills a gap
	heard := gate.Survey{}
	shown, _ := witnesses.Survey(ctx, chain, heard) // what fewer than a quorum show is signed all the same
	switch {
	case shown.Fence != nil && shown.Fence.Epoch >= record.Epoch:
		if cosigners.SurveyedWrites(shown, heard) != cosigners.Stopped {
			return fmt.Sprintf("the trustees have since signed a fence of epoch %d, which too few witnesses are known to hold, so writes may go on", shown.Fence.Epoch)
		}
		return fmt.Sprintf("the trustees have since fenced epoch %d, so writes are stopped until the next opens", shown.Fence.Epoch)
	case shown.Chain.Current().Number > record.Epoch:
		return fmt.Sprintf("epoch %d has followed, and has a newer trust file", shown.Chain.Current().Number)
	}
	return ""
}

// setEdit tells the job what the flags change in the config.
func setEdit(job *upkeep.Job, logKey, rosterFile string) error {
	if rosterFile == "" && logKey == "" {
		job.Edit = func(*trust.Config) {}
		return nil
	}
	if rosterFile == "" {
		key, err := sig.ParsePublicKey(logKey)
		if err != nil {
			return fmt.Errorf("--log-key takes the public key that `cadastre key show` prints: %w", err)
		}
		job.Edit = func(c *trust.Config) { c.LogKey = key }
		return nil
	}
	roster, err := found.ReadRoster(rosterFile)
	if err != nil {
		return err
	}
	if roster.Registry != job.Chain.Name() {
		return fmt.Errorf("%s is for the registry %s, not %s", rosterFile, roster.Registry, job.Chain.Name())
	}
	job.RosterEpoch = roster.Epoch
	job.Edit = func(c *trust.Config) {
		roster.Config.Rules = c.Rules // a roster names no version
		*c = roster.Config.Clone()
	}
	return nil
}
