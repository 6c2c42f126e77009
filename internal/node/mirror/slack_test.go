package mirror

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
)

func TestCallsThatOverrunTheUsualLimitSucceedWithSlack(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	f := setUp(t)
	// starved returns a way to the mirror on which the first call outlasts the usual limit.
	starved := func() string {
		delay := sync.OnceFunc(func() { time.Sleep(callTimeout + 200*time.Millisecond) })
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			delay()
			(*f.handler.Load()).ServeHTTP(w, r)
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	client := cosign.NewClient(nil)
	defer client.Close()
	client.Slack = func() time.Duration { return time.Minute }
	mirror := f.chain.Current().Config.Mirrors.Members[0]
	mirror.URL = starved()
	asked := make(chan error, 1)
	go func() {
		_, err := client.Status(t.Context(), mirror, f.chain)
		asked <- err
	}()

	must(t, f.leader.Log.Append(logtest.Tiny(0, 0, 3)))
	round := f.round()
	round.Slack = time.Minute
	_, err := NewPusher(starved(), trusttest.Key("log-1"), nil).Push(t.Context(), round)
	must(t, err)
	must(t, <-asked)
}
