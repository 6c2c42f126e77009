package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/retry"
)

// TakeTurn keeps other callers with this memory waiting until end is first called, or the process dies. It is for
// a whole run of many changes, since a slow run's unsent changes could otherwise undo a later one.
// If another has the turn, TakeTurn calls waiting once. It fails if that process shows no life for the client's timeout.
func (p Pending) TakeTurn(ctx context.Context, waiting func()) (end func(), err error) {
	return p.takeTurn(ctx, durable.Lock, waiting)
}

// ShareTurn is TakeTurn for callers who need not keep each other waiting.
func (p Pending) ShareTurn(ctx context.Context, waiting func()) (end func(), err error) {
	return p.takeTurn(ctx, durable.LockShared, waiting)
}

func (p Pending) takeTurn(ctx context.Context, take func(dir string) (io.Closer, error), waiting func()) (end func(), err error) {
	if err := durable.Reporting.MkdirAll(p.dir, 0o700); err != nil {
		return nil, err
	}
	waiting = sync.OnceFunc(waiting)
	hasStopped := p.watchForLife()
	// It polls, since a wait in flock cannot be ended.
	for pauses := retry.Doubling(time.Millisecond, 50*time.Millisecond); ; {
		lock, err := take(p.dir)
		if err == nil {
			_ = os.WriteFile(p.signOfLife(), nil, 0o600) // see showLife
			ended := make(chan struct{})
			go p.showLife(ended)
			return sync.OnceFunc(func() {
				close(ended)
				_ = lock.Close() // it was never written
			}), nil
		}
		if !errors.Is(err, durable.ErrLocked) {
			return nil, err
		}
		if waiting(); hasStopped() || !pauses.Wait(ctx) {
			err = cmp.Or(ctx.Err(), fmt.Errorf("another process has held it for %s without running: resume or end that one, and try again", p.patience))
			return nil, fmt.Errorf("locking %s: %w", p.dir, err)
		}
	}
}

// TakeTurnAt is TakeTurn among those who would create the same record or contact. The leader lets one
// key send changes without waiting for their outcomes, so it would mix two that each found nothing there.
func (p Pending) TakeTurnAt(ctx context.Context, op entry.Op, waiting func()) (end func(), err error) {
	return p.TakeTurnsAt(ctx, []entry.Op{op}, waiting)
}

// TakeTurnsAt is TakeTurnAt for several operations at once.
func (p Pending) TakeTurnsAt(ctx context.Context, ops []entry.Op, waiting func()) (end func(), err error) {
	// Objects share 256 locks, so that the memory does not grow.
	locks := map[string]bool{}
	for _, op := range ops {
		var object string
		switch op := op.(type) {
		case *entry.RecordOp:
			object = op.Name.String()
		case *entry.AddContact:
			object = op.Contact.Key.String()
		default:
			continue
		}
		locks[entry.Sum("cadastre/turn/v1\n", []byte(object)).String()[:2]] = true
	}
	var taken []func()
	end = func() {
		for _, end := range taken {
			end()
		}
	}
	waiting = sync.OnceFunc(waiting)
	for _, name := range slices.Sorted(maps.Keys(locks)) { // in one order, so that no two callers wait for each other
		at := p
		at.dir = filepath.Join(p.dir+".turns", name)
		endOne, err := at.TakeTurn(ctx, waiting)
		if err != nil {
			end()
			return nil, err
		}
		taken = append(taken, endOne)
	}
	return end, nil
}

// signOfLife names an empty file. The directory's own time would not do, since every command's notes change that.
func (p Pending) signOfLife() string { return p.dir + ".turn" }

// showLife keeps changing a file's time, by which others tell a slow process from one that is stopped.
// If that fails, at worst another run gives up, and sends nothing.
func (p Pending) showLife(ended <-chan struct{}) {
	for beats := time.Tick(200 * time.Millisecond); ; {
		select {
		case now := <-beats:
			_ = os.Chtimes(p.signOfLife(), now, now)
		case <-ended:
			return
		}
	}
}

func (p Pending) watchForLife() (hasStopped func() bool) {
	var shown time.Time
	since := time.Now()
	return func() bool {
		if info, err := os.Stat(p.signOfLife()); err == nil && !info.ModTime().Equal(shown) {
			shown, since = info.ModTime(), time.Now()
		}
		return time.Since(since) > p.patience
	}
}
