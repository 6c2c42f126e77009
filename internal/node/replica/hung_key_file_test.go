package replica

import (
	"errors"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// hangingOnce returns key files whose first read lasts as long as the test.
func hangingOnce(t *testing.T) *logKeys {
	var reads atomic.Int32
	return &logKeys{read: func() ([]*sig.PrivateKey, error) {
		if reads.Add(1) == 1 {
			<-t.Context().Done()
		}
		return []*sig.PrivateKey{logKey}, nil
	}}
}

func TestAHungKeyFileDoesNotHangTheReport(t *testing.T) {
	var answered bool
	synctest.Test(t, func(t *testing.T) {
		calls := &operatorCalls{progress: new(progress), group: new(peer.Group), logKeys: hangingOnce(t), status: func() api.Status { return api.Status{} }}
		done := make(chan struct{})
		go func() {
			defer close(done)
			calls.serveReport(httptest.NewRecorder(), nil)
		}()
		select {
		case <-done:
			answered = true
		case <-time.After(time.Hour): // the clock is simulated
		}
	})
	if !answered {
		t.Fatal("the operator has no report after an hour")
	}
}

func TestAHungKeyFileIsReadAgain(t *testing.T) {
	var err error
	synctest.Test(t, func(t *testing.T) {
		keys, config := hangingOnce(t), &trust.Config{LogKey: logKey.Public()}
		_, _ = keys.of(config) // the read that hangs
		time.Sleep(time.Hour)  // the clock is simulated
		_, err = keys.of(config)
	})
	if errors.Is(err, errKeyFileHangs) {
		t.Fatalf("the file has been readable for an hour, and %v", err)
	}
	check(t, err)
}
