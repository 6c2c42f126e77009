package recovery

import (
	"context"
	"time"

	"meridian.example/cadastre/internal/archive/certificates"
)

// publishFor is short, since one mirror is enough and a silent one must not hold up the end.
const publishFor = 2 * time.Second

// shareCertificate gives the mirrors the certificate of a complete recovery, which stands even if none takes it.
func (r *recovery) shareCertificate(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, publishFor)
	defer cancel()
	took, err := certificates.Publish(ctx, r.atNewAddresses(r.Chain), r.certificate, r.LogKey)
	if len(took) == 0 {
		r.Log.Printf("no mirror took the certificate, so the public cannot fetch it yet: run cadastre certificate publish. %v", err)
	}
}
