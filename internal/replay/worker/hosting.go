package worker

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/replay/records"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/replay/worker/wire"
)

// A hostedShard is a shard of records on a worker. One call takes it through the whole
// log, so no span can be applied twice or out of turn.
type hostedShard struct {
	*session
	number  int
	records *records.Shard
	// costLimit is nil unless the replay has an allowance. It would count a second reading of the final records too.
	costLimit *stage.CostLimit
	finished  atomic.Bool
	// sealLimit is shared by the session's shards.
	sealLimit *stage.SealLimit
	// ahead are the fetches of the next spans, in order.
	ahead   []*fetch
	batches wire.Batches
}

// A chunkOutcome is what a shard skipped of a chunk, and its encoded writes if it gives them.
type chunkOutcome struct {
	skips  []stage.Skip
	writes []byte
}

// apply sends a frame for each span in turn, after its length. A frame has the bytes that
// were fetched from other workers, any count of its cost, and then each chunk's outcome.
func (s *session) apply(w http.ResponseWriter, r *http.Request) error {
	n, err := number(r, "shard", s.Plan.Shards)
	if err != nil {
		return err
	}
	plan, err := s.plan()
	if err != nil {
		return err
	}
	own := *plan
	own.CostLimit = s.Plan.newCostLimit()
	h := &hostedShard{session: s, number: n, records: records.NewHosted(&own, n), costLimit: own.CostLimit, sealLimit: own.SealLimit()}
	// The frames of a few spans may wait for the network, while the shard goes on.
	const mostWaiting = 16
	frames := make(chan []byte, mostWaiting)
	group, ctx := errgroup.WithContext(r.Context())
	group.Go(func() error { return h.applyAll(ctx, frames) })
	group.Go(func() error { return sendFrames(ctx, w, frames) })
	h.abortOn(r, group.Wait())
	return nil
}

// abortOn cuts off a reply that has begun, since the text of an error would pass for a frame.
func (h *hostedShard) abortOn(r *http.Request, err error) {
	if err == nil {
		return
	}
	if r.Context().Err() == nil {
		h.server.Log.Warn("a shard has failed", "shard", h.number, "error", err)
	}
	panic(http.ErrAbortHandler)
}

// sendFrames lets each wait a little for the next. Only the judge needs them, and the
// coordinator's machine pays for every packet.
func sendFrames(ctx context.Context, w http.ResponseWriter, frames <-chan []byte) error {
	const holdTime = 100 * time.Millisecond
	flush := time.NewTicker(holdTime)
	defer flush.Stop()
	for {
		select {
		case frame, more := <-frames:
			if !more {
				return nil
			}
			_, _ = w.Write(codec.AppendBytes(nil, frame)) // Flush fails too
		case <-flush.C:
			if err := http.NewResponseController(w).Flush(); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// applyAll gives frames one for each span.
func (h *hostedShard) applyAll(ctx context.Context, frames chan<- []byte) error {
	defer close(frames)
	fetching, cancel := context.WithCancel(ctx)
	defer h.discardAhead()
	defer cancel()
	// That covers the spans that the workers scan at one time.
	window := max(32, 6*len(h.workers))
	for span := range h.Spans {
		for next := span + len(h.ahead); next < min(span+window, h.Spans); next++ {
			h.ahead = append(h.ahead, h.startFetch(fetching, next, h.number))
		}
		outcomes, err := h.applyNext(ctx, span)
		if err != nil {
			return err
		}
		if span == h.Spans-1 { // before the coordinator can hear of it
			h.mu.Lock()
			h.applied[h.number] = h
			h.mu.Unlock()
		}
		select {
		case frames <- h.frameOf(outcomes):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// applyNext applies the span whose fetch is first. It returns each chunk's outcome.
func (h *hostedShard) applyNext(ctx context.Context, span int) (outcomes []chunkOutcome, err error) {
	f := h.ahead[0]
	h.ahead = h.ahead[1:]
	close(f.wanted)
	<-f.done
	defer h.discard(f)
	if f.err != nil {
		return nil, f.err
	}
	if err := h.batches.Read(f.batches); err != nil {
		return nil, err
	}
	all, err := h.effectsOf(ctx, span)
	if err != nil {
		return nil, err
	}
	effects := codec.NewReader(all)
	if span == 0 && h.HasBase {
		if err := h.load(ctx, h.readEffects(&effects, 0)); err != nil {
			return nil, err
		}
	}
	for i := range h.batches.Chunks {
		c := &h.batches.Chunks[i]
		skips := h.records.Apply(c, &h.batches.Batches[i], h.readEffects(&effects, c.End))
		outcomes = append(outcomes, chunkOutcome{skips, h.encodeWrites(c)})
	}
	return outcomes, effects.Finish()
}

func (h *hostedShard) frameOf(outcomes []chunkOutcome) []byte {
	size := 0
	for _, o := range outcomes {
		size += len(o.writes) + 2*binary.MaxVarintLen32
	}
	frame := binary.AppendUvarint(make([]byte, 0, size), h.fetched.Swap(0))
	frame = h.appendCount(frame)
	var chunk []byte
	for _, o := range outcomes {
		chunk = wire.AppendSkips(chunk[:0], o.skips)
		if frame = codec.AppendBytes(frame, chunk); h.Plan.Seals {
			frame = codec.AppendBytes(frame, o.writes)
		}
	}
	return frame
}

func (h *hostedShard) discardAhead() {
	for _, f := range h.ahead {
		<-f.done
		h.discard(f)
	}
}

// appliedShard returns the shard that r names, if it has been through the whole log here.
func (s *session) appliedShard(r *http.Request) (*hostedShard, error) {
	n, err := number(r, "shard", s.Plan.Shards)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.applied[n] == nil {
		return nil, fmt.Errorf("shard %d has not been through the log here", n)
	}
	return s.applied[n], nil
}
