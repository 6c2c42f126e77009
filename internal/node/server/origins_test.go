package server_test

import (
	"net/http"
	"strings"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
)

func TestAPageOfAnyOriginCanReadAnswersRefusalsAndAFence(t *testing.T) {
	r := servertest.Sample(t)
	r.Fence(trusttest.Approve(r.Trust.Current().Fence("a theft")))
	url := r.URL()
	for call, want := range map[string]struct {
		status        int
		header, value string
	}{
		"GET " + api.PathLookup + "?q=10.1.0.1": {http.StatusOK, "Access-Control-Expose-Headers", api.HeaderFenced},
		"GET " + api.PathLookup + "?q=1.2/99":   {status: http.StatusBadRequest},
		"OPTIONS " + api.PathSubmit:             {http.StatusNoContent, "Access-Control-Allow-Headers", "Content-Type"},
		"OPTIONS /nothing":                      {status: http.StatusNotFound},
	} {
		method, path, _ := strings.Cut(call, " ")
		request, _ := http.NewRequestWithContext(t.Context(), method, url+path, nil)
		reply, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		_ = reply.Body.Close()
		if h := reply.Header; reply.StatusCode != want.status || h.Get("Access-Control-Allow-Origin") != "*" || !strings.Contains(h.Get(want.header), want.value) {
			t.Errorf("%s: %s, %v", call, reply.Status, h)
		}
	}
}
