// Package certified says, offline, what recoveries' certificates make of a receipt, an answer or a history from before them.
package certified

import (
	"fmt"
	"io"
	"os"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// A History is what a verifier knows: a chain, and perhaps the verdicts of the
// latest recovery whose certificate it was given.
type History struct {
	Chain *trust.Chain
	// Recovery is nil without a certificate.
	Recovery *trust.Record
	Verdicts *verdict.Store

	// headIsWitnessed says that the certificate shows a quorum's cosignatures on that recovery's head.
	headIsWitnessed bool
}

// Verify verifies a certificate, with the file of its verdicts if it lists none.
func Verify(chain *trust.Chain, path string, c *certificate.Certificate) (*certificate.Verified, error) {
	var verdicts io.Reader
	if c.Unlisted > 0 {
		// Anyone can take the verdicts out of a certificate and call them unlisted.
		f, err := archive.OpenQuarantine(path + certificate.VerdictsSuffix)
		if err != nil {
			return nil, fmt.Errorf("it lists no verdicts, so it needs the file of them that was published with it: %w", err)
		}
		defer f.Close()
		verdicts = f
	}
	return c.VerifyApart(chain, verdicts)
}

// Add verifies the certificate at path against a trust file, and learns its epochs and verdicts.
func (h *History) Add(trusted *trust.Chain, path string, c *certificate.Certificate) error {
	v, err := Verify(trusted, path, c)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if h.Chain, err = h.Chain.Extend(c.Records...); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if h.Recovery != nil && h.Recovery.Epoch >= v.Record.Epoch {
		return nil // a later quarantine includes the earlier ones
	}
	h.Recovery, h.headIsWitnessed = v.Record, c.Cosigned != nil
	h.Verdicts = c.Quarantine.Store()
	if c.Unlisted > 0 {
		h.Verdicts, err = archive.LoadQuarantine(path+certificate.VerdictsSuffix, os.TempDir(), v.Record.QuarantineRoot)
		if err != nil {
			return err
		}
	}
	if h.Verdicts.Root() != v.Record.QuarantineRoot {
		return fmt.Errorf("the verdicts of %s could not be read again: check the file, and the room in %s", path, os.TempDir())
	}
	return nil
}
