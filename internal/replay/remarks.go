package replay

import (
	"bytes"
	"iter"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/rules"
)

// A Remark is about a change that people may have to look at. Unlike a
// verdict, it is no part of what a recovery certifies.
type Remark struct {
	Index uint64
	Reasons
	action []byte
}

// Reasons are why a change gets a remark.
type Reasons = stage.Reasons

// Action is the change. It outlasts the remark.
func (r *Remark) Action() Action { return parseAction(r.Index, bytes.Clone(r.action)) }

// Reviewed is the change as Review would give it. It lasts as long as the remark.
func (r *Remark) Reviewed() Reviewed { return Reviewed{r.Index, r.action} }

// Remarks yields, in order, the remarks on entries from index first on. Each lasts until the next.
func (r *Result) Remarks(first uint64) iter.Seq[*Remark] {
	return func(yield func(*Remark) bool) {
		c := r.remarks.At(0)
		c.Seek(first)
		for ; !c.Done(); c.Next() {
			if !yield(new(readRemark(c.Key, c.Record))) {
				return
			}
		}
	}
}

func appendRemark(b []byte, why Reasons, a *rules.Act) []byte {
	return appendWhole(why.Append(b), stage.NewAction(a))
}

func readRemark(index uint64, b []byte) Remark {
	r := codec.NewReader(b)
	why := stage.ReadReasons(&r)
	return Remark{index, why, r.Rest()}
}
