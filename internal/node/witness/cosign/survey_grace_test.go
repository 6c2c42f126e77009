package cosign_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// delayedWitnesses give their status, each after its own delay. One with a negative delay refuses at once.
type delayedWitnesses struct {
	chain  *trust.Chain
	delays []time.Duration
}

func (d delayedWitnesses) RoundTrip(r *http.Request) (*http.Response, error) {
	i, _ := strconv.Atoi(r.URL.Host)
	if d.delays[i] < 0 || !sleep.For(r.Context(), d.delays[i]) {
		return nil, http.ErrServerClosed
	}
	nonce, _ := entry.ParseHash(r.URL.Query().Get("nonce"))
	s, reply := gate.Status{Epoch: 1}, httptest.NewRecorder()
	s.Signature = tt.Key(d.chain.Current().Config.Witnesses.Members[i].Name).Sign(s.Digest(d.chain.ID(), nonce))
	err := json.NewEncoder(reply).Encode(s)
	return reply.Result(), err
}

func TestASurveysGraceIsForWitnessesThatHaveNeitherAnsweredNorRefused(t *testing.T) {
	const ms, refuses = time.Millisecond, -1
	for name, c := range map[string]struct {
		last  time.Duration
		heard int
		took  time.Duration
	}{"refusing": {refuses, 3, 10 * ms}, "late": {60 * ms, 4, 60 * ms}, "frozen": {time.Hour, 3, 110 * ms}} {
		synctest.Test(t, func(t *testing.T) {
			chain, urls := tt.Found(t, tt.Founding(4, 3, 0)), map[string]string{}
			for i, w := range chain.Current().Config.Witnesses.Members {
				urls[w.Name] = fmt.Sprintf("http://%d", i)
			}
			chain = chain.WithAddresses(trust.Addresses{Cosigners: urls})
			client := cosign.NewClientOver(&http.Client{Transport: delayedWitnesses{chain, []time.Duration{ms, ms, 10 * ms, c.last}}})
			began, heard := time.Now(), gate.Survey{}
			if _, err := client.Survey(t.Context(), chain, heard); err != nil || len(heard) != c.heard || time.Since(began) != c.took {
				t.Errorf("with one %s, it heard %d in %v (%v)", name, len(heard), time.Since(began), err)
			}
		})
	}
}
