package tally

import "slices"

// Whereabouts are the sizes at which one witness may be, the likeliest last. A call carries
// a proof from each, so that a new leader or a lost reply costs no second trip.
type Whereabouts struct {
	most  int
	sizes []uint64
	last  uint64 // as the witness said in its latest reply
}

// NewWhereabouts starts from a guess, and keeps at most so many sizes.
func NewWhereabouts(guess uint64, most int) *Whereabouts {
	return &Whereabouts{most: most, sizes: []uint64{guess}}
}

// Sent notes that the witness was shown a tree. It may move there, whether or not its reply comes.
func (w *Whereabouts) Sent(size uint64) {
	w.sizes = append(slices.DeleteFunc(w.sizes, func(s uint64) bool { return s == size }), size)
	w.trim()
}

// trim keeps the first size, where the witness is if none of the calls arrived, and the latest ones.
func (w *Whereabouts) trim() {
	if over := len(w.sizes) - w.most; over > 0 {
		w.sizes = slices.Delete(w.sizes, 1, 1+over)
	}
}

// Heard notes the sizes that the witness last cosigned and voted for, and those from which it lacked a proof.
func (w *Whereabouts) Heard(last, voted uint64, need []uint64) {
	// A witness never goes back by itself, but a call that is still open may take it further.
	w.sizes = slices.DeleteFunc(w.sizes, func(s uint64) bool { return s <= last })
	w.sizes, w.last = slices.Insert(w.sizes, 0, last), last
	w.trim()
	for _, size := range append([]uint64{voted}, need...) {
		if size != last {
			w.Sent(size)
		}
	}
}

// HasCosigned reports whether the witness has said that it is at size, and so needs no escrowed note for it.
func (w *Whereabouts) HasCosigned(size uint64) bool { return w.last == size }

// Below returns the sizes from which a tree needs a proof.
func (w *Whereabouts) Below(size uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(w.sizes), func(s uint64) bool { return s == 0 || s >= size })
}
