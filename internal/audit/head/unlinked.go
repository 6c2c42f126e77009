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
	if tree == nil || ev.Unlinked(pool, tree) != nil {
		return nil
	}
	return tree
}

// Unlinked returns a mirror's answer or a cosigned checkpoint that the sources hold, and can place neither within
// a longer history nor outside it. It returns nil if there is none. One good copy of that history would place it,
// so no liar can bring this about for a saved one. If it seems saved past that point, its copies are only damaged.
func (ev *Evidence) Unlinked(pool *stitch.Pool, tree *stitch.Tree) *checkpoint.Tree {
	trees := treesOf(ev.Mirrors)
	for _, c := range ev.Cosigned {
		trees = append(trees, c.Note.Tree)
	}
	for _, t := range trees {
		if t.Size <= ev.Floor.Size || t.Size >= tree.Size() {
			continue
		}
		if _, known := tree.RootAt(t.Size); !known && !ev.seemsSavedPast(pool, tree, t.Size) && pool.Prove(t.Size, t.Root, stitch.Exhaustive) != nil {
			return &t
		}
	}
	return nil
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
