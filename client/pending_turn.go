package client

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"

	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/retry"
)

// TakeTurn keeps other callers with this memory waiting until end is first called, or the process dies. It is for the
// time from reading the registry to noting the batches, in which a later run could not see what this one will send.
// If another has the turn, TakeTurn calls waiting once.
func (p Pending) TakeTurn(ctx context.Context, waiting func()) (end func(), err error) {
	if err := durable.Reporting.MkdirAll(p.dir, 0o700); err != nil {
		return nil, err
	}
	dir, err := os.Open(p.dir)
	if err != nil {
		return nil, err
	}
	end = sync.OnceFunc(func() {
		_ = syscall.Flock(int(dir.Fd()), syscall.LOCK_UN) // closing unlocks too, unless a child is just being started
		_ = dir.Close()
	})
	waiting = sync.OnceFunc(waiting)
	// It polls, since a wait in flock cannot be ended.
	for pauses := retry.Doubling(time.Millisecond, 50*time.Millisecond); ; {
		if err = syscall.Flock(int(dir.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
			return end, nil
		}
		if errors.Is(err, syscall.EWOULDBLOCK) {
			if waiting(); pauses.Wait(ctx) {
				continue
			}
			err = ctx.Err()
		}
		end()
		return nil, fmt.Errorf("locking %s: %w", p.dir, err)
	}
}
