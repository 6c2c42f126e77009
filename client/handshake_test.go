package client

import (
	"net"
	"testing"
	"time"

	"meridian.example/cadastre/client/internal/transport"
)

// The system accepts connections for a frozen process, which then never answers the handshake.
func TestHandshakeWithAFrozenReplicaEndsWithTheRequestsTime(t *testing.T) {
	frozen, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer frozen.Close()
	e, err := newEndpoint("https://"+frozen.Addr().String(), nil)
	if err != nil {
		t.Fatal(err)
	}
	ended := make(chan error, 1)
	go func() {
		_, err := e.Lookup("/", false, time.Now().Add(leastWait))
		ended <- err
	}()
	select {
	case err := <-ended:
		if !transport.IsSlowStart(err) || !changedNothing(err) {
			t.Errorf("it ended with %v, which does not say that nothing was sent in time", err)
		}
	case <-time.After(10 * time.Second):
		t.Error("it is still waiting")
	}
}
