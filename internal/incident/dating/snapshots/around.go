package snapshots

import (
	"context"
	"slices"
	"time"

	"meridian.example/cadastre/internal/incident/dating"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/witness/clock"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/trust"
)

// readerLimit is how long a reader waits for dates, which it can do without.
const readerLimit = 3 * time.Second

// A Reader dates entries for someone who has no head, and should not pay for whole snapshots.
type Reader struct {
	client *cosign.Client
	limit  time.Duration
	// silent are the witnesses that failed to answer in time. They are not asked again, or each batch would wait for them.
	silent map[string]bool
}

// NewReader returns a reader that has asked nobody yet.
func NewReader() *Reader { return ReaderOver(cosign.NewClient(nil)) }

// ReaderOver is NewReader with the caller's client.
func ReaderOver(client *cosign.Client) *Reader {
	return &Reader{client: client, limit: readerLimit, silent: map[string]bool{}}
}

// Close drops idle connections.
func (r *Reader) Close() { r.client.Close() }

// Periods stops at the first batch of which it can date nothing, and returns the periods so far.
func (r *Reader) Periods(ctx context.Context, chain *trust.Chain, indexes []uint64) (periods []dating.Period) {
	for batch := range slices.Chunk(indexes, clock.MaxAround) {
		book := r.bookAround(ctx, chain, batch)
		if len(book.Witnesses) < book.Group.Credible() {
			break
		}
		for _, index := range batch {
			// Only escrow puts every cosigned checkpoint in one history, and a reader cannot tell the rows of another.
			if brackets := book.Around(index); signers.EpochAt(chain, index).Escrows() {
				periods = append(periods, brackets.Sure())
			} else {
				periods = append(periods, brackets.SureOnAnyBranch())
			}
		}
	}
	return periods
}

func (r *Reader) bookAround(ctx context.Context, chain *trust.Chain, indexes []uint64) dating.Book {
	ctx, cancel := context.WithTimeout(ctx, r.limit)
	defer cancel()
	e := chain.Current()
	asked := slices.DeleteFunc(slices.Clone(e.Config.Witnesses.Members), func(w trust.Cosigner) bool { return r.silent[w.Name] })
	poll := cosigners.Ask(ctx, asked, func(ctx context.Context, w trust.Cosigner) ([]dating.Mark, error) {
		rows, err := r.client.Clock(ctx, w, chain, clock.Query{Epoch: e.Number, Around: indexes})
		return dating.Marks(cosign.ExtendRows(chain, nil, rows), func(clock.Row) bool { return true }), err
	})
	poll.Wait(func() bool { return cosigners.Quorum(e, poll.Replies) }, cosigners.Grace)
	book := dating.Book{Group: e.Config.Witnesses}
	for _, w := range asked {
		marks, replied := poll.Replies[w.Name]
		if r.silent[w.Name] = !replied; replied {
			book.Witnesses = append(book.Witnesses, marks)
		}
	}
	return book
}

// leastProbeStep is the distance between the bases that every sitting vouches for. The rows
// that IndexAt fetches then usually serve the base that its result leads to.
const leastProbeStep = 1 << 23

// IndexAt is dating.Book.IndexAt on all that the witnesses retain. A set with a From fetches
// only the rows from about that time on, which gives the same index.
func (s *Set) IndexAt(ctx context.Context, since time.Time, size uint64) (from, until uint64, err error) {
	if s.From > 0 {
		recent := s.Since(s.loggedBefore(ctx, since, size))
		// The rows that it lacks are all smaller than From, so they cannot move an index that is not.
		if from, until, err = recent.All(ctx).IndexAt(since, size); recent.From == 0 || err == nil && from >= recent.From {
			return from, until, err
		}
	}
	return s.Since(0).All(ctx).IndexAt(since, size)
}

// loggedBefore returns a late entry that seems to have been logged before a time, or 0. It takes one round trip.
func (s *Set) loggedBefore(ctx context.Context, t time.Time, size uint64) uint64 {
	step := uint64(leastProbeStep)
	for size/step > clock.MaxAround {
		step *= 2
	}
	var probes []uint64
	for index := step; index < size; index += step {
		probes = append(probes, index)
	}
	if len(probes) == 0 {
		return 0
	}
	book := (&Reader{client: s.Client, limit: patience, silent: map[string]bool{}}).bookAround(ctx, s.Chain, probes)
	for _, index := range slices.Backward(probes) {
		if seen := book.Around(index).SeenBy(); !seen.IsZero() && seen.Before(t.Truncate(time.Second)) {
			return index
		}
	}
	return 0
}
