package cosigners_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/witnesstest"
	tt "meridian.example/cadastre/internal/trusttest"
)

// Outgoing witnesses get the fence, and may never get the record that replaces them.
func TestAQuorumThatWasFencedDoesNotShowThatItsEpochIsTheNewest(t *testing.T) {
	chain, witnesses := witnesstest.New(t, tt.Found(t, tt.Founding(5, 4, 0)))
	next := tt.Extend(t, chain, tt.Recovery(chain.Current(), chain.Current().Record.Head))
	var slow atomic.Bool
	witnesses[4].Wrap = func(w *witness.Witness) http.Handler {
		honest := w.Handler()
		return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			if !slow.Load() || sleep.For(r.Context(), 500*time.Millisecond) {
				honest.ServeHTTP(out, r)
			}
		})
	}
	witnesstest.Start(witnesses...)
	witnesstest.Wait(witnesses...)
	client := cosign.NewClient(nil)
	defer client.Close()
	for _, w := range witnesses {
		if _, err := client.Fence(t.Context(), w.Cosigner, chain, next.Current().Record.Fence); err != nil {
			t.Fatal(err)
		}
	}
	if err := client.OpenEpoch(t.Context(), witnesses[4].Cosigner, next); err != nil {
		t.Fatal(err)
	}
	slow.Store(true)
	if learnt, _ := cosigners.Learn(t.Context(), client, chain); learnt.Current().Number != 2 {
		t.Errorf("it stays in epoch %d", learnt.Current().Number)
	}
}
