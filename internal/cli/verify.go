package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/progress"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/trust"
)

func init() { register(verifyCommand) }

func verifyCommand() *cobra.Command {
	var trustFile string
	var logs []string
	var earlier certificateFlag
	var workers workerFlags
	cmd := &cobra.Command{
		Use: "verify --trust FILE FILE", Short: "Check a certificate, a receipt, a saved answer or the evidence of a fork, offline", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			chain, err := readTrust(trustFile)
			if err != nil {
				return err
			}
			_, err = readText(args[0], maxEvidence, func(file []byte) (none struct{}, err error) {
				verify := verifierOf(file)
				if verify == nil {
					return none, verifyCertificate(cmd, chain, args[0], file, logs, earlier, workers)
				}
				if len(logs)+len(workers.workers) > 0 {
					return none, errors.New("--log is only for certificates, and this is not one")
				}
				known, err := readHindsight(chain, earlier)
				if err != nil {
					return none, fmt.Errorf("--certificate: %w", err)
				}
				return none, verify(cmd, known, file)
			})
			return err
		},
	}
	trustFlag(cmd, &trustFile)
	earlier.add(cmd)
	workers.add(cmd)
	cmd.Flags().Lookup("certificate").Usage = "a recovery's certificate `file`: says whether it undid a receipt or an answer (exit status 4), and supplies earlier verdicts to --log"
	cmd.Flags().StringArrayVar(&logs, "log", nil, "also recompute a certificate's roots from this copy of the log, a `directory` or URL (repeatable)")
	return cmd
}

func verifyReceipt(cmd *cobra.Command, known hindsight, file []byte) error {
	r, err := receipt.Parse(file)
	if err != nil {
		return err
	}
	proven, err := r.Verify(known.chain)
	if err != nil {
		return err
	}
	f := known.fateOf(proven)
	err = output(cmd, struct {
		Valid bool `json:"valid"`
		*receipt.Proven
		fate
	}{true, proven, f}, func(w io.Writer) {
		told := *proven
		if f.undone() || f.Standing == history.Kept && told.LaterRecovery == known.recovery.Epoch {
			told.LaterRecovery = 0 // the line above has the certificate's word
		}
		fmt.Fprint(w, known.describe(f, proven), told.Describe())
	})
	if err == nil && f.undone() {
		return undoneError{known.recovery.Epoch}
	}
	return err
}

func verifyFork(cmd *cobra.Command, known hindsight, file []byte) error {
	f, err := receipt.ParseFork(file)
	if err != nil {
		return err
	}
	proven, err := f.Verify(known.chain)
	if err != nil {
		return err
	}
	return output(cmd, struct {
		Valid bool `json:"valid"`
		*receipt.ProvenFork
	}{true, proven}, func(w io.Writer) { fmt.Fprint(w, proven.Describe()) })
}

func verifyCertificate(cmd *cobra.Command, chain *trust.Chain, path string, file []byte, logs []string, earlier certificateFlag, workers workerFlags) error {
	c, err := certificate.Parse(file)
	if err != nil {
		return fmt.Errorf("not a receipt, an answer with a proof, or a certificate that this release reads: %w", err)
	}
	v, err := readCertified(chain, path, c)
	if err != nil {
		return err
	}
	proven, notProven := v.Proven(), v.NotProven()
	recompute := len(logs)+len(workers.workers) > 0
	if !recompute {
		notProven = append([]string{"That the verdicts and the state root follow from the log. To replay a copy of it, add --log."}, notProven...)
	} else {
		sources := audit.Sources{Locations: logs}
		if err := earlier.read(&sources); err != nil {
			return err
		}
		log := progress.New(cmd.ErrOrStderr())
		pool, err := workers.dial(cmd, log)
		if err != nil {
			return err
		}
		sources.Attached = pool.Attached(logs)
		changes, err := audit.RecomputeOn(cmd.Context(), pool, v, sources, log)
		if err != nil {
			return err
		}
		proven = append(proven, fmt.Sprintf("Recomputed: replaying the log's %d changes, with every signature checked, gives the same verdicts and the same state root.", changes))
	}
	r := v.Record
	return output(cmd, map[string]any{
		"valid": true, "kind": "certificate", "registry": chain.Name(), "epoch": r.Epoch, "head": r.Head, "checkpoint": v.Opening.Number,
		"state_root": r.StateRoot, "quarantine_root": r.QuarantineRoot, "quarantined": v.Quarantined, "gives_up": r.GivesUp(),
		"recomputed": recompute, "proven": proven, "not_proven": notProven,
	}, func(w io.Writer) {
		fmt.Fprintf(w, "A valid certificate of the recovery that opened epoch %d of %s.\n\nProven:\n", r.Epoch, chain.Name())
		for _, line := range proven {
			fmt.Fprintln(w, "  -", line)
		}
		fmt.Fprintln(w, "\nNot proven:")
		for _, line := range notProven {
			fmt.Fprintln(w, "  -", line)
		}
	})
}
