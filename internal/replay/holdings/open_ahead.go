package holdings

import (
	"sync"
	"sync/atomic"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
)

// A trie that was loaded keeps its subtries as bytes, and half of the time that a change takes
// there goes to opening one. Changes are applied on one core, so the others open what is about to be needed.

// An Opener is a State whose records are slow to read for the first time.
type Opener interface {
	// Open readies the records in a range. Up to Openers goroutines call it, beside any other method.
	Open(number.Range)
	Openers() int
}

// openedAhead bounds how far the openers lead, since the collector takes back what is not yet in use.
const openedAhead = 4 * openedAtOnce

// openedAtOnce is how many items an opener takes in one turn.
const openedAtOnce = 256

// openAhead starts to open the records of w's changes. reach must be told of each item in turn, and stop be called in the end.
func openAhead(state State, w *Work) (reach func(item int), stop func()) {
	opener, opens := state.(Opener)
	if !opens || opener.Openers() == 0 || len(w.items) < openedAhead {
		return func(int) {}, func() {}
	}
	var reached atomic.Int64
	var opening sync.WaitGroup
	turns, next := make(chan int, len(w.items)/openedAtOnce+1), 0
	for range opener.Openers() {
		opening.Go(func() {
			for first := range turns {
				for i := first; i < min(first+openedAtOnce, len(w.items)); i++ {
					if op, isRecord := w.items[i].Op.(*entry.RecordOp); isRecord && int64(i) > reached.Load() {
						opener.Open(op.Name.Range)
					}
				}
			}
		})
	}
	reach = func(item int) {
		for reached.Store(int64(item)); next < min(item+openedAhead, len(w.items)); next += openedAtOnce {
			turns <- next
		}
	}
	return reach, func() {
		close(turns)
		opening.Wait()
	}
}
