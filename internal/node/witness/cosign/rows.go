package cosign

import (
	"context"
	"errors"
	"math"
	"slices"

	"meridian.example/cadastre/internal/node/witness/clock"
	"meridian.example/cadastre/trust"
)

// MaxRows is room for all that a witness retains after 28 years.
const MaxRows = 1 << 18

var errTooManyRows = errors.New("it lists more checkpoints than a witness retains")

// Clock returns one verified page of a witness's rows.
func (c *Client) Clock(ctx context.Context, from trust.Cosigner, chain *trust.Chain, q clock.Query) ([]clock.Row, error) {
	page, err := c.search(ctx, from, call{path: "/clock?" + q.String(), limit: int64(clock.MaxPageBytes), timeout: transferTimeout})
	if err != nil {
		return nil, err
	}
	return q.Open(chain.ID(), page, from.Key)
}

// Rows returns all of a witness's rows in chain's epochs, from the last one that is no larger than size.
// Their sizes rise. With an error, it still returns those that it has verified.
func (c *Client) Rows(ctx context.Context, from trust.Cosigner, chain *trust.Chain, size uint64) ([]clock.Row, error) {
	return c.RowsBetween(ctx, from, chain, size, math.MaxUint64)
}

// RowsBetween is Rows, but asks for no more pages once a row has reached the size end.
func (c *Client) RowsBetween(ctx context.Context, from trust.Cosigner, chain *trust.Chain, size, end uint64) (rows []clock.Row, _ error) {
	q := clock.Query{Epoch: chain.Current().Number, From: size}
	for pages := 0; pages <= MaxRows/clock.PageRows; pages++ {
		page, err := c.Clock(ctx, from, chain, q)
		rows = ExtendRows(chain, rows, page)
		if err != nil || len(page) < clock.PageRows || page[len(page)-1].Tree.Size >= end {
			return rows, err
		}
		q.From = page[len(page)-1].Tree.Size
	}
	return nil, errTooManyRows
}

// ExtendRows appends those of more that follow rows, and that no record of chain has cut off.
func ExtendRows(chain *trust.Chain, rows, more []clock.Row) []clock.Row {
	rows = slices.Grow(rows, len(more))
	skipped := false
	for _, r := range more {
		var last clock.Row
		if len(rows) > 0 {
			last = rows[len(rows)-1]
		}
		if r.Tree.Size <= last.Tree.Size || r.Epoch < last.Epoch || chain.Epoch(uint64(r.Epoch)) == nil || CutOff(chain, r.Number()) {
			skipped = r.Tree.Size > last.Tree.Size
			continue
		}
		r.Adjacent = r.Adjacent && !skipped
		rows, skipped = append(rows, r), false
	}
	return rows
}
