package rdap

import (
	"bytes"
	"log/slog"
	"net"
	"testing"

	"github.com/valyala/fasthttp"

	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
)

func TestLinksAreHTTPSBehindAProxyThatEndsTLS(t *testing.T) {
	proxies, err := direct.ParseProxies([]string{"127.0.0.1"})
	ln, listenErr := net.Listen("tcp", "127.0.0.1:0")
	if err != nil || listenErr != nil {
		t.Fatal(err, listenErr)
	}
	s := server.New(servertest.Sample(t), server.Config{Logger: slog.New(slog.DiscardHandler), Proxies: proxies})
	done := make(chan error)
	go func() { done <- Frontend(ln, "")(t.Context(), s) }()
	t.Cleanup(func() {
		if err := <-done; err != nil {
			t.Error(err)
		}
	})

	var request fasthttp.Request
	var response fasthttp.Response
	request.SetRequestURI("http://" + ln.Addr().String() + "/ip/10.1.1.5")
	request.SetConnectionClose()
	if err := fasthttp.Do(&request, &response); err != nil {
		t.Fatal(err)
	}
	if body := response.Body(); !bytes.Contains(body, []byte(`"href":"https://`)) || bytes.Contains(body, []byte(`"http://`)) {
		t.Errorf("got %.1000s", body)
	}
}
