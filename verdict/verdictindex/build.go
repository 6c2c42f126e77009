package verdictindex

import (
	"bytes"
	"cmp"
	"container/heap"
	"math/bits"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spill"
)

const (
	// runRows is how many rows are sorted in memory. An intruder chooses how many there are in all.
	runRows = 1 << 18
	// sortingRuns is how many runs are sorted at once, beside the caller's own work.
	sortingRuns = 4
	// keptLevel is the lowest level above the leaves whose nodes an Index keeps in memory.
	keptLevel = 3
)

// A Builder takes the changes that a recovery set aside, in any order.
type Builder struct {
	scratch string
	runRows int
	open    []row
	sorting []chan []row
	// runs has the sorted runs, cut into records of leafRows rows. ends is the place after each run.
	runs *spill.List
	ends []int
}

// NewBuilder returns one that keeps a long list in the directory scratch, or in the system's temporary one if that is "".
func NewBuilder(scratch string) *Builder {
	return &Builder{scratch: scratch, runRows: runRows, runs: spill.New(scratch)}
}

// Add takes the change at an index of the log. It does not keep c.
func (b *Builder) Add(index uint64, c *entry.Change) {
	if r, ok := entry.Addresses(c.Op); ok {
		b.open = append(b.open, rangeRow(r, index))
	}
	for _, id := range c.Parties() {
		b.open = append(b.open, newRow(holderKey(id), holderKey(id), index))
	}
	if len(b.open) >= b.runRows {
		b.endRun(sortingRuns)
	}
}

// endRun starts to sort the open rows, and stores the oldest runs until no more than most are being sorted.
func (b *Builder) endRun(most int) {
	rows, sorted := b.open, make(chan []row, 1)
	b.open, b.sorting = nil, append(b.sorting, sorted)
	go func() {
		slices.SortFunc(rows, func(a, b row) int { return bytes.Compare(a[:], b[:]) })
		sorted <- slices.Compact(rows) // one change may name a holder twice
	}()
	var record []byte
	for ; len(b.sorting) > most; b.sorting = b.sorting[1:] {
		run := <-b.sorting[0]
		for part := range slices.Chunk(run, leafRows) {
			record = record[:0]
			for i := range part {
				record = append(record, part[i][:]...)
			}
			b.runs.Add(uint64(b.runs.Len()), record)
		}
		b.ends, b.open = append(b.ends, b.runs.Len()), run[:0]
	}
}

// Finish returns the index. The builder cannot be used again.
func (b *Builder) Finish() (*Index, error) {
	b.endRun(0)
	defer b.runs.Discard()
	if err := b.runs.Err(); err != nil {
		return nil, err
	}
	var runs runHeap
	first := 0
	for _, end := range b.ends {
		if end > first {
			cursor := b.runs.At(first)
			runs = append(runs, &run{cursor, end, cursor.Record})
		}
		first = end
	}
	heap.Init(&runs)
	x := &Index{leaves: spill.New(b.scratch)}
	rows := make([]byte, 0, leafSize)
	for len(runs) > 0 {
		rows = append(rows, runs[0].rows[:rowSize]...)
		if runs[0].advance() {
			heap.Fix(&runs, 0)
		} else {
			heap.Pop(&runs)
		}
		if len(rows) == leafSize || len(runs) == 0 {
			x.addLeaf(rows)
			rows = rows[:0]
		}
	}
	return x, cmp.Or(b.runs.Err(), x.leaves.Err())
}

// A run is what is left of some sorted rows.
type run struct {
	cursor *spill.Cursor
	end    int
	rows   []byte
}

func (r *run) advance() bool {
	if r.rows = r.rows[rowSize:]; len(r.rows) == 0 && r.cursor.Place+1 < r.end {
		r.cursor.Next()
		r.rows = r.cursor.Record
	}
	return len(r.rows) > 0
}

type runHeap []*run

func (h runHeap) Len() int { return len(h) }
func (h runHeap) Less(i, j int) bool {
	return bytes.Compare(h[i].rows[:rowSize], h[j].rows[:rowSize]) < 0
}
func (h runHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *runHeap) Push(r any)   { *h = append(*h, r.(*run)) }

func (h *runHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// An Index is the tree of the rows. A long one is kept in a temporary file, with
// about 1 byte of memory for each row. Any number of goroutines may read it.
type Index struct {
	rows   uint64
	leaves *spill.List
	// levels[i] has the complete nodes of level i. Below keptLevel it has only one that awaits its sibling.
	levels [][]node
}

func (x *Index) addLeaf(rows []byte) {
	x.leaves.Add(x.rows/leafRows, rows)
	x.rows += uint64(len(rows) / rowSize)
	for level, n := 0, leaf(rows); ; level++ {
		if level == len(x.levels) {
			x.levels = append(x.levels, nil)
		}
		nodes := append(x.levels[level], n)
		x.levels[level] = nodes
		if len(nodes)%2 == 1 {
			return
		}
		n = parent(nodes[len(nodes)-2], n)
		if level < keptLevel {
			x.levels[level] = nodes[:0]
		}
	}
}

// node returns the top of the n leaves from first on.
func (x *Index) node(first, n uint64) node {
	switch level := bits.TrailingZeros64(n); {
	case n == 1:
		return leaf(x.leaves.At(int(first)).Record)
	case n == 1<<level && level >= keptLevel:
		return x.levels[level][first>>level]
	}
	return parent(x.node(first, split(n)), x.node(first+split(n), n-split(n)))
}

// Root is what a recovery's record has as its verdict-index.
func (x *Index) Root() entry.Hash {
	if x.rows == 0 {
		return rootOf(0, node{})
	}
	return rootOf(x.rows, x.node(0, leavesOf(x.rows)))
}

// Discard frees the index's disk now, as garbage collection would later.
func (x *Index) Discard() { x.leaves.Discard() }
