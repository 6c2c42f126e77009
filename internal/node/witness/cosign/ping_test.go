package cosign

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/base/direct"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// A stalePool stands for a pool whose idle connections to each host have died unnoticed.
type stalePool struct {
	dead  int
	calls sync.Map // of *atomic.Int64, by host
}

func (p *stalePool) RoundTrip(req *http.Request) (*http.Response, error) {
	calls, _ := p.calls.LoadOrStore(req.URL.Host, new(atomic.Int64))
	if calls.(*atomic.Int64).Add(1) <= int64(p.dead) {
		<-req.Context().Done()
		return nil, req.Context().Err()
	}
	return httptest.NewRecorder().Result(), nil
}

func TestDeadConnectionsDoNotHideThatTheCosignersAreInReach(t *testing.T) {
	config := tt.Found(t, tt.Founding(4, 3, 0)).Current().Config
	for i := range config.Witnesses.Members {
		w := &config.Witnesses.Members[i]
		w.URL = "http://" + strings.ToLower(w.Name) + ".example"
	}
	for dead := range idlePerHost + 1 {
		synctest.Test(t, func(t *testing.T) {
			pool := &stalePool{dead: dead}
			c := &Client{http: direct.Client(pool)}
			began := time.Now()
			if err := c.Reach(t.Context(), &config); err != nil {
				t.Fatal(err)
			}
			// A leader waits four times as long before it hands over. The clock is simulated.
			if took := time.Since(began); took > time.Second/2 {
				t.Errorf("with %d dead connections to each, it took %v", dead, took)
			}
			time.Sleep(time.Minute)
			pool.calls.Range(func(host, calls any) bool {
				if n := calls.(*atomic.Int64).Load(); dead == 0 && n != 1 {
					t.Errorf("%s answered at once, and got %d calls", host, n)
				}
				return true
			})
		})
	}
}

func TestWarmConnectionsSufficeForANewLeadersFirstCalls(t *testing.T) {
	const needed = 5
	var arrived atomic.Int32
	allOpen, open := context.WithTimeout(t.Context(), time.Minute)
	defer open()
	witness := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		if arrived.Add(1) == needed {
			open()
		}
		<-allOpen.Done()
	}))
	defer witness.Close()
	kept := make(chan error, 100)
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{PutIdleConn: func(err error) { kept <- err }})
	c := NewClient(nil)
	defer c.Close()
	c.Warm(ctx, trust.Group{Members: []trust.Cosigner{{URL: witness.URL}}}, true)
	for count := range needed {
		select {
		case err := <-kept:
			if err != nil {
				t.Fatal(err)
			}
		case <-time.After(time.Minute):
			t.Fatalf("%d connections were kept", count)
		}
	}
}
