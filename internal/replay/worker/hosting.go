package worker

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"sync"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/codec"
	"meridian.example/cadastre/internal/replay/records"
	"meridian.example/cadastre/internal/replay/worker/wire"
	"meridian.example/cadastre/rules"
)

// A shard waits stallTime for the next byte from another worker, and tries so many times.
// After a few lost packets, a new connection is much quicker than TCP's own retries.
const stallTime, fetchTries = time.Second, 5

var errShardFailed = errors.New("the shard has failed")

// A hostedShard is a shard of records on a worker. Its spans are fetched side by side,
// and applied in order. Any may be asked for twice.
type hostedShard struct {
	mu      sync.Mutex
	records *records.Shard
	// skips has those of each span that is applied. advanced is closed when there is another.
	skips    []kept
	advanced chan struct{}

	fetchMu  sync.Mutex
	fetching map[int]*fetching
	// asked is the latest span that it has been asked to apply.
	asked int
}

// A delivery is a shard's part of a span. It is used again afterwards.
type delivery struct {
	wire.Batches
	buf     []byte
	effects codec.Reader
}

var spareDeliveries = sync.Pool{New: func() any { return new(delivery) }}

func (s *session) shardOf(r *http.Request) (int, *hostedShard, error) {
	n, err := number(r, "shard", s.Plan.Shards)
	if err != nil {
		return 0, nil, err
	}
	plan, err := s.plan()
	if err != nil {
		return 0, nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.shards[n] == nil {
		s.shards[n] = &hostedShard{records: records.New(plan, n), advanced: make(chan struct{}), fetching: map[int]*fetching{}}
	}
	return n, s.shards[n], nil
}

// apply answers with the bytes that it fetched from another worker, and then the span's skips.
func (s *session) apply(w http.ResponseWriter, r *http.Request) error {
	n, shard, badShard := s.shardOf(r)
	span, badSpan := number(r, "span", math.MaxInt)
	from, badWorker := number(r, "worker", len(s.workers))
	if err := errors.Join(badShard, badSpan, badWorker); err != nil {
		return err
	}
	s.prefetch(n, shard, r.URL.Query().Get("next"))
	d, err := s.deliveryOf(r.Context(), n, shard, holding{span, from})
	if err != nil {
		return &statusError{statusUnreachable, err.Error()}
	}
	defer spareDeliveries.Put(d)
	skips, err := shard.applyInTurn(r.Context(), span, d, s.keeper)
	if err != nil {
		return err
	}
	fetched := len(d.buf)
	if from == s.Self {
		fetched = 0
	}
	return reply(w, binary.AppendUvarint(nil, uint64(fetched)), skips)
}

func (s *session) fetch(ctx context.Context, d *delivery, span, shard, from int) (err error) {
	var effects, batches []byte
	if from == s.Self {
		effects, batches, err = s.batchesOf(span, shard)
	} else if d.buf, err = s.fetchFrom(ctx, d.buf, span, shard, from); err == nil {
		r := codec.NewReader(d.buf)
		effects, batches = r.Bytes(), r.Rest()
	}
	if err != nil {
		return err
	}
	d.effects.Reset(effects)
	return d.Read(batches)
}

func (s *session) fetchFrom(ctx context.Context, buf []byte, span, shard, from int) (_ []byte, err error) {
	for range fetchTries {
		buf, err = s.tryFetch(ctx, buf, span, shard, from)
		if err == nil {
			break
		}
	}
	return buf, err
}

func (s *session) tryFetch(ctx context.Context, buf []byte, span, shard, from int) ([]byte, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stall := time.AfterFunc(stallTime, func() { cancel(fmt.Errorf("nothing came for %v", stallTime)) })
	defer stall.Stop()
	resp, err := s.workers[from].open(ctx, fmt.Sprintf("%sbatches/%d/%d", s.path, span, shard), nil)
	if err != nil {
		return buf, err
	}
	defer resp.Body.Close()
	return readBody(watchedReader{resp.Body, stall}, resp.ContentLength, buf)
}

// A watchedReader postpones a timer while bytes come.
type watchedReader struct {
	io.Reader
	stall *time.Timer
}

func (r watchedReader) Read(b []byte) (int, error) {
	r.stall.Reset(stallTime)
	return r.Reader.Read(b)
}

func (s *session) batchesOf(span, shard int) (effects, batches []byte, err error) {
	s.mu.Lock()
	scanned := s.scanned[span]
	s.mu.Unlock()
	if scanned == nil {
		return nil, nil, errNoSession
	}
	if effects, err = scanned.effects(); err != nil {
		return nil, nil, err
	}
	batches, err = scanned.batches[shard].read()
	return effects, batches, err
}

func (s *session) serveBatches(w http.ResponseWriter, r *http.Request) error {
	span, badSpan := number(r, "span", math.MaxInt)
	shard, badShard := number(r, "shard", s.Plan.Shards)
	if err := errors.Join(badSpan, badShard); err != nil {
		return err
	}
	effects, batches, err := s.batchesOf(span, shard)
	if err != nil {
		return err
	}
	return reply(w, binary.AppendUvarint(nil, uint64(len(effects))), effects, batches)
}

func (h *hostedShard) applyInTurn(ctx context.Context, span int, d *delivery, k *keeper) ([]byte, error) {
	h.mu.Lock()
	for len(h.skips) < span {
		advanced := h.advanced
		h.mu.Unlock()
		select {
		case <-advanced:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		h.mu.Lock()
	}
	defer h.mu.Unlock()
	if span < len(h.skips) {
		return h.skips[span].read()
	}
	if h.records == nil {
		return nil, errShardFailed
	}
	// Until the span is noted as applied, the records are not to be used again.
	shard := h.records
	h.records = nil
	var all, some []byte
	for i := range d.Chunks {
		some = wire.AppendSkips(some[:0], shard.Apply(&d.Chunks[i], &d.Batches.Batches[i], d.effects.Bytes()))
		all = codec.AppendBytes(all, some)
	}
	skips, err := k.keep(all)
	if err != nil {
		return nil, err
	}
	h.records, h.skips = shard, append(h.skips, skips)
	close(h.advanced)
	h.advanced = make(chan struct{})
	return all, nil
}

// finish streams the shard's final records in frames, each after its length. It closes
// with a length of 0, and the number of spans that the shard has applied.
func (s *session) finish(w http.ResponseWriter, r *http.Request) error {
	_, shard, badShard := s.shardOf(r)
	last, badLast := number(r, "last", math.MaxInt)
	if err := errors.Join(badShard, badLast); err != nil {
		return err
	}
	shard.mu.Lock()
	defer shard.mu.Unlock()
	if shard.records == nil {
		return errShardFailed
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
	shard.records.EachOrder(func(subject rules.Subject, stamp entry.Stamp) { orders = wire.AppendOrder(orders, subject, stamp) })
	send(orders)
	var parts sync.WaitGroup
	for part := range s.server.Cores {
		parts.Go(func() {
			const frameSize = 1 << 20
			var frame []byte
			shard.records.Each(part, s.server.Cores, uint64(last), func(name entry.Name, value rules.Record) {
				frame = wire.AppendRecord(frame, name, value)
				if len(frame) >= frameSize {
					frame = send(frame)
				}
			})
			send(frame)
		})
	}
	parts.Wait()
	_, _ = w.Write(binary.AppendUvarint([]byte{0}, uint64(len(shard.skips)))) // as above
	return nil
}
