package head

import (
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
	if tree == nil || ev.Unlinked(pool, tree) > 0 {
		return nil
	}
	return tree
}

// Unlinked returns the size of a history that the sources hold, and can place neither within a longer
// one nor outside it. It returns 0 if there is none. One good copy of the longer history would place it,
// so no liar can bring this about for a saved one. If it seems saved past that point, its copies are only damaged.
//
// An honest mirror takes a round only once its last has a quorum of witnesses. So what it saved ends
// at a cosigned checkpoint, or at its answer, or, if only its disk is at hand, where that copy does.
func (ev *Evidence) Unlinked(pool *stitch.Pool, tree *stitch.Tree) uint64 {
	isUnplaced := func(size uint64) bool {
		if size <= ev.Floor.Size || size >= tree.Size() {
			return false
		}
		_, known := tree.RootAt(size)
		return !known && !ev.seemsSavedPast(pool, tree, size)
	}
	trees := treesOf(ev.Mirrors)
	for _, c := range ev.Cosigned {
		trees = append(trees, c.Note.Tree)
	}
	for _, t := range trees {
		if isUnplaced(t.Size) && pool.Prove(t.Size, t.Root, stitch.Exhaustive) != nil {
			return t.Size
		}
	}
	for _, src := range pool.Sources() {
		if _, isScraps := src.(*stitch.Sparse); !isScraps && isUnplaced(src.Size()) {
			return src.Size()
		}
	}
	return 0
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
