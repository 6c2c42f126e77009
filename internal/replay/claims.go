package replay

import (
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/spans"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// restatements has the latest change to the facts of each number, and to the country of each holder.
type restatements struct {
	numbers spans.Map[uint64]
	holders map[entry.HolderID]uint64
}

func (r *Result) restatements(first uint64) *restatements {
	latest := &restatements{holders: map[entry.HolderID]uint64{}}
	for remark := range r.Remarks(first) {
		if remark.Stated.Changed == 0 {
			continue
		}
		switch op := remark.Action().Change.Op.(type) {
		case *entry.RecordOp:
			latest.numbers.Set(op.Addresses, remark.Index)
		case *entry.SetFields:
			latest.holders[op.Holder] = remark.Index
		}
	}
	return latest
}

// FalseClaims returns the test of rules.IsFalseClaim and rules.IsFalseCountry for the remarks from index first on.
func (r *Result) FalseClaims(first uint64) func(*Remark) bool {
	latest := sync.OnceValue(func() *restatements { return r.restatements(first) })
	received := map[entry.HolderID]*rules.Holding{}
	return func(remark *Remark) bool {
		if remark.Stated.Claimed == 0 {
			return false
		}
		change := remark.Action().Change
		if op, ok := change.Op.(*entry.SetFields); ok {
			if _, known := received[op.Holder]; !known {
				received[op.Holder] = rules.FirstReceived(r.State, op.Holder)
			}
			return rules.IsFalseCountry(remark.Index, op, received[op.Holder])
		}
		op := change.Op.(*entry.RecordOp)
		var restated []number.Range
		for s := range latest().numbers.Overlapping(op.Addresses) {
			if s.Value > remark.Index {
				restated = append(restated, s.Range)
			}
		}
		return rules.IsFalseClaim(r.State, remark.Index, op, remark.Stated, restated, latest().holders[op.Holder] > remark.Index)
	}
}
