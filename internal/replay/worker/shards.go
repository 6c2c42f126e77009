package worker

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/replay/stage"
)

// lagTime is how far a shard may trail the others before a second node runs it too.
// That one starts from the beginning, so it takes more lag the later it is.
const lagTime = 1500 * time.Millisecond

// A shard is one of the plan's. The coordinator's mu guards it.
type shard struct {
	number  int
	runners []*runner
	// done is set once a runner has delivered its final records. delivered is how many
	// spans that any runner has applied, and has says whose skips have come.
	done      bool
	delivered int
	has       map[int]bool
	// spent is the most that any runner has counted.
	spent stage.Cost
}

// A runner takes a shard through the whole log, on one node.
type runner struct {
	shard  *shard
	node   *node
	cancel func()
	// next is the first span that it has not applied. late says that it began after the others.
	next int
	late bool
}

// A step is something that every shard does: applying a span, or finishing.
type step struct {
	count int
	// halfway is when half of them had.
	halfway time.Time
}

// pass counts one more shard, and reports whether it is the last.
func (s *step) pass(shards int) bool {
	s.count++
	if s.count == (shards+1)/2 {
		s.halfway = time.Now()
	}
	return s.count == shards
}

// assignShards starts each shard that runs nowhere, or too slowly.
func (c *coordinator) assignShards() {
	doubled := 0
	for _, s := range c.shards {
		doubled += max(0, len(s.runners)-1)
	}
	for _, s := range c.shards {
		live := slices.DeleteFunc(slices.Clone(s.runners), func(r *runner) bool { return !r.node.usable() })
		if s.done || len(live) > 1 || len(live) == 1 && (live[0].late || !c.lags(s, doubled)) {
			continue
		}
		free := slices.DeleteFunc(c.usable(), func(n *node) bool { return len(live) == 1 && live[0].node == n })
		if len(free) == 0 {
			continue
		}
		// The one with the most cores to spare, and then the quickest so far.
		n := slices.MinFunc(free, func(a, b *node) int {
			return cmp.Or(cmp.Compare(a.rest, b.rest), (len(a.shards)+1)*b.cores-(len(b.shards)+1)*a.cores, b.scanned-a.scanned)
		})
		ctx, cancel := context.WithCancel(n.ctx)
		r := &runner{shard: s, node: n, cancel: cancel, late: s.delivered > 0}
		if len(s.runners) > 0 {
			doubled++
			c.pool.log.Printf("rebuilding shard %d on the worker at %s", s.number, n.Addr)
		}
		s.runners, n.shards = append(s.runners, r), append(n.shards, r)
		c.running.Go(func() {
			defer cancel()
			if err := c.run(ctx, r); err != nil && ctx.Err() == nil {
				c.blame(n, err)
			}
		})
	}
}

// lags reports whether a second node should run s, given how many shards have been started again.
func (c *coordinator) lags(s *shard, doubled int) bool {
	next := &c.lastStep
	if s.delivered < len(c.spans) {
		next = &c.spans[s.delivered].step
	}
	allowed := lagTime + time.Since(c.began)/4
	// A large fleet always has a slow machine, and can afford to start a few shards again while that still gains time.
	if doubled < len(c.shards)/8-2 && s.delivered < len(c.spans)/2 {
		allowed /= 4
	}
	return !next.halfway.IsZero() && time.Since(next.halfway) > allowed
}

// trails reports whether half of the shards passed a runner's next span a while ago, though it began with them.
func (c *coordinator) trails(r *runner) bool {
	if r.late || r.next == len(c.spans) {
		return false
	}
	halfway := c.spans[r.next].halfway
	return !halfway.IsZero() && time.Since(halfway) > lagTime/5
}

// run takes the skips of every span from r's node, and then its final records.
func (c *coordinator) run(ctx context.Context, r *runner) error {
	resp, err := r.node.open(ctx, fmt.Sprintf("%sshard/%d/apply", c.path, r.shard.number), nil)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	in := bufio.NewReader(resp.Body)
	for _, s := range c.spans {
		frame, err := readSpanFrame(in)
		if err != nil {
			return err
		}
		head := codec.NewReader(frame)
		c.traffic.batches.Add(head.Uint())
		if err := c.readCount(&head, r.shard); err != nil {
			return err
		}
		if err := c.deliver(r, s, head.Rest()); err != nil {
			return err
		}
	}
	if c.Final == nil {
		return nil
	}
	if err := c.await(ctx, c.finishing); err != nil {
		return err
	}
	return c.collect(ctx, r)
}

// readSpanFrame reads what a shard sends for each span, or after its final records.
func readSpanFrame(in *bufio.Reader) ([]byte, error) {
	length, err := binary.ReadUvarint(in)
	if err != nil {
		return nil, fmt.Errorf("its shard has stopped: %w", err)
	}
	return readBody(in, int64(length), nil)
}

func (c *coordinator) noteCut(ends ...*node) {
	if !slices.ContainsFunc(c.cuts, func(k cut) bool { return k.ends == [2]*node(ends) }) {
		c.cuts = append(c.cuts, cut{[2]*node(ends), time.Now().Add(cutTime)})
	}
}

// deliver keeps the first skips to come of each shard and span.
func (c *coordinator) deliver(r *runner, s *span, skips []byte) (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	shard := r.shard
	r.next, r.node.heard = s.number+1, time.Now()
	shard.delivered = max(shard.delivered, r.next)
	if shard.has[s.number] {
		return nil
	}
	if s.skips[shard.number], err = c.keeper.keep(skips); err != nil {
		c.fail(err)
		return err
	}
	shard.has[s.number] = true
	r.late = r.late && !s.halfway.IsZero()
	if s.pass(len(c.shards)) {
		close(s.applied)
	}
	return nil
}
