package server_test

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
)

// A refuser gives every change the same result.
type refuser struct {
	*servertest.Registry
	result server.Result
}

func (r refuser) Submit(_ context.Context, batch []server.Submission) []server.Result {
	return slices.Repeat([]server.Result{r.result}, len(batch))
}

func TestASenderPaysForWhatItsRefusedChangeCost(t *testing.T) {
	for name, c := range map[string]struct{ reads, signatures, want int }{
		"an everyday change": {5, 3, http.StatusOK},
		"many reads":         {100_000, 1, http.StatusTooManyRequests},
		"many signatures":    {0, 64, http.StatusTooManyRequests},
	} {
		r := servertest.New(t)
		backend := refuser{r, server.Result{Outcome: api.Refused, Reason: "no", Reads: c.reads}}
		url := servertest.Serve(t, backend, server.Config{Limits: server.Limits{Rate: 500}})
		change := r.Change(&entry.AddNumbers{Range: servertest.Range("10.0.0.0/8")}, "registrar")
		change.Signatures = slices.Repeat(change.Signatures, c.signatures)
		request := post(api.PathSubmit, string(must(json.Marshal(api.SubmitRequest{Changes: []api.Submission{{Entry: change.Bytes()}}}))))
		sender, other := dialFrom(t, 2, url), dialFrom(t, 3, url)
		first, _ := exchange(sender, request)
		second, _ := exchange(sender, request)
		others, _ := exchange(other, request)
		if first != http.StatusOK || second != c.want || others != http.StatusOK {
			t.Errorf("%s: its sender got %d and then %d, and another got %d", name, first, second, others)
		}
	}
}

func TestAResendPaysForTheSignaturesThatItAdds(t *testing.T) {
	for name, c := range map[string]struct {
		signatures int
		isRecent   bool // so that the replica has the entry at hand
		want       int
	}{
		"as it was":           {1, false, http.StatusOK},
		"padded":              {64, false, http.StatusTooManyRequests},
		"padded, and at once": {64, true, http.StatusTooManyRequests},
	} {
		r := servertest.New(t)
		change := r.Change(&entry.AddNumbers{Range: servertest.Range("198.18.0.0/24")}, "registrar")
		saved := r.Submit(t.Context(), []server.Submission{{Change: change}})[0]
		if saved.Entry = nil; c.isRecent {
			saved.Entry = change.Bytes()
		}
		url := servertest.Serve(t, refuser{r, saved}, server.Config{Limits: server.Limits{Rate: 500}})
		change.Signatures = slices.Repeat(change.Signatures, c.signatures)
		request := post(api.PathSubmit, string(must(json.Marshal(api.SubmitRequest{Changes: []api.Submission{{Entry: change.Bytes()}}}))))
		sender := dialFrom(t, 2, url)
		first, _ := exchange(sender, request)
		if second, _ := exchange(sender, request); saved.Outcome != api.Saved || first != http.StatusOK || second != c.want {
			t.Errorf("%s: it was %s, and its sender got %d and then %d", name, saved.Outcome, first, second)
		}
	}
}
