package worker

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/codec"
	"meridian.example/cadastre/internal/replay/records"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/replay/worker/wire"
	"meridian.example/cadastre/rules"
)

// A hostedShard is a shard of records on a worker. One call takes it through the whole
// log, so no span can be applied twice or out of turn.
type hostedShard struct {
	*session
	number  int
	records *records.Shard
	// brake is nil unless the replay has an allowance. It would count a second reading of the final records too.
	brake    *stage.Brake
	finished atomic.Bool
	// sealLimit is shared by the session's shards.
	sealLimit *stage.SealLimit
	// joins counts the records that join has fetched values for. After joinErr, nothing of the shard is right.
	joins   atomic.Int64
	joinErr error
	// digests has, for each span that is applied, that of the values which its placeholders stand for.
	digests [][sha256.Size]byte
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
// were fetched from other workers, whether the shard has passed mostJoins, any count of its cost, and then each chunk's outcome.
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
	own.Brake = s.Plan.newBrake()
	h := &hostedShard{session: s, number: n, records: records.NewHosted(&own, n), brake: own.Brake, sealLimit: own.SealLimit(), digests: make([][sha256.Size]byte, s.Spans)}
	// The skips of a few spans may wait for their values, while the shard goes on.
	const mostWaiting = 16
	frames := make(chan chan []byte, mostWaiting)
	group, ctx := errgroup.WithContext(r.Context())
	group.Go(func() error { return h.applyAll(ctx, group, frames) })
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
func sendFrames(ctx context.Context, w http.ResponseWriter, frames <-chan chan []byte) error {
	const holdTime = 100 * time.Millisecond
	flush := time.NewTicker(holdTime)
	defer flush.Stop()
	var next chan []byte
	for {
		upcoming := frames
		if next != nil {
			upcoming = nil
		}
		select {
		case next = <-upcoming:
			if next == nil {
				return nil
			}
		case frame := <-next:
			_, _ = w.Write(codec.AppendBytes(nil, frame)) // Flush fails too
			next = nil
		case <-flush.C:
			if err := http.NewResponseController(w).Flush(); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// applyAll gives frames a channel for each span's, which group's goroutines complete.
func (h *hostedShard) applyAll(ctx context.Context, group *errgroup.Group, frames chan<- chan []byte) error {
	defer close(frames)
	h.records.Join = func(name entry.Name, value rules.Record) rules.Record { return h.join(ctx, name, value) }
	fetching, cancel := context.WithCancel(ctx)
	defer h.discardAhead()
	defer cancel()
	// That covers the spans that the workers scan at one time.
	window := max(32, 6*len(h.workers))
	for span := range h.Spans {
		for next := span + len(h.ahead); next < min(span+window, h.Spans); next++ {
			h.ahead = append(h.ahead, h.startFetch(fetching, next, h.number))
		}
		outcomes, count, err := h.applyNext(ctx, span)
		if err != nil {
			return err
		}
		if span == h.Spans-1 { // before the coordinator can hear of it
			h.mu.Lock()
			h.applied[h.number] = h
			h.mu.Unlock()
		}
		frame := make(chan []byte, 1)
		select {
		case frames <- frame:
		case <-ctx.Done():
			return ctx.Err()
		}
		const flood = 1 << 12 // of which only one span is kept in memory
		if count > 0 && count < flood {
			group.Go(func() error { return h.report(ctx, outcomes, frame) })
		} else if err := h.report(ctx, outcomes, frame); err != nil {
			return err
		}
	}
	return nil
}

// applyNext applies the span whose fetch is first. It returns each chunk's outcome, and the count of their skips.
func (h *hostedShard) applyNext(ctx context.Context, span int) (outcomes []chunkOutcome, count int, err error) {
	f := h.ahead[0]
	h.ahead = h.ahead[1:]
	close(f.wanted)
	<-f.done
	defer h.discard(f)
	if f.err != nil {
		return nil, 0, f.err
	}
	if err := h.batches.Read(f.batches, span); err != nil {
		return nil, 0, err
	}
	h.digests[span] = h.batches.Digest
	all, err := h.effectsOf(ctx, span)
	if err != nil {
		return nil, 0, err
	}
	effects := codec.NewReader(all)
	if span == 0 && h.HasBase {
		if err := h.load(ctx, h.readEffects(&effects, 0)); err != nil {
			return nil, 0, err
		}
	}
	for i := range h.batches.Chunks {
		c := &h.batches.Chunks[i]
		skips := h.records.Apply(c, &h.batches.Batches[i], h.readEffects(&effects, c.End))
		outcomes, count = append(outcomes, chunkOutcome{skips, h.encodeWrites(c)}), count+len(skips)
	}
	return outcomes, count, cmp.Or(h.joinErr, effects.Finish())
}

// report gives a span's skips their true values and IDs, and sends its frame.
func (h *hostedShard) report(ctx context.Context, outcomes []chunkOutcome, done chan<- []byte) error {
	var blanks []wire.Blank
	var incomplete []*stage.Skip
	size := 0
	for _, o := range outcomes {
		size += len(o.writes) + 2*binary.MaxVarintLen32
		some := o.skips
		for i := range some {
			if some[i].Notes != nil { // facts have no placeholders
				continue
			}
			before := len(blanks)
			blanks = wire.AppendFieldBlanks(blanks, some[i].Act.Op.(*entry.RecordOp).Fields)
			if len(blanks) > before {
				incomplete = append(incomplete, &some[i])
			}
		}
	}
	if err := h.fill(ctx, blanks); err != nil {
		return err
	}
	for _, skip := range incomplete {
		skip.Act.ID = records.Identify(skip.Act)
	}
	frame := binary.AppendUvarint(make([]byte, 0, size), h.fetched.Swap(0))
	frame = h.appendCount(codec.AppendBool(frame, h.joins.Load() > mostJoins))
	var chunk []byte
	for _, o := range outcomes {
		chunk = wire.AppendSkips(chunk[:0], o.skips)
		if frame = codec.AppendBytes(frame, chunk); h.Plan.Seals {
			frame = codec.AppendBytes(frame, o.writes)
		}
	}
	done <- frame
	return nil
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
