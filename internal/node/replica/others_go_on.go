package replica

import (
	"context"
	"sync"
	"sync/atomic"

	"meridian.example/cadastre/internal/base/bounded"
	"meridian.example/cadastre/trust"
)

// othersGoOn reports whether a majority of the replicas serves without this one, in chain's epoch.
func (v *surveyor) othersGoOn(chain *trust.Chain) bool {
	ctx, cancel := context.WithTimeout(context.Background(), proofPatience)
	defer cancel()
	var serving atomic.Int64
	var wg sync.WaitGroup
	others := v.group.Others()
	for _, id := range others {
		wg.Go(func() {
			var c claim
			reply, err := v.group.Client(id).Call(ctx, newestPath, nil)
			if err != nil || bounded.JSON(reply, &c, nil) != nil || c.Note == nil {
				return
			}
			if c.Serving && trust.NumberOf(c.Note.Checkpoint).Epoch == chain.Current().Number {
				serving.Add(1)
			}
		})
	}
	wg.Wait()
	return 2*int(serving.Load()) > len(others)+1
}
