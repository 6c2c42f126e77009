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

// applyToOne returns the history of b, given those of its value and children. It leaves b as it is.
// Half of all hashes are of such nodes, whose parts are known and need no marks or jobs.
func (h *hasher) applyToOne(b *branch, before Hash, value, low, high history) *history {
	all := newHistory(len(value) + len(low) + len(high) - 2)
	versions, count := *all, 1
	versions[0] = version{hash: before}
	for ; ; count++ {
		v, l, r := value.next(), low.next(), high.next()
		now := min(v, l, r)
		if now == never {
			break
		}
		value, low, high = value[oneIf(v == now):], low[oneIf(l == now):], high[oneIf(r == now):]
		own, left, right, out := &value[0].hash, &low[0].hash, &high[0].hash, &versions[count]
		out.from = now
		switch parts := exists(own) | exists(left)<<1 | exists(right)<<2; parts {
		case 0, 2:
			out.hash = *left
		case 4:
			out.hash = *right
		default:
			h.writeMessage(&out.hash, &b.label, b.keys, parts, own, left, right)
		}
	}
	h.rows.Flush()
	*all = versions[:count]
	return all
}

// next is the time of the second version.
func (h history) next() uint32 {
	if len(h) < 2 {
		return never
	}
	return h[1].from
}

func exists(hash *Hash) int { return oneIf([8]byte(hash[:]) != [8]byte{} || *hash != Hash{}) }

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
