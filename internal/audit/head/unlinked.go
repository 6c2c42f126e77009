package head

import (
	"bytes"
	"iter"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/provenlog/stitch"
)

// A mirror that alone has a round can prove its root, and withhold the hashes around the end of the saved
// log. The saved entries there could then not be proven under that root, though other mirrors hold them.
// Such a history counts as one that no source holds, so a ruling gives up the round and not those entries.

// Prove returns the history with a root, or nil if the sources do not hold it, or it is Unlinked.
func (ev *Evidence) Prove(pool *stitch.Pool, t checkpoint.Tree, effort stitch.Effort) *stitch.Tree {
	tree := pool.Prove(t.Size, t.Root, effort)
	if tree == nil || ev.isUnlinked(pool, tree) {
		return nil
	}
	return tree
}

// Unlinked returns the sizes of the histories that the sources hold, and can place neither within a longer
// one nor outside it, but for those that are GivenUp. One good copy of the longer history would place them,
// so no liar can bring this about for a saved one. If it seems saved past that point, its copies are only damaged.
//
// An honest mirror takes a round only once its last has a quorum of witnesses. So what it saved ends
// at a cosigned checkpoint, or at its answer, or at the answer on its disk. A copy that lacks that may end there.
func (ev *Evidence) Unlinked(pool *stitch.Pool, tree *stitch.Tree) []uint64 {
	return slices.Compact(slices.Sorted(ev.unlinked(pool, tree)))
}

// isUnlinked stops at the first such history, since to place a copy reads entries.
func (ev *Evidence) isUnlinked(pool *stitch.Pool, tree *stitch.Tree) bool {
	for range ev.unlinked(pool, tree) {
		return true
	}
	return false
}

func (ev *Evidence) unlinked(pool *stitch.Pool, tree *stitch.Tree) iter.Seq[uint64] {
	isUnplaced := func(size uint64) bool {
		if size <= ev.Floor.Size || size >= tree.Size() || slices.Contains(ev.GivenUp, size) {
			return false
		}
		_, known := tree.RootAt(size)
		return !known && !ev.seemsSavedPast(pool, tree, size)
	}
	return func(yield func(uint64) bool) {
		for _, t := range ev.signedEnds() {
			if !isUnplaced(t.Size) {
				continue
			}
			held := pool.Prove(t.Size, t.Root, stitch.Exhaustive)
			if held != nil && compare(tree, t, held).excludes > t.Size && !yield(t.Size) {
				return
			}
		}
		for _, src := range pool.Sources() {
			_, isScraps := src.(*stitch.Sparse)
			if !isScraps && isUnplaced(src.Size()) && !ev.Departs(src, tree, src.Size()) && !yield(src.Size()) {
				return
			}
		}
	}
}

func (ev *Evidence) signedEnds() []checkpoint.Tree {
	trees := append(treesOf(ev.Mirrors), ev.OnDisks...)
	for _, c := range ev.Cosigned {
		trees = append(trees, c.Note.Tree)
	}
	return trees
}

// Ends lists every size that Unlinked may return.
func (ev *Evidence) Ends(pool *stitch.Pool) (sizes []uint64) {
	for _, t := range ev.signedEnds() {
		sizes = append(sizes, t.Size)
	}
	for _, src := range pool.Sources() {
		sizes = append(sizes, src.Size())
	}
	return sizes
}

// Departs reports whether a source is on another branch than a tree, going by an entry
// shortly before end, or before the hole in which end lies.
func (ev *Evidence) Departs(src stitch.Source, tree *stitch.Tree, end uint64) bool {
	const tileLevel = 8
	reader := tree.NewReader()
	for ; end > ev.Floor.Size; end = (end - 1) >> tileLevel << tileLevel {
		want := reader.Entry(end - 1)
		if want == nil {
			continue
		}
		// A copy that is only damaged there lacks the entry, or has the true hash of its tile.
		tile := (end - 1) >> tileLevel
		stored, isStored := src.Hash(tileLevel, tile)
		if hash, err := tree.Hash(tileLevel, tile); err == nil && isStored && hash == stored {
			return false
		}
		got, _ := src.NewReader()(end-1, 1)
		return len(got) == 1 && got[0] != nil && !bytes.Equal(got[0], want)
	}
	return false
}

// isGivenUpIn reports whether a size lies in a hole of a tree, at or before one that is GivenUp there.
func (ev *Evidence) isGivenUpIn(tree *stitch.Tree, size uint64) bool {
	if !slices.ContainsFunc(ev.GivenUp, func(given uint64) bool { return size <= given && given < tree.Size() }) {
		return false
	}
	_, known := tree.RootAt(size)
	return !known
}

func (ev *Evidence) seemsSavedPast(pool *stitch.Pool, tree *stitch.Tree, size uint64) bool {
	// The log key can lead an honest mirror one round down any branch, so length alone shows nothing.
	goesPast := func(t checkpoint.Tree) bool {
		if t.Size <= tree.Size() {
			return t.Size > size && contains(tree, t)
		}
		longer := pool.Prove(t.Size, t.Root, stitch.Exhaustive)
		return longer != nil && contains(longer, treeOf(tree))
	}
	if slices.ContainsFunc(ev.Cosigned, func(c Cosigned) bool { return c.Full && goesPast(c.Note.Tree) }) {
		return true
	}
	mirrors := 0
	for _, a := range ev.Mirrors {
		if goesPast(a.Tree) {
			mirrors++
		}
	}
	return mirrors >= ev.MirrorQuorum
}
