package replay

import (
	"slices"
	"sync"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/replay/roots"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trie"
)

// A sealCheck gathers the shards' writes into windows. One is applied while the next fills.
type sealCheck struct {
	// tree is nil once the check has ended.
	tree   *roots.Tree
	window *roots.Window
	// windowWrites is how many writes fill a window.
	windowWrites int
	// seals has the one that ends each of the window's batches, but for the last.
	seals []stage.Seal
	// taken is the end of the chunks that it has.
	taken uint64

	// Whoever is applying a window has the rest.
	applying sync.WaitGroup
	checked  []CheckedSeals
	err      error
}

// newSealCheck returns one for the seals in some ascending stretches, which is given the chunks from index start on.
func newSealCheck(tree *roots.Tree, windowWrites int, start uint64, stretches []rules.Stretch) *sealCheck {
	c := &sealCheck{tree: tree, window: new(roots.Window), windowWrites: windowWrites, taken: start}
	for _, s := range stretches {
		c.checked = append(c.checked, CheckedSeals{Stretch: s})
	}
	return c
}

// load makes a state the one that the writes are to.
func (c *sealCheck) load(from *state.State) error {
	writes := roots.NewWrites()
	hand := func() {
		writes.Flush()
		_ = c.take(c.taken, nil, writes) // the next window fails in the same way
	}
	err := from.EachPair(func(k trie.Key, value []byte) {
		if writes.Put(k, value); writes.Len() == ChunkSize {
			hand()
			writes = roots.NewWrites()
		}
	})
	hand()
	return err
}

// upperWrites returns those among the effects of a chunk that has these seals. No shard writes to the same keys.
func upperWrites(effects stage.Effects, seals []stage.Seal) *roots.Writes {
	writes := roots.NewWrites()
	var e stage.Effect
	for len(effects) > 0 {
		if effects = effects.Cut(&e); e.Kind != stage.Wrote {
			continue
		}
		for writes.Batch < len(seals) && seals[writes.Batch].Index < e.Index {
			writes.Batch++
		}
		start, end := codec.BytesAt(e.Bytes, 0)
		if key := trie.Whole(e.Bytes[start:end]); e.Flag {
			writes.Put(key, e.Bytes[end:])
		} else {
			writes.Delete(key)
		}
	}
	writes.Flush()
	return writes
}

// take is given the end of the next chunk, its seals, and all its writes.
func (c *sealCheck) take(end uint64, seals []stage.Seal, writes ...*roots.Writes) error {
	for _, some := range writes {
		c.window.Add(some, len(c.seals))
	}
	const mostSeals = 1 << 19
	if c.taken, c.seals = end, append(c.seals, seals...); c.window.IsFull(c.windowWrites) || len(c.seals) >= mostSeals {
		return c.apply()
	}
	return nil
}

// apply starts on the window, and returns the error of any before it.
func (c *sealCheck) apply() error {
	tree, window, seals := c.tree, c.window, c.seals
	c.window, c.seals = new(roots.Window), slices.Grow([]stage.Seal(nil), len(seals)*9/8)
	window.Sort()
	if c.applying.Wait(); c.err != nil {
		return c.err
	}
	c.applying.Go(func() {
		c.err = tree.Apply(window, len(seals), func(batch int, root roots.Hash) {
			if seal := &seals[batch]; seal.Root != root {
				c.noteFalse(seal.Index)
			}
		})
	})
	return nil
}

func (c *sealCheck) noteFalse(index uint64) {
	for i := range c.checked {
		if in := &c.checked[i]; in.Contains(index) {
			in.False.Join(FalseSeals{First: index, Last: index, Count: 1})
		}
	}
}

// end starts on the last window, and lets go of the tree. c may be nil.
func (c *sealCheck) end() {
	if c != nil && c.tree != nil {
		_ = c.apply() // finish returns it
		c.tree = nil
	}
}

// finish returns the parts of its stretches that it has checked. c may be nil.
func (c *sealCheck) finish() (checked []CheckedSeals, err error) {
	if c == nil {
		return nil, nil
	}
	c.end()
	c.applying.Wait()
	for _, in := range c.checked {
		if in.End = min(in.End, c.taken); in.First < in.End {
			checked = append(checked, in)
		}
	}
	return checked, c.err
}
