package replay

import (
	"bufio"
	"bytes"
	"io"
	"iter"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spill"
)

// A Reviewed is an enrolment, or a change that was applied on the authority of the pool's contacts.
// Transfers to the pool and the pool's records are not among those.
type Reviewed struct {
	Index  uint64
	action []byte
}

// Action is the change. It outlasts r.
func (r Reviewed) Action() Action { return parseAction(r.Index, bytes.Clone(r.action)) }

// Clone returns a copy that lasts.
func (r Reviewed) Clone() Reviewed { return Reviewed{r.Index, bytes.Clone(r.action)} }

// Code is the change's operation.
func (r Reviewed) Code() entry.Code { return codeOf(r.action) }

// Size is about how many bytes the change takes.
func (r Reviewed) Size() int { return len(r.action) }

// Review yields, in order, the changes that stand on the registrar's word. Each lasts until the next.
// They are all the Reviewable ones, unless r was loaded as a release up to 0.5.0 saved it.
func (r *Result) Review() iter.Seq[Reviewed] {
	return func(yield func(Reviewed) bool) {
		for _, part := range r.review {
			for c := part.At(0); !c.Done(); c.Next() {
				if !yield(Reviewed{c.Key, c.Record}) {
					return
				}
			}
		}
	}
}

// A reviewList is in parts that never change, so results share them. An honest log has a long
// list, which a monitor would otherwise copy at every allocation.
type reviewList []*spill.List

func (l reviewList) count() (n uint64) {
	for _, part := range l {
		n += uint64(part.Len())
	}
	return n
}

// with returns l and then last. It keeps each part over twice as long as the next, so they are few.
func (l reviewList) with(last *spill.List, scratch string) (reviewList, error) {
	if last.Len() == 0 || last.Err() != nil {
		return l, last.Err()
	}
	kept, joined := len(l), last.Len()
	for kept > 0 && l[kept-1].Len() <= 2*joined {
		kept--
		joined += l[kept].Len()
	}
	if kept < len(l) {
		parts := append(slices.Clip(l[kept:]), last)
		last = spill.New(scratch)
		for _, c := range spill.Merge(parts...) {
			last.Add(c.Key, c.Record)
		}
	}
	return append(slices.Clip(l[:kept]), last), last.Err()
}

// save writes one list, as spill.List.Save would, so that the bytes do not depend on the parts.
func (l reviewList) save(w io.Writer) error { return spill.SaveJoined(w, l...) }

func loadReview(in *bufio.Reader, scratch string) (reviewList, error) {
	whole, err := spill.Load(in, scratch)
	return reviewList{whole}, err
}

// reviewOf is the list of the actions that a result of version 4 or before had in its summary.
func reviewOf(actions []Action) reviewList {
	whole := spill.InMemory()
	for _, a := range actions {
		whole.Add(a.Index, appendWhole(nil, a))
	}
	return reviewList{whole}
}
