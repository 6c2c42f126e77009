package recovery

import (
	"context"

	"meridian.example/cadastre/internal/archive/certificates"
)

// shareCertificate gives the mirrors the certificate of a complete recovery, which stands even if none takes it.
func (r *recovery) shareCertificate(ctx context.Context) {
	took, err := certificates.Publish(ctx, r.atNewAddresses(r.Chain), r.certificate, r.LogKey)
	if len(took) == 0 {
		r.Log.Printf("no mirror took the certificate, so the public cannot fetch it yet: run cadastre certificate publish. %v", err)
	}
}
