package peer_test

import (
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/sig"
)

func TestAHandshakeWaitsForAnAgent(t *testing.T) {
	testenv.Slow(t)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	key, pause := sig.GenerateKey(), time.Duration(0)
	go func() {
		answer := http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
		_ = peer.Serve(t.Context(), l, key, func(sig.PublicKey) bool { return true }, answer, slog.New(slog.DiscardHandler))
	}()
	client, err := peer.NewClient(trusttest.InAgent(sig.GenerateKey(), func() time.Duration { return pause }), peer.Member{Key: key.Public(), Addr: l.Addr().String()})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	pause = 11 * time.Second
	if _, err := client.Call(t.Context(), "/", nil); err != nil {
		t.Error(err)
	}
}
