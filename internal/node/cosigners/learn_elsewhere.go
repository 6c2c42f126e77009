package cosigners

import (
	"context"
	"time"

	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/store/archive/certificates"
	"meridian.example/cadastre/trust"
)

// elsewhereWait is all the time that other nodes get. An intruder may run them.
const elsewhereWait = 10 * time.Second

// learnElsewhere extends a chain from the first of the nodes at some URLs that has a later record.
// An epoch's cosigners may all have been replaced, and be gone or never have been told.
func learnElsewhere(ctx context.Context, chain *trust.Chain, urls []string) *trust.Chain {
	ctx, cancel := context.WithTimeout(ctx, elsewhereWait)
	defer cancel()
	follow := func(ctx context.Context, url string) (*trust.Chain, error) {
		return certificates.Follow(ctx, chain, url), nil
	}
	for answer := range fetch.AtOnce(ctx, urls, follow) {
		if answer.Value != chain {
			return answer.Value
		}
	}
	return chain
}
