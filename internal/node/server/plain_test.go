package server_test

import (
	"encoding/json"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/base/direct/directtest"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
)

func TestDocumentsCrossPlainHTTPOnlyFromANamedProxy(t *testing.T) {
	change := &entry.Change{Op: &entry.Withdraw{}}
	change.Sign(trusttest.Key("registrar"))
	submit := func(documents ...[]byte) string {
		return post(api.PathSubmit, string(must(json.Marshal(api.SubmitRequest{Changes: []api.Submission{{Entry: change.Bytes(), Documents: documents}}}))))
	}
	for proxy, refuses := range map[string]bool{"192.0.2.8": true, directtest.Host: false} {
		ln := must(net.Listen("tcp", "127.0.0.1:0"))
		s := server.New(servertest.New(t), server.Config{Logger: slog.New(slog.DiscardHandler), Proxies: must(direct.ParseProxies([]string{proxy}))})
		s.HandleDisk("/archive/", http.NotFoundHandler())
		go func() { _ = s.Serve(t.Context(), directtest.Listener{Listener: ln}) }()
		for request, private := range map[string]bool{
			post(api.PathDocument, "{}"):            true,
			submit(entry.NewDocument(nil)):          true,
			get("/archive/documents?first=0&end=9"): true,
			get("/archive/%64ocuments/1/ab"):        true,
			submit():                                false,
			get(api.PathLookup + "?q=10.0.0.1"):     false,
			get("/archive/checkpoint"):              false,
		} {
			status, body := exchange(dialFrom(t, 1, ln.Addr().String()), request)
			if status == 0 || strings.Contains(body, direct.ErrPlain.Error()) != (private && refuses) {
				t.Errorf("behind %s, %.40q gives %d: %s", proxy, request, status, body)
			}
		}
	}
}
