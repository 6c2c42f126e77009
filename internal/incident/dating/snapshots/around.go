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
func NewReader() *Reader {
	return &Reader{client: cosign.NewClient(nil), limit: readerLimit, silent: map[string]bool{}}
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
