package command

import (
	"context"
	"os"
	"os/signal"
	"syscall"
	"time"
)

// repeatAfter is how soon a signal counts as a second one. Tools such as timeout send each twice.
const repeatAfter = 500 * time.Millisecond

// untilSignal returns a context that the first SIGINT or SIGTERM ends. A second one
// kills the process, which may be waiting in a system call that heeds no context.
func untilSignal() (context.Context, context.CancelFunc) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, func() { time.AfterFunc(repeatAfter, stop) })
	return ctx, stop
}

// OnHangup calls reload at each SIGHUP until ctx ends. From now on that signal, which renewal hooks and log rotation send, does not end the process.
func OnHangup(ctx context.Context, reload func()) {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	go func() {
		for {
			select {
			case <-hangups:
				reload()
			case <-ctx.Done():
				return
			}
		}
	}()
}
