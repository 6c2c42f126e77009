package recovery

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func TestLargePacksWaitOnlyForReplicasThatAreStarting(t *testing.T) {
	var asked atomic.Int32
	starting := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if asked.Add(1) < 3 {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer starting.Close()
	yieldToReplicas(t.Context(), []string{starting.URL})
	if asked.Load() != 3 {
		t.Errorf("a replica that is ready at the third request was asked %d times", asked.Load())
	}
}
