package cosign

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"testing"
	"testing/synctest"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/witness/gate"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// A slowKeeper is a witness with no list of holds, whose replies take longer than any poll.
type slowKeeper struct {
	chain *trust.Chain
	name  string
}

func (k slowKeeper) RoundTrip(r *http.Request) (*http.Response, error) {
	var req gate.HoldsRequest
	if err := json.NewDecoder(r.Body).Decode(&req); err != nil {
		return nil, err
	}
	if !sleep.For(r.Context(), 3*pollTimeout) {
		return nil, r.Context().Err()
	}
	reply, err := json.Marshal(req.Reply(k.chain, nil, tt.Key(k.name)))
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(reply))}, err
}

// A round waits for a witness however slow it is, and a leader admits nothing until it has read the holds.
func TestReadOfTheHoldsWaitsAsLongAsARound(t *testing.T) {
	chain := tt.Found(t, tt.Founding(7, 5, 3))
	w := chain.Current().Config.Witnesses.Members[0]
	w.URL = "http://witness.example"
	synctest.Test(t, func(t *testing.T) {
		c := &Client{http: &http.Client{Transport: slowKeeper{chain, w.Name}}}
		if _, err := c.Holds(t.Context(), w, chain, gate.HoldsRequest{}); err != nil {
			t.Fatal(err)
		}
	})
}
