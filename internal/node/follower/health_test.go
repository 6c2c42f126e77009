package follower

import (
	"log/slog"
	"math/rand/v2"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/trusttest"
)

func TestNoTrickleOfOldCheckpointsKeepsAFollowerFromTheCosigners(t *testing.T) {
	chain := trusttest.Found(t, trusttest.Founding(4, 3, 1))
	synctest.Test(t, func(t *testing.T) {
		epoch, random := chain.Current(), rand.New(rand.NewPCG(1, 1))
		u := newUpstreams(Config{Trust: chain, Logger: slog.New(slog.DiscardHandler)}, chain, nil, cosign.NewClientOver(new(http.Client))) // they have no addresses
		go u.keepSurveying(t.Context())
		cosignedAt := time.Now()
		for size := range uint64(100) {
			note := trusttest.Cosign(trusttest.Sign(epoch, checkpoint.Tree{Size: size + 1}), cosignedAt, epoch.Config.Cosigners()...)
			if _, taken := u.consider(t.Context(), "", note.Bytes()); !taken {
				t.Fatal("the checkpoint is refused")
			}
			if time.Sleep(time.Duration(random.Int64N(int64(freshFor)))); size == 50 { // the first survey is long over
				u.mu.Lock()
				u.surveyed = false
				u.mu.Unlock()
			}
		}
		u.mu.Lock()
		defer u.mu.Unlock()
		if !u.surveyed {
			t.Error("it asks no cosigner, and so would miss a fence")
		}
	})
}
