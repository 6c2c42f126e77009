package cosign

import (
	"cmp"
	"context"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness/cosign/tally"
)

// A round may begin once the one before it has its votes, so that the mirrors store the one while they cosign the other.
// The earlier one still takes its last step, and also takes cosignatures from the replies to the later one's votes.
// The later round never waits for it: if the earlier misses a quorum, the later one's note saves both.

// AwaitVotes reports whether r has got its votes and is not yet saved, so that the next round may begin.
func (c *Collector) AwaitVotes(ctx context.Context, r *Round) bool {
	return c.awaitWithin(ctx, r, r.reached[tally.Voted])
}

// AwaitLastStep is AwaitVotes for when r has come to lack only the witnesses' cosignatures.
func (c *Collector) AwaitLastStep(ctx context.Context, r *Round) bool {
	return c.AwaitVotes(ctx, r) && c.awaitWithin(ctx, r, r.mirrored)
}

// A Deferred is the error of a push that was followed by the next round while its votes were on their way to the mirror.
type Deferred struct {
	// Lines waits for the mirror's signature lines, and returns nil if none come.
	Lines func() []byte
}

func (*Deferred) Error() string { return "the mirror's cosignature is still on its way" }

// finishEarlier asks a witness, once, to cosign the round that r overlaps, unless r's own turn comes first.
// An earlier leader's round is left to the votes, since r may be escrowed already, and would then need this lane.
func (a *asker) finishEarlier(ctx context.Context, r *Round) {
	before := r.before.Load()
	if before == nil || !before.has(tally.Voted) {
		return
	}
	turn := r.reached[tally.Escrowed]
	if !a.votes() {
		turn = r.reached[tally.StockAsked]
	}
	select {
	case <-before.reached[tally.Escrowed]:
		if !isClosed(turn) && !before.has(tally.Witnessed) && a.wants(before).Cosignature {
			a.try(ctx, before, cosigning)
		}
	case <-turn:
	case <-r.superseded:
	case <-ctx.Done():
	}
}

// earlierEscrow returns the newest escrowed note of a round before r, or nil. It releases a witness that missed that round.
func (r *Round) earlierEscrow() *checkpoint.Signed {
	if before := r.before.Load(); before != nil {
		return cmp.Or(read(before, (*tally.Tally).EscrowedNote), r.earlier)
	}
	return r.earlier
}

// Inherit takes an escrowed note that an earlier leader got, for r or for the round that r overlaps.
func (r *Round) Inherit(escrow *checkpoint.Signed) {
	for _, round := range []*Round{r.before.Load(), r} {
		if round != nil {
			round.note(func(t *tally.Tally) { t.Escrow(escrow) })
		}
	}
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
