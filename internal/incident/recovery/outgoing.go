package recovery

import (
	"context"

	"meridian.example/cadastre/internal/cosigners"
	"meridian.example/cadastre/trust"
)

// handingOver returns the old mirrors from which the new ones can be fed their documents.
// Writes are stopped meanwhile, so it asks none if any mirror stays.
func (r *recovery) handingOver(ctx context.Context, chain *trust.Chain) []trust.Cosigner {
	old := chain.Epoch(r.Record.Epoch - 1).Config.Mirrors.Members
	replaced := cosigners.Dropped(chain, old)
	if len(replaced) < len(old) {
		return nil
	}
	return cosigners.Tell(ctx, r.Client, chain, replaced)
}

// dismiss tells every witness and mirror that a complete recovery drops.
func (r *recovery) dismiss(ctx context.Context) error {
	chain, err := r.Chain.Extend(r.certificate.Records...)
	if err != nil {
		return err
	}
	cosigners.Dismiss(ctx, r.Client, chain.UpTo(r.Record.Epoch), r.Log.Printf)
	return nil
}
