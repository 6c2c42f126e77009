package worker

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
	"net/http"
	"sync"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/base/packing"
	"meridian.example/cadastre/internal/replay/worker/wire"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// finish streams the shard's final records in frames, each after its length. It closes
// with a length of 0, and the number of spans that the shard has applied. Its final count follows.
func (s *session) finish(w http.ResponseWriter, r *http.Request) error {
	shard, badShard := s.appliedShard(r)
	last, badLast := number(r, "last", math.MaxInt)
	if err := errors.Join(badShard, badLast); err != nil {
		return err
	}
	if shard.finished.Swap(true) && shard.costLimit != nil {
		return errors.New("its final records have been counted already")
	}
	var sending sync.Mutex
	send := func(records []byte) {
		if len(records) == 0 {
			return
		}
		packed := packFrame(records)
		sending.Lock()
		defer sending.Unlock()
		_, _ = w.Write(packed) // the caller notices a lost reply
	}
	var orders []byte
	shard.records.EachOrder(func(subject rules.Subject, stamp entry.Stamp) { orders = wire.AppendOrder(orders, subject, stamp) })
	send(orders)
	const recordsEach, mostAtOnce = 24 << 10, 4
	group, ctx := errgroup.WithContext(r.Context())
	group.SetLimit(mostAtOnce)
	group.Go(func() error { return sendSets(shard.records.Sets(uint64(last)), send) })
	for _, part := range shard.records.Ordered(recordsEach, uint64(last)) {
		group.Go(func() error { return sendPart(ctx, part, send) })
	}
	shard.abortOn(r, group.Wait())
	_, _ = w.Write(codec.AppendBytes(closingMark(s.Spans), shard.finalCount())) // as above
	return nil
}

// frameSize is about the most bytes of records that are packed together.
const frameSize = 256 << 10

// closingMark ends the frames of a shard's records as of so many spans.
func closingMark(spans int) []byte { return binary.AppendUvarint([]byte{0}, uint64(spans)) }

// sendPart sends one part of the shard.
func sendPart(ctx context.Context, part iter.Seq2[entry.Name, rules.Record], send func(records []byte)) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	var frame []byte
	for name, value := range part {
		frame = wire.AppendRecord(frame, name, value)
		if len(frame) >= frameSize {
			send(frame)
			frame = frame[:0]
		}
	}
	send(frame)
	return nil
}

// sendSets sends the rows of a state's AS sets, in frames of which none is empty.
func sendSets(from *state.State, send func(rows []byte)) error {
	var frame []byte
	err := from.EachSetRow(func(key, value []byte) {
		if frame = wire.AppendSetRow(frame, key, value); len(frame) >= frameSize {
			send(frame)
			frame = frame[:0]
		}
	})
	if len(frame) > 0 {
		send(frame)
	}
	return err
}

// packFrame returns a frame as it is sent. It is compressed, since every record of the
// registry must cross the coordinator's one link, while the workers have nothing else to do.
func packFrame(frame []byte) []byte { return codec.AppendBytes(nil, packing.Pack(nil, frame)) }

// collect keeps a shard's final records apart until it has them all, since its node may fail midway.
func (c *coordinator) collect(ctx context.Context, r *runner) error {
	resp, err := r.node.open(ctx, fmt.Sprintf("%sshard/%d/finish/%d", c.path, r.shard.number, c.lastChange), nil)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	records := c.Final.NewPart()
	in := bufio.NewReader(resp.Body)
	size, err := readFrames(in, len(c.spans), func(frame []byte) error {
		if err := wire.ReadRecords(frame, records); err != nil {
			return err
		}
		err := records.Flush()
		if err != nil { // which is no fault of the worker's
			c.fail(err)
		}
		return err
	})
	if err != nil {
		return err
	}
	count, err := readSpanFrame(in)
	if err != nil {
		return err
	}
	if records.TitleStarts, err = c.readFinalCount(count, r.shard); err != nil {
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
	c.traffic.final.Add(size)
	c.Final.Absorb(records)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lastStep.pass(len(c.shards)) {
		close(c.finished)
	}
	return nil
}

// readFrames visits the frames of a shard's final records, which must be as of so many spans, and
// returns the bytes that they took. Only the closing mark shows that they are whole: a call
// that is cut off can end in an io.EOF too.
func readFrames(in *bufio.Reader, spans int, visit func(frame []byte) error) (size uint64, err error) {
	var packed, frame []byte
	for {
		length, err := binary.ReadUvarint(in)
		if err != nil {
			return 0, fmt.Errorf("its final records are cut short: %w", err)
		}
		if length == 0 {
			break
		}
		if packed, err = readBody(in, int64(length), packed); err != nil {
			return 0, err
		}
		if frame, err = packing.Unpack(frame, packed, maxBody); err != nil {
			return 0, err
		}
		if err := visit(frame); err != nil {
			return 0, err
		}
		size += length
	}
	applied, err := binary.ReadUvarint(in)
	if err != nil {
		return 0, fmt.Errorf("its final records are cut short: %w", err)
	}
	if applied != uint64(spans) {
		return 0, fmt.Errorf("its final records are as of %d spans, of %d", applied, spans)
	}
	return size, nil
}
