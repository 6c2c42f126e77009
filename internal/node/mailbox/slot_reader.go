package mailbox

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/base/sleep"
)

// A slotReader keeps one slot's letter up to date. Each has its own pace and calls, so that no slot delays another.
type slotReader struct {
	read *item
	// arrived is as in Letter.
	arrived time.Time
	wanted  *envelope // whose body is being fetched
	// holders are the mirrors that list wanted, the first to do so first.
	holders *atomic.Pointer[[]int]
	stop    context.CancelFunc
	pace    *rate.Limiter
}

// consider chooses among the offers, and fetches the body unless it is at hand.
func (s *slotReader) consider(ctx context.Context, r *reader, offers []offer, inline map[entry.Hash][]byte) {
	var read *envelope
	if s.read != nil {
		read = &s.read.Envelope
		inline[read.Hash] = s.read.Body
	}
	best, found := choose(offers, read, r.box.quorum())
	e := best.envelope
	body, isAtHand := inline[e.Hash]
	switch {
	case !found:
		s.want(nil)
	case isAtHand:
		s.take(&item{e, body})
	case s.wanted != nil && *s.wanted == e:
		holders := slices.Clone(*s.holders.Load())
		for _, m := range best.mirrors {
			if !slices.Contains(holders, m) {
				holders = append(holders, m)
			}
		}
		s.holders.Store(&holders)
	default:
		s.want(&e)
		s.holders = new(atomic.Pointer[[]int])
		s.holders.Store(&best.mirrors)
		fetching, stop := context.WithCancel(ctx)
		s.stop = stop
		go r.fetch(fetching, e, s.holders, s.pace)
	}
}

func (s *slotReader) want(e *envelope) {
	s.stop()
	s.wanted = e
}

func (s *slotReader) receive(it item) {
	if s.wanted != nil && *s.wanted == it.Envelope {
		s.take(&it)
	}
}

func (s *slotReader) take(it *item) {
	if s.want(nil); s.read != nil && s.read.Envelope != it.Envelope {
		s.arrived = time.Now()
	}
	s.read = it
}

// fetch asks one mirror for a body, and the next as well if that fails or is slow. A failed mirror is tried again later.
func (r *reader) fetch(ctx context.Context, e envelope, holders *atomic.Pointer[[]int], pace *rate.Limiter) {
	// A reservation is not given back, or a sender could restart the download for nothing.
	if !sleep.For(ctx, pace.ReserveN(time.Now(), e.Size).Delay()) {
		return
	}
	// A megabyte a second is half of the slowest link that is planned for.
	patience := time.Second + time.Duration(e.Size)*time.Microsecond
	failed := make(chan struct{}, len(r.box.mirrors))
	for asked := 0; ; {
		wait := patience
		if all := *holders.Load(); asked < len(all) {
			go r.fetchFrom(ctx, r.box.mirrors[all[asked]], e, failed)
			asked++
		} else {
			wait = 100 * time.Millisecond // for another mirror to list it
		}
		select {
		case <-failed:
		case <-time.After(wait):
		case <-ctx.Done():
			return
		}
	}
}

func (r *reader) fetchFrom(ctx context.Context, m *remote, e envelope, failed chan<- struct{}) {
	body, err := m.body(ctx, &e)
	if err != nil {
		failed <- struct{}{}
	}
	for pauses := retry.Doubling(time.Second, 15*time.Second); err != nil; body, err = m.body(ctx, &e) {
		if !pauses.Wait(ctx) || !sleep.For(ctx, time.Duration(len(body))*time.Second/readRate) {
			return
		}
	}
	select {
	case r.fetched <- item{e, body}:
	case <-ctx.Done():
	}
}
