package attendance

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// emptyCosigners give an empty reply to any call, but for one that is frozen.
type emptyCosigners struct{ calls atomic.Int64 }

func (c *emptyCosigners) RoundTrip(r *http.Request) (*http.Response, error) {
	if c.calls.Add(1); r.URL.Host == "frozen" {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(""))}, nil
}

func withOneFrozen(t *testing.T, witnesses, quorum int) *trust.Chain {
	chain, urls := trusttest.Found(t, trusttest.Founding(witnesses, quorum, 0)), map[string]string{}
	for _, w := range chain.Current().Config.Witnesses.Members {
		urls[w.Name] = "http://" + w.Name
	}
	urls[chain.Current().Config.Witnesses.Members[0].Name] = "http://frozen"
	return chain.WithAddresses(trust.Addresses{Cosigners: urls})
}

func TestALookThatCanFindNoQuorumWaitsForNoFrozenWitness(t *testing.T) {
	chain := withOneFrozen(t, 40, 25)
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		if isOpen := IsOpen(t.Context(), cosign.NewClientOver(&http.Client{Transport: new(emptyCosigners)}), chain); isOpen || time.Since(began) > 0 {
			t.Errorf("after %v the epoch is open: %t", time.Since(began), isOpen)
		}
	})
}

func TestALookForTheEndAsksOnlySomeOfManyWitnesses(t *testing.T) {
	chain, nodes := withOneFrozen(t, 200, 125), new(emptyCosigners)
	synctest.Test(t, func(t *testing.T) {
		mayHave := mayHaveEnded(t.Context(), cosign.NewClientOver(&http.Client{Transport: nodes}), chain)
		if synctest.Wait(); mayHave || nodes.calls.Load() > mostLookedAt {
			t.Errorf("after %d calls the epoch may have ended: %t", nodes.calls.Load(), mayHave)
		}
	})
}
