package client

import (
	"context"
	"errors"
	"sync"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
)

// underWay has the latest write of each change that a call is sending.
type underWay struct {
	mu     sync.Mutex
	latest map[entry.ID]*write
}

// begin links each write to that of an earlier call with the same change, and returns
// what ends them. A call's writes all begin at once, so no two calls wait for each other.
func (u *underWay) begin(writes []*write) (end func()) {
	ended := make(chan struct{})
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.latest == nil {
		u.latest = map[entry.ID]*write{}
	}
	for _, w := range writes {
		w.earlier, w.ended = u.latest[w.id], ended
	}
	for _, w := range writes {
		u.latest[w.id] = w
	}
	return func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		for _, w := range writes {
			w.earlier, w.refused, w.saved = nil, OutcomeOf(w.result.Err) == api.Refused, w.result.Err == nil
			if u.latest[w.id] == w {
				delete(u.latest, w.id)
			}
		}
		close(ended)
	}
}

// awaitEarlier takes back a refusal, unless the earlier call with the same change is refused too.
// If it does, it reports whether that call saved the change.
func (s *sender) awaitEarlier(ctx context.Context, w *write) (savedThere bool) {
	refusal, refused := errors.AsType[*RefusedError](w.result.Err)
	if !refused || w.earlier == nil {
		return false
	}
	select {
	case <-w.earlier.ended:
	case <-ctx.Done():
	}
	select { // both may have been ready
	case <-w.earlier.ended:
		if w.earlier.refused {
			return false
		}
		savedThere = w.earlier.saved
	default:
	}
	w.doubt = true
	s.giveUp(w, refusal.cause, refusal.Temporary)
	return savedThere
}
