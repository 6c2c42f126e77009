package retry

import (
	"context"
	"sync"
	"time"
)

// keptFor is the life of a late call, and of its answer.
const keptFor = 20 * time.Minute

// Kept holds late calls open from one try to the next, for a caller whose tries must stay
// short. The zero value is ready, and it is safe for concurrent use.
type Kept[K comparable, T any] struct {
	mu    sync.Mutex
	calls map[K]*keptCall[T]
}

type keptCall[T any] struct {
	life   context.Context
	cancel context.CancelFunc
	// ended is closed once value and ok are set.
	ended chan struct{}
	value T
	ok    bool
}

// Ask makes a call, and returns its answer or that of an earlier call with the same key, whichever
// is good first. It returns when ctx ends, and the call then stays open unless an earlier one is.
func (k *Kept[K, T]) Ask(ctx context.Context, key K, call func(context.Context) (T, bool)) (none T, ok bool) {
	life, cancel := context.WithTimeout(context.WithoutCancel(ctx), keptFor)
	fresh := &keptCall[T]{life: life, cancel: cancel, ended: make(chan struct{})}
	go func() {
		fresh.value, fresh.ok = call(life)
		close(fresh.ended)
		if !fresh.ok {
			cancel()
		}
	}()
	k.mu.Lock()
	earlier := k.calls[key]
	k.mu.Unlock()
	var earlierEnded <-chan struct{}
	if earlier != nil {
		earlierEnded = earlier.ended
	}
	for {
		select {
		case <-ctx.Done():
			k.keep(key, fresh)
			return none, false
		case <-fresh.ended:
			cancel()
			return fresh.value, fresh.ok
		case <-earlierEnded:
			if earlier.ok {
				cancel()
				k.forget(key, earlier)
				return earlier.value, true
			}
			earlierEnded = nil
		}
	}
}

// keep holds c under key for the rest of its life, or ends it if an earlier call lives there.
func (k *Kept[K, T]) keep(key K, c *keptCall[T]) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if earlier := k.calls[key]; earlier != nil && earlier.life.Err() == nil {
		c.cancel()
		return
	}
	if k.calls == nil {
		k.calls = map[K]*keptCall[T]{}
	}
	k.calls[key] = c
	context.AfterFunc(c.life, func() { k.forget(key, c) })
}

func (k *Kept[K, T]) forget(key K, c *keptCall[T]) {
	c.cancel()
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.calls[key] == c {
		delete(k.calls, key)
	}
}

// Drop ends the kept calls whose keys match, or all of them if match is nil.
func (k *Kept[K, T]) Drop(match func(K) bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for key, c := range k.calls {
		if match == nil || match(key) {
			c.cancel()
			delete(k.calls, key)
		}
	}
}
