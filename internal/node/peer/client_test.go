package peer_test

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/sig"
)

func TestPeerCannotSteerItsCallerToAnotherAddress(t *testing.T) {
	other := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the redirect was followed") }))
	defer other.Close()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	key := sig.KeyFromSeed([32]byte{1})
	ctx, stop := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	defer wg.Wait()
	defer stop()
	wg.Go(func() {
		steer := http.RedirectHandler(other.URL, http.StatusTemporaryRedirect)
		_ = peer.Serve(ctx, l, key, func(sig.PublicKey) bool { return true }, steer, slog.New(slog.DiscardHandler))
	})
	client, err := peer.NewClient(sig.KeyFromSeed([32]byte{2}), peer.Member{Key: key.Public(), Addr: l.Addr().String()})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := client.Call(ctx, "/", nil); err == nil {
		t.Error("a redirect passed for an answer")
	}
}
