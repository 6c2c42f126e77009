package cosigners

import (
	"context"
	"fmt"
	"time"

	"meridian.example/cadastre/internal/witness/cosign"
	"meridian.example/cadastre/trust"
)

const learnTimeout = 10 * time.Second

// Learn extends a chain with the records that witnesses and mirrors hold. An
// epoch that ever opened is known to an honest member of every quorum. If no quorum
// replies, there may be newer records: it then returns what it has, and an error.
func Learn(ctx context.Context, client *cosign.Client, chain *trust.Chain) (*trust.Chain, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for {
		known, e := chain, chain.Current()
		poll := Ask(ctx, e.Config.Cosigners(), func(ctx context.Context, c trust.Cosigner) (*trust.Chain, error) {
			ctx, cancel := context.WithTimeout(ctx, learnTimeout)
			defer cancel()
			bundle, err := client.Statements(ctx, c, known)
			if err != nil {
				return nil, err
			}
			// A bad record proves nothing about the good ones before it.
			longer, leftOut := known.Salvage(bundle.Records...)
			if longer == known {
				return known, leftOut
			}
			return longer, nil
		})
		poll.Wait(func() bool { return Quorum(e, poll.Replies) }, 0)
		for _, longer := range poll.Replies {
			if longer.Current().Number > chain.Current().Number {
				chain = longer
			}
		}
		if chain != known {
			continue
		}
		if !Quorum(e, poll.Replies) {
			return chain, fmt.Errorf("no quorum of witnesses replied, so epoch %d may not be the newest", e.Number)
		}
		return chain, nil
	}
}
