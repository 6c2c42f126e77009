package incident

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/crypto/keyfile"
	"meridian.example/cadastre/internal/incident/baselist"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/commander"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/memberkeys"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/registry/found"
)

type recoverFlags struct {
	auditFlags
	logKey, roster, reason string
	trustees               flagset.Trustees
	poolKeys, replicas     []string
	deliver, operators     []string
	poolThreshold          uint8
	timeout                time.Duration

	cutAt       *checkpoint.Tree
	dropBases   []string
	keyDir      string
	wait        bool
	fenceAnyway bool
	memberKeys  []string
	members     []ceremony.MemberKey

	replicaConfigFiles []string
	replicaConfigs     []replicaConfig
	// formerReplicas are the URLs of the closing epoch's.
	formerReplicas []string
}

func recoverCommand() *cobra.Command {
	var f recoverFlags
	cmd := &cobra.Command{
		Use:   "recover --trust FILE --dir DIR --source DIR... (--new-keys DIR | --log-key FILE --pool-key KEY)",
		Short: "Stop writes, rebuild the legitimate state and open the next epoch", Args: cobra.NoArgs,
		Long: `Fence the witnesses and mirrors, which stops all writes, audit the log, and open
the next epoch on the legitimate state. It leaves DIR/certificate, and DIR/seed for
"cadastre replica --seed". Try "cadastre audit" with the same --dir first: it stops
nothing, and makes this quick.

The trustees follow with "cadastre trustee attend", through the mirrors' mailbox, which
--document-key opens. Read them the words that this prints. Files work too.

At each stop it says what is done, who must act and the next command.
Run it again, with the same --dir, to resume after any interruption. The exit status
is 0 when complete, 2 for a refusal, 3 while trustees' signatures are awaited, and 6
if the epoch is open but a replica did not take its seed, or documents are unread
or are to be erased again.`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			start := time.Now()
			options, err := f.options(cmd)
			if err != nil {
				return err
			}
			reached := f.advance(cmd, options)
			return printRecovery(cmd, f.dir, reached, time.Since(start))
		},
	}
	f.add(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.logKey, "log-key", "", "the new log key's `file`")
	flags.StringArrayVar(&f.poolKeys, "pool-key", nil, "a new registrar's public `key`, or its key file (repeatable)")
	flags.StringArrayVar(&f.operators, "operator", nil, "a new operator's public `key`, or its key file, for the record to name (repeatable)")
	flags.Uint8Var(&f.poolThreshold, "pool-threshold", 0, "how many registrar's keys must sign for the pool (default: as the trustees last set it)")
	flags.StringArrayVar(&f.replicas, "replica", nil, "a new replica's `URL` (repeatable; default: the old ones)")
	flags.StringArrayVar(&f.replicaConfigFiles, "replica-config", nil, "with --new-keys, a clean copy of the replicas' settings `file`, for the commands that start them (once, or once for each)")
	// --deliver saves copying the seed by hand, and sends the state while the epoch opens. It is off
	// because the trust file has no replica's key or private address. Turn it on for each new replica
	// that waits on another machine. See journal/finish.md.
	flags.StringArrayVar(&f.deliver, "deliver", nil, "send the seed to a new replica that runs with --await-seed, as `KEY@HOST:PORT` (repeatable)")
	flags.StringVar(&f.roster, "roster", "", "a roster `file`, as for init, to change witnesses, mirrors or trustees too")
	f.trustees.Add(cmd)
	flags.Var(flagset.CutAt{Tree: &f.cutAt}, "cut-at", "as a last resort, end the log at this history, which a refusal lists; saved updates may be lost")
	flagset.AddDropBase(cmd, &f.dropBases)
	flags.StringVar(&f.reason, "reason", "", "why, for the fence order")
	flags.DurationVar(&f.timeout, "timeout", recovery.DefaultPatience, "how long to wait for the new checkpoint's cosignatures")
	flags.StringVar(&f.keyDir, "new-keys", "", "make the new log, registrar's, replicas' and operator's keys in this `directory`, or use those that it has")
	flags.StringArrayVar(&f.memberKeys, "member-key", nil, "replace a member's keys, as `HOLDER=KEY`, by an order that trustees sign with the record (repeatable)")
	// --wait saves running the command again for each signature. It is off because signatures can take
	// days, and a script must get its status 3. Turn it on at a terminal, when the trustees are standing by.
	flags.BoolVar(&f.wait, "wait", false, "do not exit for the trustees' signatures, but go on as they appear in the mailbox, or in DIR/"+commander.InboxDir)
	// --fence-anyway stops an intruder's writes at once. It is off because honest writes then stay stopped until
	// the ruling is right and enough cosigners are up. Turn it on while forgeries go on. See journal/bugs/core-stock-and-offline-block-recovery.md.
	flags.BoolVar(&f.fenceAnyway, "fence-anyway", false, "stop writes at once, and only then try the ruling, the next epoch's cosigners and the disk")
	cmd.MarkFlagsOneRequired("log-key", "new-keys")
	cmd.MarkFlagsMutuallyExclusive("roster", "new-keys")
	cmd.MarkFlagsMutuallyExclusive("roster", "pool-key")
	cmd.MarkFlagsMutuallyExclusive("roster", "pool-threshold")
	return cmd
}

