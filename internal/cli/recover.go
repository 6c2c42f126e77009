package cli

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/ceremony"
	"meridian.example/cadastre/internal/command"
	"meridian.example/cadastre/internal/found"
	"meridian.example/cadastre/internal/peer"
	"meridian.example/cadastre/internal/recovery"
	"meridian.example/cadastre/sig"
)

func init() { register(recoverCommand) }

type recoverFlags struct {
	auditFlags
	logKey, roster, reason                  string
	trusteeKeys, signed, poolKeys, replicas []string
	deliver                                 []string
	poolThreshold                           uint8
	timeout                                 time.Duration
}

func recoverCommand() *cobra.Command {
	var f recoverFlags
	cmd := &cobra.Command{
		Use:   "recover --trust FILE --dir DIR --source DIR... --log-key FILE --pool-key KEY",
		Short: "Stop writes, rebuild the legitimate state and open the next epoch", Args: cobra.NoArgs,
		Long: `Fence the witnesses and mirrors, which stops all writes, audit the log, and open
the next epoch on the legitimate state. It leaves DIR/certificate, and DIR/seed for
"cadastre replica --seed". Try "cadastre audit" with the same --dir first: it stops
nothing, and makes this quick.

Run it again, with the same --dir, to resume after any interruption. The exit status
is 0 when complete, 2 for a refusal, and 3 while trustees' signatures are awaited.`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			start := time.Now()
			options, err := f.options(cmd)
			if err != nil {
				return err
			}
			outcome, err := recovery.Run(cmd.Context(), options)
			return printRecovery(cmd, f.dir, outcome, err, time.Since(start))
		},
	}
	f.add(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.logKey, "log-key", "", "the new log key's `file`")
	flags.StringArrayVar(&f.poolKeys, "pool-key", nil, "a new registrar's public `key`, or its key file (repeatable)")
	flags.Uint8Var(&f.poolThreshold, "pool-threshold", 0, "how many registrar's keys must sign for the pool (default: as the trustees last set it)")
	flags.StringArrayVar(&f.replicas, "replica", nil, "a new replica's `URL` (repeatable; default: the old ones)")
	flags.StringArrayVar(&f.deliver, "deliver", nil, "send the seed to a new replica that runs with --await-seed, as `KEY@HOST:PORT` (repeatable)")
	flags.StringVar(&f.roster, "roster", "", "a roster `file`, as for init, to change witnesses, mirrors or trustees too")
	flags.StringArrayVar(&f.trusteeKeys, "trustee-key", nil, "the key `file` of a trustee who is at hand (repeatable)")
	flags.StringArrayVar(&f.signed, "signed", nil, "a copy of DIR/fence or DIR/record that a trustee signed apart (repeatable)")
	flags.StringVar(&f.reason, "reason", "", "why, for the fence order")
	flags.DurationVar(&f.timeout, "timeout", recovery.DefaultPatience, "how long to wait for the new checkpoint's cosignatures")
	command.Require(cmd, "log-key")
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
	return o, f.newKeys(&o)
}

func (f *recoverFlags) newKeys(o *recovery.Options) error {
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

// recoveryResult is what recover prints under --json. Its own keys outrank the
// summary's, which is absent if this run needed no audit.
type recoveryResult struct {
	*audit.Summary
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

func printRecovery(cmd *cobra.Command, dir string, o *recovery.Outcome, failure error, took time.Duration) error {
	result := recoveryResult{Status: "complete", Seconds: took.Seconds(), Undelivered: o.Undelivered, Findings: filepath.Join(dir, audit.FindingsFile)}
	if waiting, ok := errors.AsType[*ceremony.Waiting](failure); ok {
		result.Status, result.Sign, result.Error = "waiting", waiting.File, failure.Error()
	} else if result.Refusal, ok = errors.AsType[*audit.Refusal](failure); ok {
		result.Status, result.Error = "refused", failure.Error()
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
	return errors.Join(failure, output(cmd, result, func(w io.Writer) {
		if o.Findings != nil {
			writeFindings(w, dir, o.Findings)
		}
		switch {
		case o.Verified == nil:
			return
		case o.Earlier:
			fmt.Fprintf(w, "The recovery in %s had already opened epoch %d, and nothing was done now. Another recovery needs a new --log-key.\n", dir, result.Epoch)
		default:
			fmt.Fprintf(w, "\nEpoch %d is open, with state root %s.\n", result.Epoch, result.StateRoot)
		}
		publish := result.Certificate
		if !o.Verified.Listed {
			publish += " with " + result.Certificate + certificate.VerdictsSuffix
		}
		fmt.Fprintf(w, "Publish %s, and start fresh replicas with the new log key and --seed %s\n", publish, result.Seed)
		for _, address := range o.Undelivered {
			fmt.Fprintf(w, "The replica at %s did not take the seed. Unless it has one, run this again, or copy the seed to it.\n", address)
		}
	}))
}
