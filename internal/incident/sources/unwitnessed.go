package sources

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/parallel"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// The list is only for people, so no source may make it cost without bound.
const (
	// maxUnwitnessed bounds the list, since an intruder can write any number.
	maxUnwitnessed = 1 << 20
	// maxLargeBytes bounds together the listed changes of over largeChange bytes, and so their
	// signatures. They have a limit of their own so that they crowd out no ordinary change.
	largeChange, maxLargeBytes = 640, 16 << 20
	// maxExtraChunks is how far past the head a source is read, and how far past
	// its departure a node is. A node can invent entries for ever.
	maxExtraChunks = maxUnwitnessed / stitch.ChunkSize
	// maxMoved bounds the IDs remembered from the head. A short copy that forked
	// early lacks nearly all of them.
	maxMoved = 1 << 20
)

// A differ finds the changes that sources hold and the head does not. A rewrite
// shifts entries, so a change counts as witnessed wherever the head has it.
type differ struct {
	copies   *provenlog.Copies
	tree     *stitch.Tree
	agreed   []uint64
	ends     []uint64            // how far each source is read
	contexts map[entry.Hash]bool // of this registry

	mu    sync.Mutex
	extra map[entry.ID]*extraChange
	moved map[entry.ID]bool // in the head, where some source has something else
	more  bool
	// largeBytes is the size of the large changes that were added to extra.
	largeBytes int
	// forgotten is set if moved is incomplete, so that extra may hold changes of the head.
	forgotten bool
	// stamps, unless nil, are those in extra. No other change need be hashed.
	stamps map[entry.Stamp]bool
}

func newDiffer(c *provenlog.Copies, chain *trust.Chain, tree *stitch.Tree, agreed []uint64) *differ {
	d := &differ{
		copies:   c,
		tree:     tree,
		agreed:   agreed,
		contexts: map[entry.Hash]bool{},
		extra:    map[entry.ID]*extraChange{},
		moved:    map[entry.ID]bool{},
	}
	for _, e := range chain.Epochs() {
		d.contexts[e.Context] = true
	}
	return d
}

type extraChange struct {
	index   uint64 // in the first of sources
	entry   []byte
	sources []int
}

func unwitnessed(ctx context.Context, c *provenlog.Copies, chain *trust.Chain, tree *stitch.Tree, agreed []uint64) (changes []findings.Change, more bool) {
	d := newDiffer(c, chain, tree, agreed)
	first, end := tree.Size(), uint64(0)
	for i, src := range c.Opened {
		from := tree.Size()
		if src.Remote {
			from = agreed[i]
		}
		d.ends = append(d.ends, min(src.Size(), (from/stitch.ChunkSize+1+maxExtraChunks)*stitch.ChunkSize))
		if agreed[i] < src.Size() {
			first = min(first, agreed[i])
			end = max(end, d.ends[i], tree.Size())
		}
	}
	d.each(ctx, first, end, d.chunk)
	// A second pass looks in the head for the few candidates that the first could not rule out.
	if d.forgotten && len(d.extra) > 0 {
		d.stamps = map[entry.Stamp]bool{}
		for _, s := range d.extra {
			change, _ := entry.ParseChange(s.entry) // it parsed before
			d.stamps[change.Stamp] = true
		}
		d.each(ctx, first, tree.Size(), d.dropWitnessedIfDiffering)
	}
	for i, src := range c.Opened {
		cutShort := d.ends[i] < src.Size() || src.GaveUp()
		if agreed[i] < src.Size() && cutShort {
			d.more = true
		}
	}
	return d.list(), d.more
}

// each calls do, on every core, for the chunks that hold entries [first, end).
func (d *differ) each(ctx context.Context, first, end uint64, do func(n uint64, truth *stitch.Reader, read []stitch.ReadFunc)) {
	var next atomic.Uint64
	next.Store(first / stitch.ChunkSize)
	var wg sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		wg.Go(func() {
			truth := d.tree.NewReader()
			read := make([]stitch.ReadFunc, len(d.copies.Opened))
			for n := next.Add(1) - 1; n*stitch.ChunkSize < end && ctx.Err() == nil; n = next.Add(1) - 1 {
				do(n, truth, read)
			}
		})
	}
	wg.Wait()
}

// dropWitnessedIfDiffering is dropWitnessed where some source may differ from the head.
func (d *differ) dropWitnessedIfDiffering(n uint64, truth *stitch.Reader, read []stitch.ReadFunc) {
	if len(d.versions(n)) > 0 {
		d.dropWitnessed(n, truth, read)
	}
}

// dropWitnessed takes off the list whatever the head has in a chunk.
func (d *differ) dropWitnessed(n uint64, truth *stitch.Reader, _ []stitch.ReadFunc) {
	c := truth.Chunk(n)
	defer d.tree.Alone(c)()
	err := c.Unheld.Each(c.Entries, c.First, func(_ uint64, entries [][]byte) error {
		witnessed := d.differing(entries, nil)
		d.mu.Lock()
		defer d.mu.Unlock()
		for id := range witnessed {
			delete(d.extra, id)
		}
		return nil
	})
	if err != nil { // Any of them may be in what was not read, and must not be called unwitnessed.
		d.mu.Lock()
		defer d.mu.Unlock()
		clear(d.extra)
		d.more = true
	}
}

