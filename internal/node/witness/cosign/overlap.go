package cosign

import (
	"context"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness/cosign/tally"
)

// A round may begin while the one before it is in its last step. The earlier one then takes its cosignatures from the
// calls that are still open, and from the replies to the later one's votes. The later round never waits
// for it: if the earlier misses its quorum, the later one's note saves both.

// AwaitLastStep reports whether r has come to lack only the witnesses' cosignatures, so that the next round may begin.
func (c *Collector) AwaitLastStep(ctx context.Context, r *Round) bool {
	return c.awaitWithin(ctx, r, r.reached[tally.Voted]) && c.awaitWithin(ctx, r, r.mirrored)
}

// Overlaps reports whether AwaitEarlier has yet to return the note of the round before r.
func (r *Round) Overlaps() bool {
	before := r.before.Load()
	return before != nil && !before.delivered()
}

// EarlierNote returns the fully cosigned checkpoint of the round that r overlaps, or nil if there is none yet.
func (r *Round) EarlierNote() []byte {
	if before := r.before.Load(); before != nil {
		if note := read(before, (*tally.Tally).CosignedNote); note != nil {
			return note.Bytes()
		}
	}
	return nil
}

// AwaitEarlier returns the fully cosigned checkpoint of the round that r overlaps, and how
// long that round took. It returns nil if ctx ends first, or r does.
func (c *Collector) AwaitEarlier(ctx context.Context, r *Round) (_ *checkpoint.Signed, took time.Duration) {
	before := r.before.Load()
	if before == nil || !c.awaitWithin(ctx, r, before.reached[tally.Witnessed]) {
		return nil, 0
	}
	before.awaitTimely()
	return before.deliver((*tally.Tally).CosignedNote), time.Since(before.plan.Began)
}

// awaitWithin reports whether event has come while r is still open.
func (c *Collector) awaitWithin(ctx context.Context, r *Round, event <-chan struct{}) bool {
	select {
	case <-event:
	case <-r.reached[tally.Saved]:
	case <-c.fenced:
	case <-ctx.Done():
	}
	return isClosed(event) && !r.has(tally.Saved) && !isClosed(c.fenced)
}

func isClosed(event <-chan struct{}) bool {
	select {
	case <-event:
		return true
	default:
		return false
	}
}
