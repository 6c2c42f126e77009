package replay

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"meridian.example/cadastre/internal/replay/roots"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trie"
)

// checksSealsInBulk reports whether the job allows that, and the entries after base are too many for its trie.
// That takes about 15 µs for each, on one core, where loading the tables takes 1 µs for each key.
func (r *run) checksSealsInBulk(base *Result) bool {
	return r.sealsInBulk && (r.Shards > 0 || r.Size-base.Size > max(ChunkSize, base.Size/256))
}

// checkSealsInBulk replays the entries after base in tables, and compares each seal from
// index first on with the root of the writes so far. The result has only FalseSeals, and
// the Size up to which those were sought. That is less than the job's if a chunk wrote too much.
func (r *run) checkSealsInBulk(ctx context.Context, base *Result, first uint64) (*Result, error) {
	check := &sealCheck{first: first, taken: base.Size, tree: roots.New(r.Workers, r.heapRoom()/3, r.Scratch), window: new(roots.Window)}
	if err := check.load(base.State); err != nil {
		return nil, err
	}
	p := r.loadResult(base)
	const mostPairBytes = 32 << 20 // a chunk of nothing but sales has 20 MB
	p.sealCheck, p.tables.PairLimit.Bytes = check, int(min(mostPairBytes, r.heapRoom()))
	_, err := p.complete(p.play(ctx))
	if err == nil || errors.Is(err, errTooManyPairs) {
		err = nil
		check.apply()
	}
	check.applying.Wait()
	if err = cmp.Or(err, check.applyErr); err != nil {
		return nil, err
	}
	return &Result{Size: check.taken, FalseSeals: check.found}, nil
}

var errTooManyPairs = errors.New("a chunk writes more to the holders and holdings than memory should hold")

// checkSealsOf gives the check the next chunk.
func (p *pipeline) checkSealsOf(c *pendingChunk) error {
	if p.tables.PairLimit.PassedBy(c.End) {
		return errTooManyPairs
	}
	p.sealCheck.take(c.Seals, c.writes...)
	p.sealCheck.taken = c.End
	return p.sealCheck.err
}

// A sealCheck gathers the shards' writes into windows. One is applied while the next fills.
type sealCheck struct {
	window *roots.Window
	// seals has the one that ends each of the window's batches, but for the last.
	seals []stage.Seal
	// taken is the end of the chunks that it has.
	taken uint64
	// err is applyErr as of the last window but one.
	err error

	applying sync.WaitGroup
	tree     *roots.Tree
	first    uint64
	found    FalseSeals
	applyErr error
}

// load makes a state the one that the writes are to.
func (c *sealCheck) load(from *state.State) error {
	writes := roots.NewWrites()
	hand := func() {
		writes.Flush()
		c.take(nil, writes)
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

// take is given the seals of the next chunk, and each shard's writes.
func (c *sealCheck) take(seals []stage.Seal, writes ...*roots.Writes) {
	for _, some := range writes {
		c.window.Add(some, len(c.seals))
	}
	const mostSeals = 1 << 19
	if c.seals = append(c.seals, seals...); c.window.IsFull() || len(c.seals) >= mostSeals {
		c.apply()
	}
}

func (c *sealCheck) apply() {
	window, seals := c.window, c.seals
	c.window, c.seals = new(roots.Window), slices.Grow([]stage.Seal(nil), len(seals)*9/8)
	c.applying.Wait()
	c.err = c.applyErr
	c.applying.Go(func() {
		c.applyErr = c.tree.Apply(window, len(seals), func(batch int, root roots.Hash) {
			if seal := &seals[batch]; seal.Root != root && seal.Index >= c.first {
				c.found.Join(FalseSeals{First: seal.Index, Last: seal.Index, Count: 1})
			}
		})
	})
}
