package lists

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/number"
)

// A Log is an honest copy.
type Log interface {
	Read(first uint64, count int, buf *segment.Buffer) ([][]byte, error)
}

// Check returns how the lists differ from the log. Each should have every change before its end that names its holder, or touches
// numbers that an earlier entry would have given to it or taken from it. setAside are the entries that the log's one recovery undid.
func Check(log Log, lists []*List, setAside map[uint64]bool) (wrong []string, _ error) {
	t := truth{log: log, lists: lists, places: map[entry.HolderID]int{}}
	for i, l := range lists {
		t.places[l.Holder], t.size = i, max(t.size, l.Next)
	}
	if err := t.findWatchers(); err != nil {
		return nil, err
	}
	changes, undone, err := t.sum(setAside)
	if err != nil {
		return nil, err
	}
	for i, l := range lists {
		if l.Changes != changes[i] || l.SetAside != undone[i] || l.Recoveries != 1 {
			wrong = append(wrong, fmt.Sprintf("holder %s listed %d changes, %d set aside and %d recoveries, which are not the log's %d, %d and 1",
				l.Holder.Short(), l.Changes.Count, l.SetAside.Count, l.Recoveries, changes[i].Count, undone[i].Count))
		}
	}
	return wrong, nil
}

type truth struct {
	log    Log
	size   uint64
	lists  []*List
	places map[entry.HolderID]int
	// areas are the watched numbers in order, with those that overlap joined, and watchers has those of each area.
	areas    []number.Range
	watchers [][]watcher
}

// A watcher is a list's interest in some numbers, after an entry.
type watcher struct {
	list    int
	numbers number.Range
	after   uint64
}

// A visitor is shown entries in no order. The change is nil for any other entry.
type visitor func(index uint64, logged []byte, change *entry.Change)

// each shows the log to one visitor on each core.
func (t *truth) each(newVisitor func() visitor) error {
	var group errgroup.Group
	var next atomic.Uint64
	for range runtime.GOMAXPROCS(0) {
		visit := newVisitor()
		group.Go(func() error {
			var buf segment.Buffer
			var decoder entry.Decoder
			var change entry.Change
			for {
				first := next.Add(segment.BlockSize) - segment.BlockSize
				if first >= t.size {
					return nil
				}
				entries, err := t.log.Read(first, int(min(segment.BlockSize, t.size-first)), &buf)
				if err != nil {
					return fmt.Errorf("reading the log to check the members' lists: %w", err)
				}
				for i, logged := range entries {
					if _, err := decoder.Decode(logged, &change); err == nil {
						visit(first+uint64(i), logged, &change)
					} else {
						visit(first+uint64(i), logged, nil)
					}
				}
			}
		})
	}
	return group.Wait()
}

func (t *truth) findWatchers() error {
	var mu sync.Mutex
	var all []watcher
	note := func(holder entry.HolderID, numbers number.Range, index uint64) {
		if list, isListed := t.places[holder]; isListed {
			mu.Lock()
			defer mu.Unlock()
			all = append(all, watcher{list, numbers, index})
		}
	}
	err := t.each(func() visitor {
		return func(index uint64, logged []byte, change *entry.Change) {
			if entry.TypeOf(logged) == entry.TypeImport {
				_, items, _ := entry.ParseImport(logged) // junk gives nothing
				for _, item := range items {
					if item.What == entry.ImportHolding {
						note(item.Holder, item.Name.Range, index)
					}
				}
			}
			if change != nil && (change.Op.Code() == entry.CodeTransfer || change.Op.Code() == entry.CodeAddNumbers) {
				numbers, _ := entry.Addresses(change.Op)
				for _, holder := range change.Parties() {
					note(holder, numbers, index)
				}
			}
		}
	})
	slices.SortFunc(all, func(a, b watcher) int { return a.numbers.Compare(b.numbers) })
	for _, w := range all {
		if last := len(t.areas) - 1; last >= 0 && t.areas[last].Overlaps(w.numbers) {
			t.areas[last], t.watchers[last] = number.Union(t.areas[last], w.numbers)[0], append(t.watchers[last], w)
		} else {
			t.areas, t.watchers = append(t.areas, w.numbers), append(t.watchers, []watcher{w})
		}
	}
	return err
}

// watching appends the lists that watch any of these numbers at an entry.
func (t *truth) watching(lists []int, numbers number.Range, index uint64) []int {
	area, _ := slices.BinarySearchFunc(t.areas, numbers, func(a, r number.Range) int {
		if a.Overlaps(r) {
			return 0
		}
		return a.Compare(r)
	})
	for ; area < len(t.areas) && t.areas[area].Overlaps(numbers); area++ {
		for _, w := range t.watchers[area] {
			if w.after < index && w.numbers.Overlaps(numbers) {
				lists = append(lists, w.list)
			}
		}
	}
	return lists
}

func (t *truth) sum(setAside map[uint64]bool) (changes, undone []Sum, err error) {
	var parts [][2][]Sum
	err = t.each(func() visitor {
		changes, undone := make([]Sum, len(t.lists)), make([]Sum, len(t.lists))
		parts = append(parts, [2][]Sum{changes, undone})
		var concerned []int
		return func(index uint64, _ []byte, change *entry.Change) {
			if change == nil {
				return
			}
			concerned = concerned[:0]
			for _, holder := range change.Parties() {
				if list, isListed := t.places[holder]; isListed && !slices.Contains(concerned, list) {
					if concerned = append(concerned, list); setAside[index] {
						undone[list].add(index, change.ID())
					}
				}
			}
			if numbers, ok := entry.Addresses(change.Op); ok {
				concerned = t.watching(concerned, numbers, index)
			}
			if len(concerned) == 0 {
				return
			}
			id := change.ID()
			slices.Sort(concerned)
			for _, list := range slices.Compact(concerned) {
				if index < t.lists[list].Next {
					changes[list].add(index, id)
				}
			}
		}
	})
	changes, undone = parts[0][0], parts[0][1]
	for _, part := range parts[1:] {
		for i := range t.lists {
			changes[i].merge(part[0][i])
			undone[i].merge(part[1][i])
		}
	}
	return changes, undone, err
}
