package snapshots

import (
	"context"
	"slices"
	"time"

	"meridian.example/cadastre/internal/cosigners"
	"meridian.example/cadastre/internal/incident/dating"
	"meridian.example/cadastre/internal/witness/clock"
	"meridian.example/cadastre/internal/witness/cosign"
	"meridian.example/cadastre/trust"
)

// readerLimit is how long a reader waits for dates, which it can do without.
const readerLimit = 3 * time.Second

// Periods dates a few entries for a reader, who has no head and should not pay for whole snapshots.
// It stops at the first batch of which it can date nothing, and returns the periods so far.
func Periods(ctx context.Context, client *cosign.Client, chain *trust.Chain, indexes []uint64) (periods []dating.Period) {
	for batch := range slices.Chunk(indexes, clock.MaxAround) {
		book := bookAround(ctx, client, chain, batch)
		if len(book.Witnesses) < book.Group.Credible() {
			break
		}
		for _, index := range batch {
			periods = append(periods, book.Around(index).Sure())
		}
	}
	return periods
}

func bookAround(ctx context.Context, client *cosign.Client, chain *trust.Chain, indexes []uint64) dating.Book {
	ctx, cancel := context.WithTimeout(ctx, readerLimit)
	defer cancel()
	e := chain.Current()
	poll := cosigners.Ask(ctx, e.Config.Witnesses.Members, func(ctx context.Context, w trust.Cosigner) ([]dating.Mark, error) {
		rows, err := client.Clock(ctx, w, chain, clock.Query{Epoch: e.Number, Around: indexes})
		return dating.Marks(cosign.ExtendRows(chain, nil, rows), func(clock.Row) bool { return true }), err
	})
	poll.Wait(func() bool { return cosigners.Quorum(e, poll.Replies) }, cosigners.Grace)
	book := dating.Book{Group: e.Config.Witnesses}
	for _, marks := range poll.Replies {
		book.Witnesses = append(book.Witnesses, marks)
	}
	return book
}
