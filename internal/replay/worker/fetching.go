package worker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
)

// A shard fetches its part of each span as soon as that is scanned, without waiting for
// the holdings. So the network is in even use from the start, and a slow span holds up
// no bytes but its own.

const (
	// A worker waits stallTime for the next byte from another, and retryTime before it tries again.
	// After a few lost packets, a new connection is much quicker than TCP's own retries.
	stallTime = time.Second
	retryTime = 100 * time.Millisecond
	// A worker whose batches do not come is reported after cutPatience. If it answers other calls they
	// may only be waiting behind reads of its disk, and it gets busyPatience.
	cutPatience, busyPatience = 4 * time.Second, 15 * time.Second
	// mostAhead is how many fetches a worker makes in advance at once. Each has few bytes
	// in flight, so it takes many to fill a link whose round trips have grown under load.
	mostAhead = 20
)

// A fetch is a shard's part of a span, on its way. The rest is set before done is closed.
type fetch struct {
	// wanted is closed when the shard is waiting for it.
	wanted, done chan struct{}
	batches      []byte
	// buf is the memory of batches that came from another worker.
	buf *[]byte
	err error
}

var spareBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (s *session) startFetch(ctx context.Context, span, shard int) *fetch {
	f := &fetch{wanted: make(chan struct{}), done: make(chan struct{})}
	go func() {
		defer close(f.done)
		for {
			holder, stint := s.board.holderOf(span)
			asking, cancel := context.WithCancel(ctx)
			stop := context.AfterFunc(stint, cancel)
			f.err = s.fetchFrom(asking, f, span, shard, holder)
			stop()
			cancel()
			if f.err == nil || stint.Err() == nil {
				return
			}
		}
	}()
	return f
}

// fetchFrom goes on trying until ctx ends. It is for the coordinator to name another holder.
func (s *session) fetchFrom(ctx context.Context, f *fetch, span, shard, holder int) (err error) {
	switch holder {
	case -1:
		<-ctx.Done()
		return ctx.Err()
	case s.Self:
		if err := await(ctx, f.wanted); err != nil { // they may be on disk
			return err
		}
		f.batches, err = s.batchesOf(span, shard)
		return err
	}
	defer s.awaitTurn(ctx, f)()
	buf := spareBuffers.Get().(*[]byte)
	for began := time.Now(); ; {
		*buf, err = s.tryFetch(ctx, holder, began, fmt.Sprintf("batches/%d/%d", span, shard), *buf)
		if err == nil {
			f.batches, f.buf = *buf, buf
			s.fetchedAhead.Add(int64(len(*buf)))
			s.fetched.Add(uint64(len(*buf)))
			return nil
		}
		if statusOf(err) == statusTooLarge { // no further try can succeed
			return err
		}
		if !sleep.For(ctx, retryTime) {
			return ctx.Err()
		}
		if failing := time.Since(began); failing >= busyPatience || failing >= cutPatience && !s.reaches(ctx, holder) {
			s.board.noteUnreached(holder)
		}
	}
}

// reaches reports false if another worker gives no reply to a ping. Only auditors may send those, but a refusal is a reply too.
func (s *session) reaches(ctx context.Context, worker int) bool {
	pinging, cancel := context.WithTimeout(ctx, stallTime)
	defer cancel()
	_, err := s.workers[worker].call(pinging, pingPath, nil)
	return err == nil || statusOf(err) != 0 || ctx.Err() != nil
}

// awaitTurn holds back a fetch that no shard is waiting for, while the network or the memory is busy.
func (s *session) awaitTurn(ctx context.Context, f *fetch) (release func()) {
	select {
	case s.fetchTurns <- struct{}{}:
		if s.fetchedAhead.Load() < s.server.Memory/4 {
			return func() { <-s.fetchTurns }
		}
		<-s.fetchTurns
		_ = await(ctx, f.wanted) // the fetch notices
	case <-f.wanted:
	case <-ctx.Done():
	}
	return func() {}
}

// discard gives back the memory of a fetch that is done.
func (s *session) discard(f *fetch) {
	if f.buf != nil {
		s.fetchedAhead.Add(-int64(len(*f.buf)))
		spareBuffers.Put(f.buf)
	}
}

// tryFetch makes one call to another worker. It is the more patient the longer ago the first
// try began, so a slow worker is heard in the end. It uses buf if that is large enough.
func (s *session) tryFetch(ctx context.Context, worker int, began time.Time, path string, buf []byte) ([]byte, error) {
	patience := max(stallTime, time.Since(began)/2)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stall := time.AfterFunc(patience, func() { cancel(fmt.Errorf("nothing came for %v", patience)) })
	defer stall.Stop()
	resp, err := s.workers[worker].open(ctx, s.path+path, nil)
	if err != nil {
		return buf, err
	}
	defer resp.Body.Close()
	return readBody(watchedReader{resp.Body, stall, patience}, resp.ContentLength, buf)
}

// A watchedReader postpones a timer while bytes come.
type watchedReader struct {
	io.Reader
	stall    *time.Timer
	patience time.Duration
}

func (r watchedReader) Read(b []byte) (int, error) {
	r.stall.Reset(r.patience)
	return r.Reader.Read(b)
}

func (s *session) partOf(span, shard int) (*kept, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.scanned[span] == nil {
		return nil, errNoSession
	}
	return &s.scanned[span][shard], nil
}

func (s *session) batchesOf(span, shard int) ([]byte, error) {
	part, err := s.partOf(span, shard)
	if err != nil {
		return nil, err
	}
	b, err := part.read()
	if err != nil {
		return nil, s.failed(err)
	}
	return b, nil
}

func (s *session) serveBatches(w http.ResponseWriter, r *http.Request) error {
	span, badSpan := number(r, "span", s.Spans)
	shard, badShard := number(r, "shard", s.Plan.Shards)
	if err := errors.Join(badSpan, badShard); err != nil {
		return err
	}
	batches, err := s.batchesOf(span, shard)
	if err != nil {
		return err
	}
	return reply(w, batches)
}

// await waits for done, unless ctx ends.
func await(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
