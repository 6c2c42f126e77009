package replica

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptrace"
	"testing"
	"time"

	"meridian.example/cadastre/api"
)

func TestStoppingLeaderRefusesAChangeThatItNeverAdmitted(t *testing.T) {
	g := newRegistry(t, 1)
	g.hold(g.save(0, g.fresh()))
	body, err := json.Marshal(api.SubmitRequest{Changes: []api.Submission{{Entry: g.fresh().Change.Bytes()}}})
	check(t, err)
	r := g.at(0)
	r.leader.Load().stopping.Store(true)
	// The replica is told to stop once its server has the request in hand.
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got100Continue: r.cancel})
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+g.public[0]+api.PathSubmit, bytes.NewReader(body))
	check(t, err)
	request.Header.Set("Expect", "100-continue")
	client := http.Client{Transport: &http.Transport{ExpectContinueTimeout: time.Minute, DisableKeepAlives: true}}
	response, err := client.Do(request)
	check(t, err)
	defer response.Body.Close()
	var reply api.SubmitReply
	check(t, json.NewDecoder(response.Body).Decode(&reply))
	if len(reply.Results) != 1 || reply.Results[0].Outcome != api.Refused || !reply.Results[0].Retry {
		t.Errorf("the reply is %+v", reply)
	}
	<-r.done
	if left := r.patience(time.Now(), false); left > 0 {
		t.Errorf("a replica that has stopped would wait %v for a leader", left)
	}
}