func (f *recoverFlags) options(cmd *cobra.Command) (o recovery.Options, err error) {
	auditor, ruling, err := f.auditor(cmd)
	if err != nil {
		return o, err
	}
	o = recovery.Options{Setup: auditor.Setup, Ruling: ruling, Reason: f.reason, FenceAnyway: f.fenceAnyway, Replicas: f.replicas, Patience: f.timeout}
	o.CutAt = f.cutAt
	if o.DropBases, err = baselist.ParseDrop(f.dropBases); err != nil {
		return o, err
	}
	if f.members, err = input.Each(f.memberKeys, memberkeys.Parse); err != nil {
		return o, err
	}
	o.Members = f.members
	if f.replicaConfigs, err = input.Each(f.replicaConfigFiles, readReplicaConfig); err != nil {
		return o, err
	}
	if f.keyDir != "" {
		if err := f.makeKeys(cmd.Context(), o.Setup); err != nil {
			return o, err
		}
	}
	if o.LogKey, err = keyfile.ReadSecret(f.logKey); err != nil {
		return o, err
	}
	if o.Operators, err = f.newOperators(); err != nil {
		return o, err
	}
	if o.Deliver, err = input.Each(f.deliver, peer.ParseMember); err != nil {
		return o, fmt.Errorf("--deliver: %w", err)
	}
	if o.Signatures, err = f.trustees.Read(); err != nil {
		return o, err
	}
	// A trustee's key may read documents, which spares the operator a --document-key.
	if o.Sources.Key == nil && len(o.Signatures.AtHand) > 0 {
		o.Sources.Key = o.Signatures.AtHand[0].Key
	}
	if err := f.readNewKeys(&o); err != nil {
		return o, err
	}
	return o, f.tryReplicaConfigs(&o)
}

func (f *recoverFlags) readNewKeys(o *recovery.Options) error {
	if f.roster != "" {
		roster, err := found.ReadRoster(f.roster)
		if err != nil {
			return err
		}
		if roster.Config.LogKey != o.LogKey.Public() || roster.Registry != o.Chain.Name() {
			return fmt.Errorf("%s must name the registry %s and the new log key %s", f.roster, o.Chain.Name(), o.LogKey.Public())
		}
		o.Config, o.Pool, o.RosterEpoch = &roster.Config, roster.Pool, roster.Epoch
		return nil
	}
	o.Pool = entry.Setup{TransferThreshold: f.poolThreshold, ManageThreshold: f.poolThreshold}
	for _, text := range f.poolKeys {
		key, err := input.ReadPublicKey(text)
		if err != nil {
			return fmt.Errorf("--pool-key: %w", err)
		}
		o.Pool.Contacts = append(o.Pool.Contacts, entry.Contact{Key: key, Roles: entry.AllRoles})
	}
	return nil
}

// recoveryResult is what recover prints under --json. Its own keys outrank the
// summary's, which is absent if this run needed no audit.
type recoveryResult struct {
	*findings.Summary
	*guide
	Status  string            `json:"status"`
	Error   string            `json:"error,omitempty"`
	Refusal *findings.Refusal `json:"refusal,omitempty"`
	Sign    string            `json:"sign,omitempty"`
	Seconds float64           `json:"seconds"`

	Epoch          uint64     `json:"epoch,omitempty"`
	Head           any        `json:"head,omitempty"`
	StateRoot      entry.Hash `json:"state_root,omitzero"`
	QuarantineRoot entry.Hash `json:"quarantine_root,omitzero"`
	Quarantined    int        `json:"quarantined"`
	Findings       string     `json:"findings"`
	Seed           string     `json:"seed,omitempty"`
	Certificate    string     `json:"certificate,omitempty"`
	Undelivered    []string   `json:"undelivered,omitempty"`
}

func printRecovery(cmd *cobra.Command, dir string, reached stop, took time.Duration) error {
	o, failure := reached.Outcome, reached.err
	if o == nil {
		return failure
	}
	result := recoveryResult{
		Status:      "complete",
		guide:       reached.guide,
		Seconds:     took.Seconds(),
		Undelivered: o.Undelivered,
		Findings:    filepath.Join(dir, workdir.FindingsFile),
	}
	if waiting, ok := errors.AsType[*ceremony.Waiting](failure); ok {
		result.Status = "waiting"
		result.Sign = waiting.File
		result.Error = failure.Error()
	} else if refusal, ok := errors.AsType[*findings.Refusal](failure); ok {
		result.Status = "refused"
		result.Refusal = refusal
		result.Error = failure.Error()
	} else if errors.As(failure, new(*recovery.Unfinished)) {
		result.Status = "unfinished"
		result.Error = failure.Error()
		failure = command.Unfinished(result.Error)
	} else if failure != nil {
		return failure
	}
	if failure == nil && len(o.Undelivered) > 0 {
		failure = command.Unfinished("the epoch is open, but these replicas did not take the seed: " + strings.Join(o.Undelivered, ", ") + ". Run the same command again")
		result.Error = failure.Error()
	}
	if f := o.Findings; f != nil {
		result.Summary = &f.Summary
		result.Head = f.Head
		result.Quarantined = f.Quarantined
	}
	if r := o.Record; r != nil {
		result.Epoch = r.Epoch
		result.Head = r.Head
		result.StateRoot = r.StateRoot
		result.QuarantineRoot = r.QuarantineRoot
	}
	if o.Verified != nil {
		result.Quarantined = o.Verified.Quarantined
		result.Seed = filepath.Join(dir, workdir.SeedDir)
		result.Certificate = filepath.Join(dir, recovery.CertificateFile)
	}
	return errors.Join(failure, output.Print(cmd, result, func(w io.Writer) { reached.write(w, dir) }))
}
