package witness

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/node/witness/gate"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func requestFrom(ctx context.Context, host int, body io.Reader) *http.Request {
	r := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", body)
	r.RemoteAddr = fmt.Sprintf("192.0.2.%d:%d", host, 1024+rand.IntN(1000))
	return r
}

func TestFloodsFromOtherHostsCostARequestOneTurnEach(t *testing.T) {
	const work = 100 * time.Millisecond
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 3))
			size, flooders := 1+random.IntN(3), 1+random.IntN(4)
			turns := NewTurns(size)
			var atWork atomic.Int32
			var wg sync.WaitGroup
			for i := range 400 {
				patience := time.Duration(random.IntN(6000)) * time.Millisecond
				wg.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), patience)
					defer cancel()
					if done, err := turns.Take(requestFrom(ctx, 1+i%flooders, nil)); err == nil {
						if atWork.Add(1) > int32(size) {
							t.Errorf("seed %d: more than %d requests are at work", seed, size)
						}
						time.Sleep(work)
						atWork.Add(-1)
						done()
					}
				})
			}
			synctest.Wait()
			began := time.Now()
			done, err := turns.Take(requestFrom(t.Context(), 99, nil))
			if waited := time.Since(began); err != nil || waited > time.Duration(flooders+1)*work {
				t.Errorf("seed %d: behind %d hosts it waited for %d turns: %v", seed, flooders, waited/work, err)
			}
			if err == nil {
				done()
			}
			if wg.Wait(); turns.free != size || len(turns.hosts)+len(turns.rotation) > 0 {
				t.Errorf("seed %d: at the end %d turns are free, and %d hosts are remembered", seed, turns.free, len(turns.hosts))
			}
		})
	}
}

func TestPacedFloodWaitsOnlyForItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var atWork atomic.Int32
		paced := Paced(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if _, err := io.ReadAll(r.Body); err == nil {
				atWork.Add(1)
				<-r.Context().Done()
			}
		}))
		send := func(host int, body io.Reader) {
			go paced.ServeHTTP(httptest.NewRecorder(), requestFrom(t.Context(), host, body))
			synctest.Wait()
		}
		for range 3 * pacedCalls {
			send(1, strings.NewReader("junk"))
			silent, sender := io.Pipe()
			defer sender.Close()
			send(2, io.MultiReader(strings.NewReader(strings.Repeat("x", pacedRead+1)), silent))
		}
		if send(2, strings.NewReader("a note")); atWork.Load() != pacedCalls+1 {
			t.Errorf("%d calls are at work, and not %d of the flood and the other host's note", atWork.Load(), pacedCalls)
		}
	})
}

func TestFloodOfSmallBundlesWaitsOnlyForItself(t *testing.T) {
	chain := tt.Found(t, tt.Founding(4, 3, 3))
	synctest.Test(t, func(t *testing.T) {
		var atWork atomic.Int32
		h := &routes{store: &Store{gate: gate.Gate{Chain: chain}}, parses: NewTurns(1), smallBundles: newPace()}
		call := h.withBundle(func(trust.Bundle) ([]byte, error) {
			atWork.Add(1)
			<-t.Context().Done()
			return nil, nil
		})
		for i := range 3*pacedCalls + 1 {
			go call.ServeHTTP(httptest.NewRecorder(), requestFrom(t.Context(), 1+i/(3*pacedCalls), strings.NewReader(string(chain.Marshal()))))
		}
		if synctest.Wait(); atWork.Load() != pacedCalls+1 {
			t.Errorf("%d calls are at work, and not %d of the flood and the other host's", atWork.Load(), pacedCalls)
		}
	})
}

// An unreadReply blocks its writer, as a full socket does.
type unreadReply struct {
	http.ResponseWriter
	closed <-chan struct{}
}

func (w unreadReply) Write([]byte) (int, error) {
	<-w.closed
	return 0, io.ErrClosedPipe
}

func TestUnreadRepliesHoldNoPacedTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var served atomic.Int32
		paced := Paced(Handler(func(_ http.ResponseWriter, r *http.Request) ([]byte, error) {
			defer served.Add(1)
			return io.ReadAll(r.Body)
		}))
		for range 2 * pacedCalls {
			go paced.ServeHTTP(unreadReply{httptest.NewRecorder(), t.Context().Done()}, requestFrom(t.Context(), 1, strings.NewReader("a note")))
		}
		if synctest.Wait(); served.Load() != 2*pacedCalls {
			t.Errorf("%d of %d calls were served", served.Load(), 2*pacedCalls)
		}
	})
}
