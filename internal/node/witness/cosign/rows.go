package cosign

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness/clock"
	"meridian.example/cadastre/internal/node/witness/gate"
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
func (c *Client) Rows(ctx context.Context, from trust.Cosigner, chain *trust.Chain, size uint64) (rows []clock.Row, _ error) {
	q := clock.Query{Epoch: chain.Current().Number, From: size}
	for pages := 0; pages <= MaxRows/clock.PageRows; pages++ {
		page, err := c.Clock(ctx, from, chain, q)
		if pages == 0 && gate.StatusOf(err) == http.StatusNotFound {
			return c.rowsFromRetained(ctx, from, chain, size)
		}
		rows = ExtendRows(chain, rows, page)
		if err != nil || len(page) < clock.PageRows {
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

// rowsFromRetained is Rows for a witness of release 0.7.0, which has no clock. That takes a signature
// for each row, so with an error it returns the leading shares that are whole, and a later run goes on from there.
func (c *Client) rowsFromRetained(ctx context.Context, from trust.Cosigner, chain *trust.Chain, size uint64) (rows []clock.Row, _ error) {
	const shares, atOnce = 16, 4 // the witness searches for one caller at a time, so more would only queue
	if size > 0 {
		last, err := c.kept(ctx, from, chain, 0, size, 1)
		if err != nil {
			return nil, err
		}
		rows = ExtendRows(chain, nil, rowsOf(last))
	}
	sample, err := c.kept(ctx, from, chain, size+1, checkpoint.MaxSize, MaxRetained)
	if len(sample) < MaxRetained {
		return ExtendRows(chain, rows, rowsOf(sample)), err
	}
	var found [shares][]clock.Row
	var failed [shares]error
	var group errgroup.Group
	group.SetLimit(atOnce)
	for i := range shares {
		low, high := size+1, sample[(i+1)*MaxRetained/shares-1].Tree.Size
		size = high
		group.Go(func() error {
			found[i], failed[i] = c.allRetained(ctx, from, chain, low, high, MaxRows/shares)
			return nil
		})
	}
	_ = group.Wait() // each share keeps its own error
	for i := range shares {
		if failed[i] != nil {
			return rows, failed[i]
		}
		rows = ExtendRows(chain, rows, found[i])
	}
	return rows, nil
}

func rowsOf(checkpoints []Retained) (rows []clock.Row) {
	for _, p := range checkpoints {
		rows = append(rows, clock.Row{Tree: p.Tree, Time: p.Time.Unix(), Epoch: uint32(p.Number.Epoch)})
	}
	return rows
}

// allRetained returns every checkpoint that a witness keeps with a size in [low, high], if they are at most limit.
// The witness gives only samples, so it narrows a window until that holds all that is there.
func (c *Client) allRetained(ctx context.Context, from trust.Cosigner, chain *trust.Chain, low, high uint64, limit int) (all []clock.Row, _ error) {
	width := high - low
	for calls := 0; low <= high; calls++ {
		if len(all) > limit || calls > limit/16 {
			return nil, errTooManyRows
		}
		end := min(low+width, high)
		window, err := c.kept(ctx, from, chain, low, end, MaxRetained)
		if err != nil {
			return nil, err
		}
		if len(window) == MaxRetained { // there may be more between them
			width = window[MaxRetained/4].Tree.Size - low
			continue
		}
		all = append(all, rowsOf(window)...)
		if low = end + 1; len(window) < MaxRetained/2 {
			width = min(2*width+1, checkpoint.MaxSize)
		}
	}
	return all, nil
}
