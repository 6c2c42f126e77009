package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/ceremony"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/found"
	"meridian.example/cadastre/internal/peer"
	"meridian.example/cadastre/internal/recovery"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func init() { register(recoverCommand) }

type recoverFlags struct {
	auditFlags
	logKey, roster, reason                  string
	trusteeKeys, signed, poolKeys, replicas []string
	deliver                                 []string
	poolThreshold                           uint8
	timeout                                 time.Duration

	keyDir     string
	wait       bool
	memberKeys []string
	members    []ceremony.MemberKey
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

At each stop it says what is done, who must act and the next command.
Run it again, with the same --dir, to resume after any interruption. The exit status
is 0 when complete, 2 for a refusal, and 3 while trustees' signatures are awaited.`,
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
	flags.Uint8Var(&f.poolThreshold, "pool-threshold", 0, "how many registrar's keys must sign for the pool (default: as the trustees last set it)")
	flags.StringArrayVar(&f.replicas, "replica", nil, "a new replica's `URL` (repeatable; default: the old ones)")
	// --deliver saves copying the seed by hand, and sends the state while the epoch opens. It is off
	// because the trust file has no replica's key or private address. Turn it on for each new replica
	// that waits on another machine. See journal/finish.md.
	flags.StringArrayVar(&f.deliver, "deliver", nil, "send the seed to a new replica that runs with --await-seed, as `KEY@HOST:PORT` (repeatable)")
	flags.StringVar(&f.roster, "roster", "", "a roster `file`, as for init, to change witnesses, mirrors or trustees too")
	flags.StringArrayVar(&f.trusteeKeys, "trustee-key", nil, "the key `file` of a trustee who is at hand (repeatable)")
	flags.StringArrayVar(&f.signed, "signed", nil, "a copy of DIR/fence or DIR/record that a trustee signed apart (repeatable)")
	flags.StringVar(&f.reason, "reason", "", "why, for the fence order")
	flags.DurationVar(&f.timeout, "timeout", recovery.DefaultPatience, "how long to wait for the new checkpoint's cosignatures")
	flags.StringVar(&f.keyDir, "new-keys", "", "make the new log, registrar's, replicas' and operator's keys in this `directory`, or use those that it has")
	flags.StringArrayVar(&f.memberKeys, "member-key", nil, "replace a member's keys, as `HOLDER=KEY`, by an order that trustees sign with the record (repeatable)")
	flags.BoolVar(&f.wait, "wait", false, "do not exit for the trustees' signatures, but go on as their copies appear in DIR/"+inboxDir)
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
	o = recovery.Options{Auditor: *auditor, Ruling: ruling, Reason: f.reason, Replicas: f.replicas, Patience: f.timeout}
	if f.members, err = each(f.memberKeys, parseMemberKey); err != nil {
		return o, err
	}
	if f.keyDir != "" {
		if err := f.makeKeys(o.Chain); err != nil {
			return o, err
		}
	}
	if o.LogKey, err = sig.ReadKeyFile(f.logKey); err != nil {
		return o, err
	}
	if o.Deliver, err = each(f.deliver, peer.ParseMember); err != nil {
		return o, fmt.Errorf("--deliver: %w", err)
	}
	if o.Signatures, err = readSignatures(f.trusteeKeys, f.signed); err != nil {
		return o, err
	}
	if o.Sources.Key == nil && len(o.Signatures.AtHand) > 0 {
		o.Sources.Key = o.Signatures.AtHand[0].Key
	}
	return o, f.readNewKeys(&o)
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
		o.Config, o.Pool = &roster.Config, roster.Pool
		return nil
	}
	o.Pool = entry.Setup{TransferThreshold: f.poolThreshold, ManageThreshold: f.poolThreshold}
	for _, text := range f.poolKeys {
		key, err := readPublicKey(text)
		if err != nil {
			return fmt.Errorf("--pool-key: %w", err)
		}
		o.Pool.Contacts = append(o.Pool.Contacts, entry.Contact{Key: key, Roles: entry.AllRoles})
	}
	return nil
}

// A stop is how far a recovery came. Its guide is nil after an ordinary failure.
type stop struct {
	*recovery.Outcome
	guide *guide
	err   error
}