// versions groups the sources that may differ from the head in a chunk by their
// stored hash of it, so that five copies of one rewrite are read once.
func (d *differ) versions(n uint64) [][]int {
	truth, _ := d.tree.Hash(stitch.ChunkLevel, n)
	var groups [][]int
	byHash := map[stitch.Hash]int{}
	for i, src := range d.copies.Opened {
		if d.agreed[i] == src.Size() || d.agreed[i] >= (n+1)*stitch.ChunkSize {
			continue
		}
		h, stored := src.Hash(stitch.ChunkLevel, n)
		if g, seen := byHash[h]; stored && seen {
			groups[g] = append(groups[g], i)
		} else if !stored || h != truth {
			byHash[h] = len(groups)
			groups = append(groups, []int{i})
		}
	}
	return groups
}

func (d *differ) chunk(n uint64, truth *stitch.Reader, read []stitch.ReadFunc) {
	all := d.versions(n)
	first := n * stitch.ChunkSize
	// Beyond a source's end, all of the head would count as moved. It costs less
	// to drop the few witnessed ones afterwards.
	groups := slices.DeleteFunc(all, func(sources []int) bool { return d.ends[sources[0]] <= first })
	if len(groups) < len(all) {
		d.mu.Lock()
		d.forgotten = true
		d.mu.Unlock()
	}
	var want stitch.Chunk
	if len(groups) > 0 && n < d.tree.Chunks() {
		want = truth.Chunk(n)
	}
	for _, sources := range groups {
		i := sources[0]
		if read[i] == nil {
			read[i] = d.copies.Opened[i].NewReader()
		}
		// Up to its departure a source is the head, and is not read. Most have only a short tail.
		from := max(first, d.agreed[i])
		end := min(d.ends[i], first+stitch.ChunkSize)
		own, _ := read[i](from, int(end-from)) // the findings say if a source was unread
		have := slices.Concat(want.Entries[:from-first], own)
		for i := 0; want.Unheld != nil && i < len(have); i++ {
			if leaf, unheld := want.Unheld.Leaf(first + uint64(i)); unheld && leaf == merkle.Leaf(have[i]) {
				have[i] = nil
			}
		}
		extra, moved := d.differing(have, want.Entries), d.differing(want.Entries, have)
		d.mu.Lock()
		d.forgotten = d.forgotten || want.Unheld != nil // moved has none of those
		for id := range moved {
			if _, here := extra[id]; here {
				continue
			}
			delete(d.extra, id)
			if len(d.moved) < maxMoved {
				d.moved[id] = true
			} else {
				d.forgotten = true
			}
		}
		for id, at := range extra {
			// Inside a hole nobody knows what the head holds.
			_, lost := want.Holes.Covering(first + uint64(at))
			if _, here := moved[id]; !here && !lost && !d.moved[id] {
				d.add(id, first+uint64(at), have[at], sources)
			}
		}
		d.mu.Unlock()
	}
}

// differing returns, by ID, the first position of each of this registry's
// changes that is in entries and not at the same place in others.
func (d *differ) differing(entries, others [][]byte) map[entry.ID]int {
	found := map[entry.ID]int{}
	var decoder entry.Decoder
	var change entry.Change
	for i, b := range slices.Backward(entries) {
		if entry.TypeOf(b) != entry.TypeChange || i < len(others) && bytes.Equal(b, others[i]) {
			continue
		}
		if body, err := decoder.Decode(b, &change); err == nil && (d.stamps == nil || d.stamps[change.Stamp]) && d.contexts[change.Context] {
			found[entry.BodyID(body)] = i
		}
	}
	return found
}

func (d *differ) add(id entry.ID, index uint64, b []byte, sources []int) {
	s := d.extra[id]
	if s == nil {
		if len(d.extra) >= maxUnwitnessed || !d.makeRoom(b) {
			d.more = true
			return
		}
		s = &extraChange{index: index, entry: bytes.Clone(b)}
		d.extra[id] = s
	} else if cmp.Or(cmp.Compare(sources[0], s.sources[0]), cmp.Compare(index, s.index)) < 0 && d.makeRoom(b) {
		// Chunks finish in any order, and the list must not depend on it.
		s.index, s.entry = index, bytes.Clone(b)
	}
	s.sources = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.sources, sources))))
}

// makeRoom charges a large entry to their limit, and reports whether b may be kept.
func (d *differ) makeRoom(b []byte) bool {
	if len(b) <= largeChange {
		return true
	}
	if d.largeBytes+len(b) > maxLargeBytes {
		return false
	}
	d.largeBytes += len(b)
	return true
}

func (d *differ) list() []findings.Change {
	ids := slices.SortedFunc(maps.Keys(d.extra), func(a, b entry.ID) int {
		return cmp.Or(cmp.Compare(d.extra[a].index, d.extra[b].index), bytes.Compare(a[:], b[:]))
	})
	changes := make([]findings.Change, len(ids))
	parallel.InParts(len(ids), runtime.GOMAXPROCS(0), func(_, from, to int) {
		for i := from; i < to; i++ {
			s := d.extra[ids[i]]
			change, _ := entry.ParseChange(s.entry) // it parsed before
			changes[i] = findings.Describe(s.index, change, signers.Of(change))
			changes[i].Class = verdict.Unwitnessed
			for _, source := range s.sources {
				changes[i].Sources = append(changes[i].Sources, d.copies.Opened[source].Name())
			}
		}
	})
	return changes
}
