package operator

import (
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func TestAnUpkeepOutlastsACallThatIsCutOff(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var wasCalled atomic.Bool
	cutsOffOnce := http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		if !wasCalled.Swap(true) {
			panic(http.ErrAbortHandler)
		}
	})
	key, anyone := sig.GenerateKey(), func(sig.PublicKey) bool { return true }
	go func() { _ = peer.Serve(t.Context(), listener, key, anyone, cutsOffOnce, slog.New(slog.DiscardHandler)) }()
	c, err := Dial(sig.GenerateKey(), peer.Member{Key: key.Public(), Addr: listener.Addr().String()})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if err := c.Upkeep(t.Context(), new(trust.Record)); err != nil {
		t.Error(err)
	}
}
