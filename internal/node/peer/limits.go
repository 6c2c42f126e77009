package peer

import (
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/base/fetch"
)

const (
	// bodyPatience is how far a request's body may fall behind a fair rate.
	bodyPatience = time.Minute
	// maxOpen is how many requests one key may have open, on all of its connections.
	maxOpen = 1 << 15
)

// limited bounds each key's open requests, and the time for their bodies, at every route of next.
// A key that the port admits may be an intruder's.
func limited(next http.Handler) http.Handler {
	var counts sync.Map // of *atomic.Int32, by key
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength != 0 {
			body := &timedBody{ReadCloser: r.Body, control: http.NewResponseController(w), began: time.Now()}
			body.allow(bodyPatience)
			r = r.WithContext(r.Context())
			r.Body = body
		}
		count, _ := counts.LoadOrStore(CallerKey(r), new(atomic.Int32))
		open := count.(*atomic.Int32)
		defer open.Add(-1)
		if open.Add(1) > maxOpen {
			http.Error(w, "this key has too many requests open: let those finish first", http.StatusTooManyRequests)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// A timedBody has a deadline that moves on only by what its bytes earn.
type timedBody struct {
	io.ReadCloser
	control *http.ResponseController
	began   time.Time
	allowed time.Duration
	read    int64
}

func (b *timedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	// After the body's end, a deadline would cancel an HTTP/1 request that is merely slow to answer.
	if b.read += int64(n); err == nil {
		b.allow(bodyPatience + fetch.FairTime(b.read))
	}
	return n, err
}

func (b *timedBody) allow(total time.Duration) {
	if total > b.allowed {
		b.allowed = total
		_ = b.control.SetReadDeadline(b.began.Add(total)) // if it fails, so does the next read
	}
}
