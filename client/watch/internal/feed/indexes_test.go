package feed

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/store/archive/excerpt"
)

// stalling replicas never finish a search: "busy" says so, "dragging" passes one entry a second, and "filling" only keeps its reply alive.
type stalling struct{}

func (stalling) RoundTrip(r *http.Request) (*http.Response, error) {
	body, _ := io.ReadAll(r.Body)
	q, err := excerpt.ParseRequest(body)
	if r.URL.Host == "busy" || err != nil {
		return &http.Response{StatusCode: http.StatusTooManyRequests, Body: http.NoBody}, err
	}
	reply, w := io.Pipe()
	go func() {
		defer w.Close()
		for next := q.Left[0].First; sleep.For(r.Context(), time.Second); next++ {
			part, _ := excerpt.Part{Span: excerpt.Span{First: next, End: next + 1}}.Append(nil, nil, 0)
			if r.URL.Host == "filling" {
				part = []byte(excerpt.KeepAlive)
			}
			if _, err := w.Write(part); err != nil {
				return
			}
		}
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: reply}, nil
}

func TestReplicasThatDragOrStayBusyAreGivenUpInAPartOfTheWholeLogsTime(t *testing.T) {
	for _, size := range []uint64{1000, 1 << 26} {
		for _, replica := range []string{"busy", "dragging", "filling"} {
			synctest.Test(t, func(t *testing.T) {
				x, began := indexes{http: &http.Client{Transport: stalling{}}, tree: checkpoint.Tree{Size: size}, waiting: func() {}}.at(source{url: "http://" + replica}), time.Now()
				err := x.walk(t.Context(), newSearch(size, []excerpt.Want{{Span: excerpt.Span{First: 1, End: size}}}, nil))
				allowed := answerWithin + time.Duration(size)*perEntryOfLog
				if took := time.Since(began); err == nil || !strings.Contains(err.Error(), replica) || took < allowed-2*mostPause || took > allowed+2*turnSlack {
					t.Errorf("a replica that is %s, in a log of %d, after %s: %v", replica, size, took, err)
				}
			})
		}
	}
}
