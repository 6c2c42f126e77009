package input

import (
	"context"

	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/store/archive/certificates"
	"meridian.example/cadastre/trust"
)

// NewestChain asks the witnesses, of whom a quorum cannot hide an epoch. Nodes can only add to that.
func NewestChain(ctx context.Context, chain *trust.Chain, nodes []string) (*trust.Chain, error) {
	client := cosign.NewClient(nil)
	defer client.Close()
	for _, node := range nodes {
		chain = certificates.Follow(ctx, chain, node)
	}
	return cosigners.Learn(ctx, client, chain)
}
