package cosign

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"

	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/trust"
)

// Holds has a witness store any list that req offers. It returns the witness's own list,
// verified, if that is later than req.Have.
func (c *Client) Holds(ctx context.Context, to trust.Cosigner, chain *trust.Chain, req gate.HoldsRequest) (*gate.HoldList, error) {
	_, _ = rand.Read(req.Nonce[:]) // never fails
	body, _ := json.Marshal(req)   // none of its types can fail
	// Writes wait for a read, so it is as patient as a round. Offers are many, and would pile up at a silent witness.
	body, err := c.do(ctx, to, call{path: "/holds", body: body, limit: gate.MaxHoldMessage, patient: req.Offer == nil})
	if err != nil {
		return nil, err
	}
	var reply gate.HoldsReply
	if err := json.Unmarshal(body, &reply); err != nil {
		return nil, fmt.Errorf("its reply is garbage: %w", err)
	}
	return reply.Verify(chain, to, req)
}
