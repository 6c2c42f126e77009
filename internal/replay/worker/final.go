package worker

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/http"
	"sync"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/worker/wire"
	"meridian.example/cadastre/rules"
)

// finish streams the shard's final records in frames, each after its length. It closes
// with a length of 0, and the number of spans that the shard has applied.
func (s *session) finish(w http.ResponseWriter, r *http.Request) error {
	shard, badShard := s.appliedShard(r)
	last, badLast := number(r, "last", math.MaxInt)
	if err := errors.Join(badShard, badLast); err != nil {
		return err
	}
	var sending sync.Mutex
	send := func(frame []byte) []byte {
		if len(frame) == 0 {
			return frame
		}
		sending.Lock()
		defer sending.Unlock()
		_, _ = w.Write(binary.AppendUvarint(nil, uint64(len(frame)))) // the caller notices a lost reply
		_, _ = w.Write(frame)
		return frame[:0]
	}
	var orders []byte
	shard.EachOrder(func(subject rules.Subject, stamp entry.Stamp) { orders = wire.AppendOrder(orders, subject, stamp) })
	send(orders)
	var parts sync.WaitGroup
	for part := range s.server.Cores {
		parts.Go(func() {
			const frameSize = 1 << 20
			var frame []byte
			shard.Each(part, s.server.Cores, uint64(last), func(name entry.Name, value rules.Record) {
				frame = wire.AppendRecord(frame, name, value)
				if len(frame) >= frameSize {
					frame = send(frame)
				}
			})
			send(frame)
		})
	}
	parts.Wait()
	_, _ = w.Write(binary.AppendUvarint([]byte{0}, uint64(s.Spans))) // as above
	return nil
}

// collect takes all of a shard's final records before it puts any, since its node may fail midway.
func (c *coordinator) collect(ctx context.Context, r *runner) error {
	resp, err := r.node.open(ctx, fmt.Sprintf("%sshard/%d/finish/%d", c.path, r.shard.number, c.final.lastChange), nil)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	frames, err := readFrames(bufio.NewReader(resp.Body), len(c.spans))
	if err != nil {
		return err
	}
	c.mu.Lock()
	first := !r.shard.done
	r.shard.done = true
	for _, other := range r.shard.runners {
		other.cancel()
	}
	c.mu.Unlock()
	if !first {
		return nil
	}
	var group errgroup.Group
	for _, frame := range frames {
		c.traffic.final.Add(uint64(len(frame)))
		group.Go(func() error { return wire.ReadFinal(frame, c.final.into) })
	}
	if err := group.Wait(); err != nil {
		c.giveUp(r.node.failure(err))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lastStep.pass(len(c.shards)) {
		close(c.finished)
	}
	return nil
}

// readFrames reads a shard's final records, which must be as of so many spans. Only the
// closing mark shows that they are whole: a call that is cut off can end in an io.EOF too.
func readFrames(in *bufio.Reader, spans int) (frames [][]byte, err error) {
	for {
		length, err := binary.ReadUvarint(in)
		if err != nil {
			return nil, fmt.Errorf("its final records are cut short: %w", err)
		}
		if length == 0 {
			break
		}
		frame, err := readBody(in, int64(length), nil)
		if err != nil {
			return nil, err
		}
		frames = append(frames, frame)
	}
	applied, err := binary.ReadUvarint(in)
	if err != nil {
		return nil, fmt.Errorf("its final records are cut short: %w", err)
	}
	if applied != uint64(spans) {
		return nil, fmt.Errorf("its final records are as of %d spans, of %d", applied, spans)
	}
	return frames, nil
}
