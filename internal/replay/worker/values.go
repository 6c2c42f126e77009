package worker

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/codec"
	"meridian.example/cadastre/internal/replay/worker/wire"
	"meridian.example/cadastre/internal/sleep"
	"meridian.example/cadastre/rules"
)

// A shardPart is what a worker keeps of a span for one shard.
type shardPart struct {
	batches, values kept
	// digest is that of the values.
	digest [sha256.Size]byte
}

// A request for values has, for each span, its number and digest, how many values follow,
// and each one's offset, less the one before, and length. The reply is the values, joined.

// errOtherValues can follow a second scan of a span, if its sources store the same entries
// in different forms. The first scan's placeholders mean nothing then.
var errOtherValues = &statusError{http.StatusConflict, "the span was scanned again, and its values lie elsewhere now"}

// fill overwrites blanks with their values, from whichever workers have them.
func (h *hostedShard) fill(ctx context.Context, blanks []wire.Blank) error {
	slices.SortFunc(blanks, func(a, b wire.Blank) int { return cmp.Compare(a.Location, b.Location) })
	left := splitBySpan(blanks)
	began := map[int]time.Time{} // of the first call to each holder that has yet to succeed
	for len(left) > 0 {
		byHolder := map[int][][]wire.Blank{}
		for _, some := range left {
			holder, _ := h.board.holderOf(some[0].Span())
			byHolder[holder] = append(byHolder[holder], some)
		}
		errs := make([]error, len(h.workers))
		var calls errgroup.Group
		for holder, spans := range byHolder {
			if holder >= 0 {
				first := cmp.Or(began[holder], time.Now())
				began[holder] = first
				calls.Go(func() error {
					errs[holder] = h.fillFrom(ctx, holder, first, spans)
					return fatal(errs[holder])
				})
			}
		}
		if err := calls.Wait(); err != nil {
			return err
		}
		left = byHolder[-1]
		for holder, err := range errs {
			if err == nil {
				delete(began, holder)
				continue
			}
			left = append(left, byHolder[holder]...)
			h.board.noteFailure(holder, began[holder])
		}
		if len(left) > 0 && !sleep.For(ctx, retryTime) {
			return ctx.Err()
		}
	}
	return nil
}

// A shard stands still while join fetches, so a log that needs more of that is left to the coordinator.
const mostJoins = 1 << 12

var errManyJoins = errors.New("too many records have pieces that only their values tell apart")

// join returns a record as the rules would have written it with its values. Only changes that share a stamp make that differ.
func (h *hostedShard) join(ctx context.Context, name entry.Name, value rules.Record) rules.Record {
	if h.joinErr != nil || !wire.MayJoin(name, value) || h.joins.Add(1) > mostJoins {
		return value
	}
	filled := slices.Clone(value)
	if h.joinErr = h.fill(ctx, wire.AppendRecordBlanks(nil, name, filled)); h.joinErr != nil {
		return value
	}
	return new(rules.Editor).Prune(name, filled, 0) // nothing has expired by then
}

func splitBySpan(sorted []wire.Blank) (spans [][]wire.Blank) {
	for len(sorted) > 0 {
		count := 1
		for count < len(sorted) && sorted[count].Span() == sorted[0].Span() {
			count++
		}
		spans, sorted = append(spans, sorted[:count]), sorted[count:]
	}
	return spans
}

// fillFrom makes one call for the blanks of some spans.
func (h *hostedShard) fillFrom(ctx context.Context, holder int, began time.Time, spans [][]wire.Blank) (err error) {
	var request []byte
	size := 0
	for _, blanks := range spans {
		span, before := blanks[0].Span(), 0
		request = append(binary.AppendUvarint(request, uint64(span)), h.digests[span][:]...)
		request = binary.AppendUvarint(request, uint64(len(blanks)))
		for _, b := range blanks {
			request = binary.AppendUvarint(binary.AppendUvarint(request, uint64(b.Offset()-before)), uint64(len(b.Bytes)))
			before, size = b.Offset(), size+len(b.Bytes)
		}
	}
	var values []byte
	if holder == h.Self {
		values, err = h.valuesFor(request, h.number)
	} else {
		values, err = h.tryFetch(ctx, holder, began, fmt.Sprint("values/", h.number), request, nil)
		h.fetched.Add(uint64(len(request) + len(values)))
	}
	if err == nil && len(values) != size {
		err = fmt.Errorf("%d bytes of values came for %d", len(values), size)
	}
	if err != nil {
		return err
	}
	for _, blanks := range spans {
		for _, b := range blanks {
			values = values[copy(b.Bytes, values):]
		}
	}
	return nil
}

func (s *session) serveValues(w http.ResponseWriter, r *http.Request) error {
	shard, badShard := number(r, "shard", s.Plan.Shards)
	request, badBody := io.ReadAll(io.LimitReader(r.Body, maxBody))
	if err := errors.Join(badShard, badBody); err != nil {
		return err
	}
	values, err := s.valuesFor(request, shard)
	if err != nil {
		return err
	}
	return reply(w, values)
}

func (s *session) valuesFor(request []byte, shard int) (values []byte, err error) {
	r := codec.NewReader(request)
	for r.Len() > 0 {
		part, err := s.partOf(int(r.Uint()), shard)
		if err != nil {
			return nil, err
		}
		if part.digest != r.Hash() {
			return nil, errOtherValues
		}
		all, offset := keptReader{kept: part.values}, 0
		for range r.Count(2) {
			offset += int(r.Uint())
			if values, err = all.appendAt(values, offset, int(r.Uint())); err != nil {
				return nil, s.failed(err)
			}
		}
	}
	return values, r.Finish()
}
