package worker

import (
	"encoding/binary"
	"errors"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/replay/stage"
	numbers "meridian.example/cadastre/number"
)

// In a replay with an allowance each shard has a cost limit of its own, and says with each span what it has
// counted so far. Costs only add up, so the coordinator's cost limit comes to the same totals as on one machine.

// newCostLimit returns that of one shard, or nil. It allows only a share of the bytes, so that the shards together
// take no more memory than one machine would. One that passes its share leaves the decision to the coordinator.
func (p plan) newCostLimit() *stage.CostLimit {
	if !p.Counts {
		return nil
	}
	return &stage.CostLimit{Allowance: &stage.Cost{Reads: p.Allowance.Reads, Bytes: p.Allowance.Bytes / int64(p.Shards)}, From: p.CountFrom}
}

// appendCount appends all that the shard's cost limit has counted, if it has one.
func (h *hostedShard) appendCount(b []byte) []byte {
	if h.costLimit == nil {
		return b
	}
	for _, n := range []int64{h.costLimit.Spent().Reads, h.costLimit.Spent().Bytes, h.costLimit.LargestCut()} {
		b = binary.AppendUvarint(b, uint64(n))
	}
	return codec.AppendBool(b, h.costLimit.Stopped())
}

var errOverShare = errors.New("a shard has passed its share of the allowance")

// readCount reads what appendCount wrote, and charges the replay for as much as is new.
func (c *coordinator) readCount(r *codec.Reader, s *shard) error {
	if !c.Plan.CostLimit.HasAllowance() {
		return nil
	}
	spent, largestCut := stage.Cost{Reads: int64(r.Uint()), Bytes: int64(r.Uint())}, int64(r.Uint())
	if stopped := r.Bool(); stopped {
		c.giveUp(errOverShare)
		return errOverShare
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	// A runner that is behind another repeats what is known.
	spent = stage.Cost{Reads: max(spent.Reads, s.spent.Reads), Bytes: max(spent.Bytes, s.spent.Bytes)}
	c.Plan.CostLimit.AddCounted(stage.Cost{Reads: spent.Reads - s.spent.Reads, Bytes: spent.Bytes - s.spent.Bytes}, largestCut)
	s.spent = spent
	return nil
}

// finalCount follows a shard's final records. Every shard has the same titles, so only the first lists them.
func (h *hostedShard) finalCount() []byte {
	b := h.appendCount(nil)
	if h.costLimit != nil && h.number == 0 {
		for _, start := range h.records.TitleStarts() {
			b = start.Append(b)
		}
	}
	return b
}

func (c *coordinator) readFinalCount(b []byte, s *shard) (titleStarts []numbers.Range, _ error) {
	r := codec.NewReader(b)
	if err := c.readCount(&r, s); err != nil {
		return nil, err
	}
	for r.Len() > 0 {
		titleStarts = append(titleStarts, r.Range())
	}
	return titleStarts, r.Finish()
}
