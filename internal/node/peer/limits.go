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
	// replyPatience is how far the reader of a reply may fall behind a fair rate. Dozens of replies can share one slow link.
	replyPatience = 5 * time.Minute
	// maxOpen is how many requests one key may have open, on all of its connections.
	maxOpen = 1 << 15
)

// limited bounds each key's open requests, and the time for their bodies and replies, at every route of next.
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
		reply := &timedReply{ResponseWriter: w}
		defer reply.end()
		w = reply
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

// A timedReply is broken off if its reader holds up a write for too long. No clock runs
// between writes, since a handler may have nothing to say for any length of time.
type timedReply struct {
	http.ResponseWriter
	timer *time.Timer // nil until the first write

	mu    sync.Mutex
	ended bool // so the ResponseWriter may no longer be used
}

// Unwrap is for http.ResponseController.
func (r *timedReply) Unwrap() http.ResponseWriter { return r.ResponseWriter }

func (r *timedReply) Write(p []byte) (int, error) {
	defer r.allow(len(p)).Stop()
	return r.ResponseWriter.Write(p)
}

// FlushError is for http.ResponseController.
func (r *timedReply) FlushError() error {
	defer r.allow(0).Stop()
	return http.NewResponseController(r.ResponseWriter).Flush()
}

func (r *timedReply) allow(bytes int) *time.Timer {
	limit := replyPatience + fetch.FairTime(int64(bytes))
	if r.timer == nil {
		r.timer = time.AfterFunc(limit, func() { r.setDeadline(time.Now(), false) })
	} else {
		r.timer.Reset(limit)
	}
	return r.timer
}

// end limits the time for what the server sends after the handler has returned. A connection that was hijacked has had no write.
func (r *timedReply) end() {
	if r.timer != nil {
		r.setDeadline(time.Now().Add(replyPatience), true)
	}
}

func (r *timedReply) setDeadline(at time.Time, last bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.ended {
		_ = http.NewResponseController(r.ResponseWriter).SetWriteDeadline(at) // if it fails, the connection has
		r.ended = last
	}
}
