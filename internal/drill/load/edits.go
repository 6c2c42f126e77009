package load

import (
	"context"
	"math"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/history"
)

// An Edit is one that SendEdits sent.
type Edit struct {
	ID entry.ID
	// Its latency runs from Planned to Ended.
	Planned, Ended time.Time
	// Index is that of its receipt, unless Err is set.
	Index uint64
	Err   error
}

const editTimeout = 10 * time.Second

// SendEdits edits a generated history's records at a rate until ctx ends, and returns once each edit has its outcome.
// The first records are far busier than the rest. Unlike Run, it reads nothing, and needs no order of the trustees.
func SendEdits(ctx context.Context, c *client.Client, records []history.Editable, rate int, seed uint64) (edits []Edit) {
	var mu sync.Mutex
	busy := make([]atomic.Bool, len(records))
	plan := newSchedule(time.Now(), 1000*time.Hour, rate, 1)
	// A member waits for one edit of a record before sending the next, so there is always a free record.
	plan.drive(ctx, min(len(records), plan.within(editTimeout)), func() sender {
		d := newDice()
		return func(ctx context.Context, n uint64, planned time.Time) {
			d.reset(seed, n)
			slot := int(math.Pow(float64(len(records)), d.Float64())) - 1
			for !busy[slot].CompareAndSwap(false, true) {
				slot = d.IntN(len(records))
			}
			defer busy[slot].Store(false)
			r := records[slot]
			change := c.DraftAt(c.Head(), &entry.RecordOp{
				Action: entry.CodeEditRecord, Holder: r.Holder, Name: r.Name, Addresses: r.Name.Range,
				Fields: entry.Fields{}.With("remarks", "Ticket "+strconv.FormatUint(d.Uint64(), 36)),
			})
			r.Sign(change.Change)
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), editTimeout)
			defer cancel()
			receipt, err := c.Submit(ctx, change)
			edit := Edit{ID: change.ID(), Planned: planned, Ended: time.Now(), Err: err}
			if err == nil {
				edit.Index = receipt.Index
			}
			mu.Lock()
			defer mu.Unlock()
			edits = append(edits, edit)
		}
	})
	return edits
}

// EditsResult is how the edits fared while the registry took writes.
type EditsResult struct {
	Saved int `json:"saved"`
	// Failed counts those that were refused, or got no answer, and FirstFailure says why.
	Failed       int     `json:"failed"`
	FirstFailure string  `json:"first_failure,omitempty"`
	P50          float64 `json:"p50_ms"`
	P99          float64 `json:"p99_ms"`
	Max          float64 `json:"max_ms"`
}

// SumUpEdits leaves out the failures that ended after writes had stopped.
func SumUpEdits(edits []Edit, stopped time.Time) (r EditsResult) {
	var latencies histogram
	for _, e := range edits {
		switch {
		case e.Err == nil:
			r.Saved++
		case e.Ended.After(stopped):
			continue
		default:
			if r.Failed++; r.Failed == 1 {
				r.FirstFailure = e.Err.Error()
			}
		}
		latencies.add(e.Ended.Sub(e.Planned), 1)
	}
	r.P50, r.P99, r.Max = latencies.quantile(0.5), latencies.quantile(0.99), latencies.quantile(1)
	return r
}
