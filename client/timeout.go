package client

import (
	"context"
	"sync"
	"time"

	"meridian.example/cadastre/client/internal/transport"
)

// A lazyTimeout is context.WithTimeout, put off until something waits on it. Most lookups only read
// the deadline, and a timer and a place among the parent's children took a tenth of their processor time.
type lazyTimeout struct {
	parent context.Context
	until  time.Time

	mu        sync.Mutex
	timed     context.Context // nil until it is needed
	stop      context.CancelFunc
	cancelled bool
}

func withLazyTimeout(parent context.Context, limit time.Duration) *lazyTimeout {
	return &lazyTimeout{parent: parent, until: transport.Deadline(parent, limit)}
}

// current returns the context that answers for t: the parent, while that would say the same.
func (t *lazyTimeout) current(awaited bool) context.Context {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.timed == nil {
		if !awaited && !t.cancelled && time.Until(t.until) > 0 {
			return t.parent
		}
		t.timed, t.stop = context.WithDeadline(t.parent, t.until)
		if t.cancelled {
			t.stop()
		}
	}
	return t.timed
}

func (t *lazyTimeout) Deadline() (time.Time, bool) { return t.until, true }
func (t *lazyTimeout) Done() <-chan struct{}       { return t.current(true).Done() }
func (t *lazyTimeout) Err() error                  { return t.current(false).Err() }
func (t *lazyTimeout) Value(key any) any           { return t.current(false).Value(key) }

func (t *lazyTimeout) cancel() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.cancelled = true
	if t.stop != nil {
		t.stop()
	}
}
