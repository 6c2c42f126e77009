package feed

import (
	"bytes"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/history"
)

// stalling replicas never finish a search: "busy" says so, and "dragging" passes one entry a second.
type stalling struct{}

func (stalling) RoundTrip(r *http.Request) (*http.Response, error) {
	before, err := strconv.ParseUint(r.URL.Query().Get("before"), 10, 64)
	reply := &http.Response{StatusCode: http.StatusOK, Request: r, Body: io.NopCloser(bytes.NewReader((&history.Page{Next: before - 1}).Binary()))}
	if r.URL.Host == "busy" {
		reply.StatusCode = http.StatusTooManyRequests
	} else {
		time.Sleep(time.Second)
	}
	return reply, err
}

func TestReplicasThatDragOrStayBusyAreGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, began := indexes{http: &http.Client{Transport: stalling{}}}.at("http://busy", "http://dragging"), time.Now()
		err := x.walk(t.Context(), search{first: 1, end: 1 << 30}, nil)
		if took := time.Since(began); err == nil || !strings.Contains(err.Error(), "too slow") || took < 2*answerWithin || took > 3*answerWithin {
			t.Errorf("after %s: %v", took, err)
		}
	})
}