// advance runs the recovery, and again whenever more signatures have come back.
func (f *recoverFlags) advance(cmd *cobra.Command, options recovery.Options) stop {
	inbox, given := filepath.Join(f.dir, inboxDir), options.Signatures.Copies
	told := map[string]bool{}
	for {
		reached := f.runOnce(cmd, options)
		waiting, ok := errors.AsType[*ceremony.Waiting](reached.err)
		if !ok {
			return reached
		}
		if err := durable.MkdirAll(inbox, 0o755); err != nil {
			return stop{err: err}
		}
		for shown := false; ; shown = true {
			copies, useless := waiting.Returned(inbox)
			for _, why := range useless {
				if !told[why] {
					options.Log.Printf("%s", why)
				}
				told[why] = true
			}
			options.Signatures.Copies = slices.Concat(given, copies)
			if copies != nil {
				break
			}
			if !f.wait {
				return reached
			}
			if !shown {
				reached.write(cmd.ErrOrStderr(), f.dir)
			}
			select {
			case <-time.After(inboxPoll):
			case <-cmd.Context().Done():
				reached.guide = nil
				return reached
			}
		}
	}
}

// inboxPoll is how often --wait looks for signed copies.
const inboxPoll = 500 * time.Millisecond

func (f *recoverFlags) runOnce(cmd *cobra.Command, options recovery.Options) stop {
	outcome, failure := recovery.Run(cmd.Context(), options)
	waiting, waits := errors.AsType[*ceremony.Waiting](failure)
	if refusal, refused := errors.AsType[*audit.Refusal](failure); refused {
		return stop{outcome, f.refusalGuide(cmd, refusal), failure}
	} else if failure != nil && !waits {
		return stop{err: failure}
	}
	record, travelling := outcome.Record, ""
	if waits {
		record, _ = waiting.Statement().(*trust.Record)
		travelling = waiting.File
	}
	var order *client.Change
	var err error
	if record != nil {
		order, err = f.gatherOrder(record, options.Signatures, travelling)
	}
	switch {
	case err != nil && waits:
		return stop{err: fmt.Errorf("the record is drafted, but not the order on members' keys. Run again once this is put right: %w", err)}
	case err != nil:
		return stop{err: fmt.Errorf("epoch %d is open, but the order on members' keys is not drafted. Run again once this is put right: %w", record.Epoch, err)}
	case waits:
		guide, err := f.waitingGuide(cmd, waiting, order)
		return stop{outcome, guide, cmp.Or[error](err, guidedWait{waiting})}
	}
	guide, err := f.finalGuide(outcome, order)
	return stop{outcome, guide, err}
}

func (s stop) write(w io.Writer, dir string) {
	if s.Findings != nil {
		writeFindings(w, dir, s.Findings)
	}
	if s.guide != nil {
		s.guide.write(w)
	}
}

// recoveryResult is what recover prints under --json. Its own keys outrank the
// summary's, which is absent if this run needed no audit.
type recoveryResult struct {
	*audit.Summary
	*guide
	Status  string         `json:"status"`
	Error   string         `json:"error,omitempty"`
	Refusal *audit.Refusal `json:"refusal,omitempty"`
	Sign    string         `json:"sign,omitempty"`
	Seconds float64        `json:"seconds"`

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
	result := recoveryResult{Status: "complete", guide: reached.guide, Seconds: took.Seconds(), Undelivered: o.Undelivered, Findings: filepath.Join(dir, audit.FindingsFile)}
	if waiting, ok := errors.AsType[*ceremony.Waiting](failure); ok {
		result.Status, result.Sign, result.Error = "waiting", waiting.File, failure.Error()
	} else if refusal, ok := errors.AsType[*audit.Refusal](failure); ok {
		result.Status, result.Refusal, result.Error = "refused", refusal, failure.Error()
	} else if failure != nil {
		return failure
	}
	if f := o.Findings; f != nil {
		result.Summary, result.Head, result.Quarantined = &f.Summary, f.Head, f.Quarantined
	}
	if r := o.Record; r != nil {
		result.Epoch, result.Head, result.StateRoot, result.QuarantineRoot = r.Epoch, r.Head, r.StateRoot, r.QuarantineRoot
	}
	if o.Verified != nil {
		result.Quarantined, result.Seed, result.Certificate = o.Verified.Quarantined, filepath.Join(dir, audit.SeedDir), filepath.Join(dir, recovery.CertificateFile)
	}
	return errors.Join(failure, output(cmd, result, func(w io.Writer) { reached.write(w, dir) }))
}
