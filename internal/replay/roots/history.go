package roots

import (
	"math"
	"math/bits"
	"sort"
	"sync"
)

// A version is a hash from some time on: one more than the number of a batch, or 0 for before the window.
type version struct {
	hash Hash
	from uint32
}

// A history is the versions of a value or a subtree, at ascending times. The first is from before the window.
type history []version

// spareHistories are by the logarithm of their capacity. In one pool, each would in time be as long as the root's.
var spareHistories [33]sync.Pool

// newHistory returns one with so many versions, which hold anything.
func newHistory(length int) *history {
	class := bits.Len(uint(length - 1))
	h, _ := spareHistories[class].Get().(*history)
	if h == nil {
		h = new(make(history, 1<<class))
	}
	*h = (*h)[:length]
	return h
}

func (h *history) free() { spareHistories[bits.Len(uint(cap(*h)-1))].Put(h) }

// during returns the versions from one time up to another, after the one before them.
func (h *history) during(from, until uint32) history {
	all := *h
	at := func(time uint32) int { return sort.Search(len(all), func(i int) bool { return all[i].from >= time }) }
	return all[at(from)-1 : at(until)]
}

// join returns the history of a node with many writes, and frees those of its value and children.
// Near the root nearly every batch makes a version, so stretches of time go to different cores.
func (p pass) join(b *branch, before Hash, value, low, high *history) *history {
	const each = 1024
	longest := *value
	for _, other := range []history{*low, *high} {
		if len(other) > len(longest) {
			longest = other
		}
	}
	starts := []uint32{1}
	for i := each; i+each/2 < len(longest); i += each {
		starts = append(starts, longest[i].from)
	}
	stretches := make([]*history, len(starts))
	starts = append(starts, math.MaxUint32)
	hashStretch := func(i int) {
		from, until, h := starts[i], starts[i+1], <-p.hashers
		stretches[i] = h.applyToOne(b, before, value.during(from, until), low.during(from, until), high.during(from, until))
		p.hashers <- h
	}
	var wait sync.WaitGroup
	for i := 1; i < len(stretches); i++ {
		wait.Go(func() { hashStretch(i) })
	}
	hashStretch(0)
	wait.Wait()
	value.free()
	low.free()
	high.free()
	return chain(stretches)
}

// chain makes one history of consecutive ones, which it frees.
func chain(stretches []*history) *history {
	if len(stretches) == 1 {
		return stretches[0]
	}
	length := 1
	for _, stretch := range stretches {
		length += len(*stretch) - 1
	}
	all := newHistory(length)
	*all = append((*all)[:0], (*stretches[0])[0])
	for _, stretch := range stretches {
		*all = append(*all, (*stretch)[1:]...)
		stretch.free()
	}
	return all
}
