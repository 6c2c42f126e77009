package certificate

import (
	"errors"
	"fmt"

	"meridian.example/cadastre/trust"
)

// WithoutVerdicts returns a copy of c that neither lists nor counts them, for VerifyRecord.
func (c *Certificate) WithoutVerdicts() *Certificate {
	bare := *c
	bare.Quarantine, bare.Unlisted = nil, 0
	return &bare
}

// VerifyRecord checks what WithoutVerdicts returned. It proves all that Verify does
// but the verdicts, which the caller must hold against the record's quarantine root.
func (c *Certificate) VerifyRecord(trusted *trust.Chain) (*Verified, error) {
	if c.Unlisted != 0 || len(c.Quarantine) > 0 {
		return nil, errors.New("the certificate should have come without verdicts")
	}
	v, err := c.verify(trusted)
	if err != nil {
		return nil, fmt.Errorf("the certificate is not valid: %w", err)
	}
	return v, nil
}
