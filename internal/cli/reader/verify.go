package reader

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/internal/base/bounded"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/incident/certified"
	"meridian.example/cadastre/internal/incident/recheck"
	"meridian.example/cadastre/internal/incident/verifying"
	"meridian.example/cadastre/internal/provenlog"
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
	report, err := f.check(cmd, chain, path, file)
	if err != nil {
		return err
	}
	return cmp.Or(output.Print(cmd, report.Value, report.Print), report.Doubt)
}

func (f *verifyFlags) check(cmd *cobra.Command, chain *trust.Chain, path string, file []byte) (none verifying.Report, _ error) {
	check := checkOf(file)
	if check == nil {
		return f.checkCertificate(cmd, chain, path, file)
	}
	if f.replays() {
		return none, errors.New("--log is only for certificates, and this is not one")
	}
	known, err := readKnownHistory(chain, f.earlier)
	if err != nil {
		return none, fmt.Errorf("--certificate: %w", err)
	}
	return check(known, file)
}

func readKnownHistory(chain *trust.Chain, paths []string) (certified.History, error) {
	h := certified.History{Chain: chain}
	for _, path := range paths {
		c, err := input.ReadText(path, input.MaxEvidence, certificate.Parse)
		if err != nil {
			return h, err
		}
		if err := h.Add(chain, path, c); err != nil {
			return h, err
		}
	}
	return h, nil
}

func (f *verifyFlags) checkCertificate(cmd *cobra.Command, chain *trust.Chain, path string, file []byte) (none verifying.Report, _ error) {
	c, err := verifying.ParseCertificate(file)
	if err != nil {
		return none, err
	}
	v, err := certified.Verify(chain, path, c)
	if err != nil {
		return none, err
	}
	if !f.replays() {
		return verifying.OfCertificate(chain, v, nil), nil
	}
	done, err := f.recompute(cmd, v)
	if err != nil {
		return none, err
	}
	return verifying.OfCertificate(chain, v, &verifying.Replay{Changes: done.Changes, Uncompared: done.Uncompared, Resumed: f.dir != ""}), nil
}

// recompute replays the copies that the flags name.
func (f *verifyFlags) recompute(cmd *cobra.Command, v *certificate.Verified) (*recheck.Recomputed, error) {
	sources := provenlog.Sources{Locations: f.logs}
	if err := f.earlier.Read(&sources); err != nil {
		return nil, err
	}
	log := progress.New(cmd.ErrOrStderr())
	pool, err := f.workers.Dial(cmd, log)
	if err != nil {
		return nil, err
	}
	sources.Attached = pool.Attached(f.logs)
	return recheck.Recompute(cmd.Context(), f.dir, pool, v, sources, log)
}
