package cosigners

import (
	"context"

	"meridian.example/cadastre/internal/witness/cosign"
	"meridian.example/cadastre/trust"
)

// RivalMayHaveOpened reports whether a quorum of witnesses may have cosigned in the chain's newest
// epoch, but under another record than the chain's. If any has, the silent ones may have too.
func RivalMayHaveOpened(ctx context.Context, client *cosign.Client, chain *trust.Chain) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	e := chain.Current()
	witnesses := e.Config.Witnesses
	poll := Ask(ctx, witnesses.Members, func(ctx context.Context, c trust.Cosigner) (onRival bool, _ error) {
		status, err := client.Status(ctx, c, chain)
		if err != nil {
			return false, err
		}
		_, err = status.Last(e)
		return status.Epoch == e.Number && err != nil, nil
	})
	onRival := func() (n int) {
		for _, is := range poll.Replies {
			if is {
				n++
			}
		}
		return n
	}
	poll.Wait(func() bool {
		return onRival() >= witnesses.Quorum || len(poll.Replies)-onRival() > len(witnesses.Members)-witnesses.Quorum
	}, 0)
	elsewhere := len(poll.Replies) - onRival()
	return onRival() > 0 && len(witnesses.Members)-elsewhere >= witnesses.Quorum
}
