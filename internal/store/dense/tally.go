package dense

import (
	"cmp"
	"maps"
	"slices"
)

// A tally counts strings, and keeps a T about each. When it is full it forgets the rarest, so
// its memory is bounded whatever it is shown.
type tally[T any] struct {
	items  map[string]*counted[T]
	weight int
}

type counted[T any] struct {
	key   string
	count int
	about T
}

const (
	// maxWeight is about the most bytes of memory that one tally takes.
	maxWeight  = 32 << 20
	itemWeight = 80
)

// add counts key, which may not be longer than maxItem.
func (t *tally[T]) add(key []byte) *counted[T] {
	item := t.items[string(key)]
	if item == nil {
		if t.items == nil {
			t.items = map[string]*counted[T]{}
		} else if t.weight > maxWeight {
			t.forget()
		}
		item = &counted[T]{key: string(key)}
		t.items[item.key], t.weight = item, t.weight+len(key)+itemWeight
	}
	item.count++
	return item
}

// forget frees a quarter of the tally at least. What goes depends on the counts alone, and not on the order of the map.
func (t *tally[T]) forget() {
	for least := 2; t.weight > maxWeight*3/4; least *= 2 {
		maps.DeleteFunc(t.items, func(key string, item *counted[T]) bool {
			if item.count < least {
				t.weight -= len(key) + itemWeight
			}
			return item.count < least
		})
	}
}

// ranked returns the items that were counted least times or more, the commonest first, and no more than a table holds.
func (t *tally[T]) ranked(least int) []*counted[T] {
	var list []*counted[T]
	for _, item := range t.items {
		if item.count >= least {
			list = append(list, item)
		}
	}
	slices.SortFunc(list, func(a, b *counted[T]) int { return cmp.Or(b.count-a.count, cmp.Compare(a.key, b.key)) })
	size := 0
	for i, item := range list {
		if size += len(item.key); size > maxTableBytes || i == maxItems {
			return list[:i]
		}
	}
	return list
}

// sortPeers puts items in the order of their bytes, so that neighbours begin alike, wherever that is
// free: among the ranks that share a symbol, and so cost the same.
func sortPeers[T any](list []*counted[T]) []*counted[T] {
	for rank := 0; rank < len(list); {
		_, plain := split(uint64(rank + 1))
		end := min(rank+1<<plain, len(list))
		slices.SortFunc(list[rank:end], func(a, b *counted[T]) int { return cmp.Compare(a.key, b.key) })
		rank = end
	}
	return list
}

// A stringTally is for a table.
type stringTally struct{ tally[struct{}] }

func (t *stringTally) add(b []byte) {
	if len(b) <= maxItem {
		t.tally.add(b)
	}
}

// table returns the strings that were counted least times or more.
func (t *stringTally) table(least int) (out table) {
	for _, item := range sortPeers(t.ranked(least)) {
		out.bytes = append(out.bytes, item.key...)
		out.ends = append(out.ends, uint32(len(out.bytes)))
	}
	return out
}
