package tiles

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/logtest"
)

func emptyLog(t *testing.T, note []byte) http.Handler {
	log, err := logstore.Open(t.TempDir(), logstore.Options{})
	logtest.Must(t, err)
	t.Cleanup(func() { logtest.Must(t, log.Close()) })
	return Handler(log.Local(), func() []byte { return note })
}

// overseas is a server 350 ms away.
type overseas struct{ http.Handler }

func (o overseas) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(350 * time.Millisecond)
	reply := httptest.NewRecorder()
	o.ServeHTTP(reply, r)
	return reply.Result(), nil
}

func TestADistantNodeThatLacksItsLogOpensInTheTimeThatAnAuditGives(t *testing.T) {
	client := &http.Client{Transport: overseas{emptyLog(t, nil)}}
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		_, _ = NewClient(t.Context(), "http://node", client).Checkpoint()
		_, err := DialShown(t.Context(), "http://node", client, 10)
		if took := time.Since(began); err != nil || took >= 3*time.Second {
			t.Errorf("after %s: %v", took, err)
		}
	})
}

func TestAReaderLeavesTheConnectionThatABalancerDealtToAStoppedServer(t *testing.T) {
	type dealt struct{}
	stopped, current := emptyLog(t, nil), emptyLog(t, []byte("note"))
	front := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Context().Value(dealt{}) == int32(1) {
			stopped.ServeHTTP(w, r)
		} else {
			current.ServeHTTP(w, r)
		}
	}))
	var connections atomic.Int32
	front.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, dealt{}, connections.Add(1))
	}
	front.Start()
	t.Cleanup(front.Close)
	log := NewClient(t.Context(), front.URL, front.Client())
	_, _ = log.Checkpoint()
	if _, err := log.Checkpoint(); err != nil {
		t.Error(err)
	}
}
