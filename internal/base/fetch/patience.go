package fetch

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/base/sleep"
)

// A Patience decides when a slow request counts as dead. It returns the context for one
// request, and a writer that must be shown the reply as it arrives.
type Patience func(context.Context) (_ context.Context, arrived io.Writer, _ context.CancelFunc)

// Fixed gives each request so long, whatever arrives.
func Fixed(limit time.Duration) Patience { return (*Route)(nil).Patience(Limit{Usual: limit}) }

// Patience is [Route.Within], for a caller that has other copies to turn to.
func (r *Route) Patience(limit Limit) Patience {
	return func(ctx context.Context) (context.Context, io.Writer, context.CancelFunc) {
		ctx, cancel := r.Within(ctx, limit)
		return ctx, io.Discard, cancel
	}
}

// Doubling is [AtFairRate] for a caller that will ask again. Its slack doubles whenever a request runs out of it.
func Doubling(learned *retry.Limit, least, most time.Duration) Patience {
	return func(ctx context.Context) (context.Context, io.Writer, context.CancelFunc) {
		slack := learned.Between(least, most)
		own, arrived, cancel := AtFairRate(slack)(ctx)
		return own, arrived, func() {
			if own.Err() != nil && ctx.Err() == nil {
				learned.Took(slack)
			}
			cancel()
		}
	}
}

// WhileArriving is for a caller that no one copy can hold up. Its requests go on until nothing has
// come for any of them in so long, since they share one link. A server that trickles can keep them for ever.
func WhileArriving(silence time.Duration) Patience {
	arrived := new(byteCount)
	return func(ctx context.Context) (context.Context, io.Writer, context.CancelFunc) {
		ctx, cancel := context.WithCancelCause(ctx)
		go func() {
			for before := arrived.Load(); sleep.For(ctx, silence); {
				now := arrived.Load()
				if now == before {
					cancel(context.DeadlineExceeded)
				}
				before = now
			}
		}()
		return ctx, arrived, func() { cancel(nil) }
	}
}

type byteCount struct{ atomic.Int64 }

func (n *byteCount) Write(b []byte) (int, error) {
	n.Add(int64(len(b)))
	return len(b), nil
}

// fairRate is the bytes a second below which a node is taken to trickle on purpose.
const fairRate = 16 << 10

// FairTime returns how long so many bytes may take.
func FairTime(bytes int64) time.Duration { return time.Duration(bytes/fairRate) * time.Second }

type togetherKey struct{}

// together returns a context for asking several copies, whose replies may share one link.
func together(ctx context.Context) context.Context {
	return context.WithValue(ctx, togetherKey{}, new(byteCount))
}

// AtFairRate ends a request that is silent for slack, or falls that far behind a fair rate.
// Under [InTurn], [OneWay] and [AtOnce], it is the sum of the replies that must keep to that rate.
func AtFairRate(slack time.Duration) Patience {
	return func(ctx context.Context) (context.Context, io.Writer, context.CancelFunc) {
		all, shared := ctx.Value(togetherKey{}).(*byteCount)
		if !shared {
			all = new(byteCount)
		}
		ctx, cancel := context.WithCancelCause(ctx)
		pace := &rateTimer{began: time.Now(), slack: slack, all: all, before: all.Load()}
		pace.timer = time.AfterFunc(slack, func() { cancel(context.DeadlineExceeded) })
		return ctx, pace, func() {
			pace.timer.Stop()
			cancel(nil)
		}
	}
}

// A rateTimer postpones its timer by what the bytes on its link have earned.
type rateTimer struct {
	began time.Time
	slack time.Duration
	timer *time.Timer
	// all counts the bytes of the replies that share the link, and had counted before at the start.
	all    *byteCount
	before int64
}

func (p *rateTimer) Write(b []byte) (int, error) {
	earned := FairTime(p.all.Add(int64(len(b))) - p.before)
	p.timer.Reset(p.slack + min(0, earned-time.Since(p.began)))
	return len(b), nil
}
