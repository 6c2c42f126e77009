package replica

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"meridian.example/cadastre/internal/node/replica/consensus"
	"meridian.example/cadastre/internal/node/replica/operator"
	"meridian.example/cadastre/internal/node/witness"
)

func TestLargeOperatorsRequestsShareBoundedRoomAndKeepNoPauseOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const large = 1 << 20
		o := &operatorCalls{
			leader: new(atomic.Pointer[leader]), raftStatus: func() consensus.Status { return consensus.Status{} },
			uploads: witness.NewUploads(3 * large), parsing: witness.NewTurns(1),
		}
		o.leader.Store(new(leader))
		var running, ended atomic.Int32
		serve := o.atLeader(func(_ context.Context, _ *leader, body []byte) ([]byte, error) {
			if len(body) == large {
				running.Add(1)
				<-t.Context().Done()
			}
			return nil, nil
		})
		post := func(body io.Reader) int {
			reply := httptest.NewRecorder()
			serve(reply, httptest.NewRequestWithContext(t.Context(), http.MethodPost, operator.PathPause, body))
			return reply.Code
		}
		for range 10 {
			go func() {
				post(strings.NewReader(strings.Repeat(" ", large)))
				ended.Add(1)
			}()
			synctest.Wait()
		}
		if running.Load() != 1 || ended.Load() != 6 {
			t.Errorf("of 10, %d run and %d were refused, with room for three to wait", running.Load(), ended.Load())
		}
		if status := post(strings.NewReader("{}")); status != http.StatusOK {
			t.Errorf("a small request got %d", status)
		}
	})
}
