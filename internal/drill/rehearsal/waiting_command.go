package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
)

// A waitingCommand runs beside the steps of a runbook.
type waitingCommand struct {
	name string
	// hasSaid is set once it has printed the line that its party looks out for.
	hasSaid atomic.Bool
	// ended is closed once err is set.
	ended chan struct{}
	err   error
	stop  context.CancelCauseFunc
}

// kill ends the command as a crash would.
func (c *waitingCommand) kill() {
	c.stop(errKilled)
	<-c.ended
}

// start runs a command in the background, and shows each line of its progress to isAwaited. stdin may be nil.
func (p *party) start(ctx context.Context, background *sync.WaitGroup, stdin io.Reader, isAwaited func(running context.Context, line string) bool, args ...string) *waitingCommand {
	c := &waitingCommand{name: fmt.Sprintf("%s's cadastre %s", p.name, args[0]), ended: make(chan struct{})}
	ctx, c.stop = context.WithCancelCause(ctx)
	background.Go(func() {
		defer close(c.ended)
		defer c.stop(nil)
		c.err = p.runWatched(ctx, stdin, nil, func(line string) {
			if isAwaited(ctx, line) {
				c.hasSaid.Store(true)
			}
		}, args)
		if c.err != nil && !errors.Is(context.Cause(ctx), errKilled) {
			p.stage.abort(fmt.Errorf("%s: %w", p.name, c.err))
		}
	})
	return c
}

// await returns once the command has done something, and fails if it ends without.
func (c *waitingCommand) await(ctx context.Context, what string, isDone func() bool) error {
	for !isDone() {
		select {
		case <-c.ended:
			if !isDone() {
				return errors.Join(c.err, fmt.Errorf("the %s ended before it had %s", c.name, what))
			}
			return nil
		default:
			if !sleep.For(ctx, 10*time.Millisecond) {
				return context.Cause(ctx)
			}
		}
	}
	return nil
}
