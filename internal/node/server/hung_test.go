package server_test

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
)

// A hungBackend heeds no deadline, as when a read from its disk hangs.
type hungBackend struct {
	server.Backend
	until <-chan struct{}
}

func (b hungBackend) Submit(context.Context, []server.Submission) []server.Result {
	<-b.until
	return nil
}

func TestWriteIsUnknownInTimeThoughTheDiskHangs(t *testing.T) {
	t.Parallel()
	r := servertest.New(t)
	url := servertest.Serve(t, hungBackend{r, t.Context().Done()}, server.Config{Limits: server.Limits{Submit: 50 * time.Millisecond}})
	change := r.Change(&entry.AddNumbers{Range: servertest.Range("11.0.0.0/8")}, "registrar")
	body, err := json.Marshal(api.SubmitRequest{Changes: []api.Submission{{Entry: change.Bytes()}}})
	if err != nil {
		t.Fatal(err)
	}
	resp, err := (&http.Client{Timeout: 20 * time.Second}).Post(url+api.PathSubmit, "application/json", bytes.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	var reply api.SubmitReply
	if err := json.NewDecoder(resp.Body).Decode(&reply); err != nil || len(reply.Results) != 1 || reply.Results[0].Outcome != api.Unknown {
		t.Errorf("got %+v, %v", reply, err)
	}
}
