package cosign_test

import (
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/node/witness/gate"
	wt "meridian.example/cadastre/internal/node/witness/witnesstest"
	tt "meridian.example/cadastre/internal/trusttest"
)

// stockWorld has 8 witnesses with a quorum of 5 in an epoch that escrows. The last is a stock one, which cosigns whatever it is shown.
func stockWorld(t *testing.T) (w *escrowWorld, shown *atomic.Bool) {
	founding := tt.Founding(8, 5, 3)
	founding.V2, founding.Config.Witnesses.Members[7].Stock = true, true
	w, shown = &escrowWorld{t: t}, new(atomic.Bool)
	w.chain, w.nodes = wt.New(t, tt.Found(t, founding))
	w.epoch = w.chain.Current()
	stock := w.nodes[7]
	stock.Wrap = func(*witness.Witness) http.Handler {
		return http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			if req, err := gate.ParseRequest(body); err == nil {
				shown.Store(true)
				_, _ = rw.Write(checkpoint.NewSigner(stock.Name, tt.Key(stock.Name)).Cosign(req.Signed.Checkpoint, time.Now()).Line())
			}
		})
	}
	wt.Start(w.nodes...)
	wt.Wait(w.nodes[:7]...)
	return w, shown
}

func TestStockWitnessVotesWhenTheOthersAreTooFew(t *testing.T) {
	w, shown := stockWorld(t)
	for _, n := range w.nodes[:3] {
		n.Stop()
	}
	c := w.leader(1, nil)
	for _, size := range []uint64{10, 20, 20} {
		if v := collect(t, c, w.chain, log.Tree(size)); !shown.Load() || !slices.Contains(v.Witnesses, w.nodes[7].Name) {
			t.Fatal(v.Witnesses)
		}
	}
}
