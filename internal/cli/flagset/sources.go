package flagset

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/trust"
)

func AddSkipMirror(cmd *cobra.Command, names *[]string) {
	cmd.Flags().StringArrayVar(names, "skip-mirror", nil, "do not read the copy of the mirror with this `name`; its answer still counts (repeatable)")
}

func CheckSkipped(chain *trust.Chain, names []string) error {
	for _, name := range names {
		if !hasMirror(chain, name) {
			return fmt.Errorf("--skip-mirror: no epoch has a mirror named %q", name)
		}
	}
	return nil
}

// hasMirror looks in every epoch, since a recovery that is run again may have dropped the mirror by then.
func hasMirror(chain *trust.Chain, name string) bool {
	return slices.ContainsFunc(chain.Epochs(), func(e *trust.Epoch) bool {
		_, role := e.Cosigner(name)
		return role == trust.Mirror
	})
}

// Certificates names earlier recoveries' certificates.
type Certificates []string

func (f *Certificates) Add(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar((*[]string)(f), "certificate", nil, "the previous recovery's certificate `file`, needed only if entries before it are lost")
}

func (f Certificates) Read(into *provenlog.Sources) (err error) {
	into.Certificates, err = input.Each(f, func(path string) (*certificate.Certificate, error) {
		into.Verdicts = append(into.Verdicts, path+certificate.VerdictsSuffix)
		return input.ReadText(path, input.MaxEvidence, certificate.Parse)
	})
	return err
}

// Receipts are the files of members' receipts.
type Receipts []string

func (f *Receipts) Add(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar((*[]string)(f), "receipt", nil, "a member's receipt `file`, as evidence of what was saved (repeatable)")
}

// Read refuses a receipt that is not the chain's.
func (f Receipts) Read(chain *trust.Chain, into *provenlog.Sources) error {
	for _, path := range f {
		r, err := input.ReadText(path, input.MaxEvidence, receipt.Parse)
		if err != nil {
			return err
		}
		if _, err := r.Verify(chain); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		into.Receipts = append(into.Receipts, r)
	}
	return nil
}
