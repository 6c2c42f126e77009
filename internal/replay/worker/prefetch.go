package worker

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
)

// Every shard wants a span from the same worker at about the same time. If each fetched
// only the next few, only those few workers would be sending. So a call to apply one
// span names the holders of many that follow, and the shard fetches them in any order.

// mostAhead is how many a worker fetches in advance at once. Many more overflow the network's queues.
const mostAhead = 3

// A holding is a span and a worker that has it, by their numbers.
type holding struct{ span, worker int }

// upcoming lists, for a query, the spans after s that r's node has not been told of.
func (c *coordinator) upcoming(r *runner, s *span) string {
	const least, most = 6, 32
	c.mu.Lock()
	defer c.mu.Unlock()
	var list strings.Builder
	end := min(int(c.followed.Load()), s.number+min(max(len(c.nodes), least), most))
	for r.told = max(r.told, s.number+1); r.told < end; r.told++ {
		for _, n := range c.spans[r.told].holders {
			if n.usable() {
				fmt.Fprintf(&list, "%d-%d.", r.told, n.number)
				break
			}
		}
	}
	return list.String()
}

// A fetching is a delivery on its way. err is set before done is closed.
type fetching struct {
	*delivery
	from   int
	cancel func()
	// wanted is closed when the shard is waiting for it.
	wanted chan struct{}
	done   chan struct{}
	err    error
}

func (s *session) startFetch(shard int, h holding) *fetching {
	ctx, cancel := context.WithCancel(s.ctx)
	f := &fetching{delivery: spareDeliveries.Get().(*delivery), from: h.worker, cancel: cancel, wanted: make(chan struct{}), done: make(chan struct{})}
	go func() {
		defer close(f.done)
		defer cancel()
		select {
		case s.fetchTurns <- struct{}{}:
			defer func() { <-s.fetchTurns }()
		case <-f.wanted:
		case <-ctx.Done():
		}
		f.err = s.fetch(ctx, f.delivery, h.span, shard, h.worker)
	}()
	return f
}

// prefetch starts on what upcoming listed.
func (s *session) prefetch(n int, shard *hostedShard, list string) {
	shard.fetchMu.Lock()
	defer shard.fetchMu.Unlock()
	items := strings.Split(list, ".")
	rand.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	for _, item := range items {
		var h holding
		_, err := fmt.Sscanf(item, "%d-%d", &h.span, &h.worker)
		if err == nil && h.worker >= 0 && h.worker < len(s.workers) && h.span > shard.asked && shard.fetching[h.span] == nil {
			shard.fetching[h.span] = s.startFetch(n, h)
		}
	}
}

// deliveryOf waits for a shard's part of a span, which may be on its way already.
func (s *session) deliveryOf(ctx context.Context, n int, shard *hostedShard, h holding) (*delivery, error) {
	shard.fetchMu.Lock()
	f := shard.fetching[h.span]
	delete(shard.fetching, h.span)
	shard.asked = max(shard.asked, h.span)
	shard.fetchMu.Unlock()
	if f != nil && f.from != h.worker {
		f.cancel()
		f = nil
	}
	if f == nil {
		f = s.startFetch(n, h)
	}
	close(f.wanted)
	select {
	case <-f.done:
		return f.delivery, f.err
	case <-ctx.Done():
		f.cancel()
		return nil, ctx.Err()
	}
}
