package reader

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/base/bounded"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/incident/certified"
	"meridian.example/cadastre/internal/incident/recheck"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/trust"
)

type verifyFlags struct {
	trust   string
	logs    []string
	dir     string
	earlier flagset.Certificates
	workers flagset.Workers
}

func verifyCommand() *cobra.Command {
	var f verifyFlags
	cmd := &cobra.Command{
		Use:   "verify --trust FILE FILE",
		Short: "Check a certificate, a receipt, a saved answer or the evidence of a fork, offline",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if f.dir != "" && !f.replays() {
				return errors.New("--dir goes with --log, which names where the later entries are")
			}
			chain, err := input.ReadTrust(f.trust)
			if err != nil {
				return err
			}
			file, err := bounded.ReadFile(args[0], input.MaxEvidence)
			if err != nil {
				return err
			}
			return input.BlameFile(args[0], file, f.verify(cmd, chain, args[0], file))
		},
	}
	flagset.AddTrust(cmd, &f.trust)
	f.earlier.Add(cmd)
	f.workers.Add(cmd)
	cmd.Flags().Lookup("certificate").Usage = "a recovery's certificate `file`: says whether it undid a receipt or an answer (exit status 4), and supplies earlier verdicts to --log"
	cmd.Flags().StringArrayVar(&f.logs, "log", nil, "also recompute a certificate's roots from this copy of the log, a `directory` or URL (repeatable)")
	cmd.Flags().StringVar(&f.dir, "dir", "", "with --log, a `directory` in which you have audited, so that only later entries are read")
	return cmd
}

// replays reports whether the flags name a copy of the log, here or on workers.
func (f *verifyFlags) replays() bool { return len(f.logs)+len(f.workers.Workers) > 0 }

// verify checks a file of any kind.
func (f *verifyFlags) verify(cmd *cobra.Command, chain *trust.Chain, path string, file []byte) error {
	check := verifierOf(file)
	if check == nil {
		return f.verifyCertificate(cmd, chain, path, file)
	}
	if f.replays() {
		return errors.New("--log is only for certificates, and this is not one")
	}
	known, err := readKnownHistory(chain, f.earlier)
	if err != nil {
		return fmt.Errorf("--certificate: %w", err)
	}
	return check(cmd, known, file)
}

func verifyReceipt(cmd *cobra.Command, known certified.History, file []byte) error {
	r, err := receipt.Parse(file)
	if err != nil {
		return err
	}
	proven, err := r.Verify(known.Chain)
	if err != nil {
		return err
	}
	if known.Chain, err = known.Chain.Extend(r.Records...); err != nil {
		return err
	}
	f := known.FateOf(proven)
	err = output.Print(cmd, struct {
		Valid bool `json:"valid"`
		*receipt.Proven
		certified.Fate
	}{true, proven, f}, func(w io.Writer) {
		told := *proven
		if f.Undone() || f.Standing == history.Kept && told.LaterRecovery == known.Recovery.Epoch {
			told.LaterRecovery = 0 // the line above has the certificate's word
		}
		fmt.Fprint(w, describeFate(known, f, proven.Answer != nil), told.Describe())
	})
	if err != nil {
		return err
	}
	if proven.Answer != nil {
		if err := proven.Answer.Query.CheckVersion(known.Chain.Epoch(proven.Checkpoint.Epoch).Config.Rules); err != nil {
			return meaninglessError{fmt.Errorf("the proof is genuine, but shows nothing about any set, since %w", err)}
		}
	}
	return errorOfFates(known, f)
}

// meaninglessError ends the verification of an answer to a query that its checkpoint could not answer.
type meaninglessError struct{ error }

func (meaninglessError) ExitCode() int { return statusUndecided }

func verifyFork(cmd *cobra.Command, known certified.History, file []byte) error {
	f, err := receipt.ParseFork(file)
	if err != nil {
		return err
	}
	proven, err := f.Verify(known.Chain)
	if err != nil {
		return err
	}
	return output.Print(cmd, struct {
		Valid bool `json:"valid"`
		*receipt.ProvenFork
	}{true, proven}, func(w io.Writer) { fmt.Fprint(w, proven.Describe()) })
}

func (f *verifyFlags) verifyCertificate(cmd *cobra.Command, chain *trust.Chain, path string, file []byte) error {
	c, err := certificate.Parse(file)
	if err != nil {
		return fmt.Errorf("not a receipt, an answer with a proof, or a certificate that this release reads: %w", err)
	}
	v, err := certified.Verify(chain, path, c)
	if err != nil {
		return err
	}
	proven := v.Proven()
	notProven := v.NotProven()
	if !f.replays() {
		notProven = append([]string{"That the verdicts and the state root follow from the log. To replay a copy of it, add --log."}, notProven...)
	} else {
		changes, err := f.recompute(cmd, v)
		if err != nil {
			return err
		}
		proven = append(proven, fmt.Sprintf("Recomputed: replaying the log's %d changes, with every signature checked, gives the same verdicts and the same state root.", changes))
		if f.dir != "" {
			notProven = append(notProven, "That the progress in --dir is true. It is believed, so it must be your own.")
		}
	}
	r := v.Record
	return output.Print(cmd, map[string]any{
		"valid": true, "kind": "certificate", "registry": chain.Name(), "epoch": r.Epoch, "head": r.Head, "checkpoint": v.Opening.Number,
		"state_root": r.StateRoot, "quarantine_root": r.QuarantineRoot, "quarantined": v.Quarantined, "gives_up": r.GivesUp(),
		"recomputed": f.replays(), "proven": proven, "not_proven": notProven,
	}, func(w io.Writer) {
		fmt.Fprintf(w, "A valid certificate of the recovery that opened epoch %d of %s.\n", r.Epoch, chain.Name())
		output.PrintList(w, "\nProven:", proven)
		output.PrintList(w, "\nNot proven:", notProven)
	})
}

// recompute replays the copies that the flags name, and returns how many changes they hold.
func (f *verifyFlags) recompute(cmd *cobra.Command, v *certificate.Verified) (uint64, error) {
	sources := provenlog.Sources{Locations: f.logs}
	if err := f.earlier.Read(&sources); err != nil {
		return 0, err
	}
	log := progress.New(cmd.ErrOrStderr())
	pool, err := f.workers.Dial(cmd, log)
	if err != nil {
		return 0, err
	}
	sources.Attached = pool.Attached(f.logs)
	return recheck.Recompute(cmd.Context(), f.dir, pool, v, sources, log)
}
