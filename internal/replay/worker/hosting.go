package worker

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/http"

	"meridian.example/cadastre/internal/codec"
	"meridian.example/cadastre/internal/replay/records"
	"meridian.example/cadastre/internal/replay/worker/wire"
)

// A hostedShard is a shard of records on a worker. It lives for one call, which takes it
// through the whole log, so no span can be applied twice or out of turn.
type hostedShard struct {
	*session
	number  int
	records *records.Shard
	// ahead are the fetches of the next spans, in order.
	ahead   []*fetch
	batches wire.Batches
}

// apply sends a frame for each span in turn, after its length. A frame has the bytes that
// were fetched from other workers, and then each chunk's skips.
func (s *session) apply(w http.ResponseWriter, r *http.Request) error {
	n, err := number(r, "shard", s.Plan.Shards)
	if err != nil {
		return err
	}
	plan, err := s.plan()
	if err != nil {
		return err
	}
	h := &hostedShard{session: s, number: n, records: records.New(plan, n)}
	if err := h.applyAll(r.Context(), w); err != nil {
		if r.Context().Err() == nil {
			s.server.Log.Warn("a shard has failed", "shard", n, "error", err)
		}
		panic(http.ErrAbortHandler) // the text of an error would pass for a frame
	}
	return nil
}

func (h *hostedShard) applyAll(ctx context.Context, w http.ResponseWriter) error {
	ctx, cancel := context.WithCancel(ctx)
	defer h.discardAhead()
	defer cancel()
	// That covers the spans that the workers scan at one time.
	window := max(32, 6*len(h.workers))
	var frame []byte
	for span := range h.Spans {
		for next := span + len(h.ahead); next < min(span+window, h.Spans); next++ {
			h.ahead = append(h.ahead, h.startFetch(ctx, next, h.number))
		}
		var err error
		if frame, err = h.applyNext(ctx, span, frame[:0]); err != nil {
			return err
		}
		if span == h.Spans-1 { // before the coordinator can hear of it
			h.mu.Lock()
			h.applied[h.number] = h.records
			h.mu.Unlock()
		}
		_, _ = w.Write(binary.AppendUvarint(nil, uint64(len(frame)))) // Flush fails too
		_, _ = w.Write(frame)
		if err := http.NewResponseController(w).Flush(); err != nil {
			return err
		}
	}
	return nil
}

// applyNext applies the span whose fetch is first, and appends its frame.
func (h *hostedShard) applyNext(ctx context.Context, span int, frame []byte) ([]byte, error) {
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
	fetched := h.fetched.Swap(0)
	if f.buf != nil {
		fetched += uint64(len(f.batches))
	}
	frame = binary.AppendUvarint(frame, fetched)
	effects := codec.NewReader(all)
	var skips []byte
	for i := range h.batches.Chunks {
		skips = wire.AppendSkips(skips[:0], h.records.Apply(&h.batches.Chunks[i], &h.batches.Batches[i], effects.Bytes()))
		frame = codec.AppendBytes(frame, skips)
	}
	return frame, effects.Finish()
}

func (h *hostedShard) discardAhead() {
	for _, f := range h.ahead {
		<-f.done
		h.discard(f)
	}
}

// appliedShard returns the shard that r names, if it has been through the whole log here.
func (s *session) appliedShard(r *http.Request) (*records.Shard, error) {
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
