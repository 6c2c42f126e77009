package trie

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
)

// A Builder makes a Tree from keys added in any order, by any number of
// goroutines. The zero Builder is ready to use.
type Builder struct {
	shards [64]struct {
		sync.Mutex
		items []item
		_     [32]byte // one cache line each
	}
}

// An item carries the start of its key, so that sorting seldom visits the node.
type item struct {
	start uint64
	n     *node
}

func newItem(k Key, parts ...[]byte) item {
	n := newLeaf(k, parts)
	var start [8]byte
	copy(start[:], n.key().Bytes)
	return item{binary.BigEndian.Uint64(start[:]), n}
}

func compareItems(a, b item) int {
	if a.start != b.start {
		return cmp.Compare(a.start, b.start)
	}
	return a.n.key().Compare(b.n.key())
}

// Add adds k with a copy of the parts, joined, as its value.
func (b *Builder) Add(k Key, parts ...[]byte) {
	it := newItem(k, parts...)
	s := &b.shards[rand.N(len(b.shards))]
	s.Lock()
	s.items = append(s.items, it)
	s.Unlock()
}

// A Merge gives the value of a key that was added more than once. It gets the
// values in no fixed order, and is called from many goroutines.
type Merge func(k Key, values [][]byte) ([]byte, error)

// Build returns the tree and empties b. No Add may run meanwhile.
func (b *Builder) Build(merge Merge) (Tree, error) {
	runs := make([][]item, len(b.shards))
	parallel(len(runs), func(i int) {
		runs[i], b.shards[i].items = b.shards[i].items, nil
		slices.SortFunc(runs[i], compareItems)
	})
	root, err := assemble(interleave(runs), merge)
	return Tree{root}, err
}

// interleave joins sorted runs on all cores. Each run is a random sample of the
// keys, so evenly spaced keys of one cut them all into parts of about one size.
func interleave(runs [][]item) []item {
	parts := min(1024, len(runs[0])/16+1)
	// cuts[p][i] is where part p begins in run i.
	cuts, starts := make([][]int, parts+1), make([]int, parts+1)
	parallel(parts+1, func(p int) {
		cuts[p] = make([]int, len(runs))
		for i, run := range runs {
			if p == parts {
				cuts[p][i] = len(run)
			} else if p > 0 {
				cuts[p][i], _ = slices.BinarySearchFunc(run, runs[0][p*len(runs[0])/parts], compareItems)
			}
			starts[p] += cuts[p][i]
		}
	})
	all := make([]item, starts[parts])
	parallel(parts, func(p int) {
		part := all[starts[p]:starts[p]]
		for i, run := range runs {
			part = append(part, run[cuts[p][i]:cuts[p+1][i]]...)
		}
		slices.SortFunc(part, compareItems)
	})
	return all
}

// parallelItems is the size of a subtree that is worth its own goroutine.
const parallelItems = 4096

// assemble links and hashes sorted items.
func assemble(items []item, merge Merge) (*node, error) {
	if len(items) == 0 {
		return nil, nil
	}
	n := items[0].n
	k := n.key()
	k.Bits = common(k, items[len(items)-1].n.key(), 0)
	same := 0
	for same < len(items) && int(items[same].n.bits) == k.Bits {
		same++
	}
	if same == 0 {
		n = newFork(k)
	} else if same > 1 {
		values := make([][]byte, same)
		for i := range values {
			values[i] = items[i].n.value()
		}
		value, err := merge(k, values)
		if err != nil {
			return nil, err
		}
		n = newLeaf(k, [][]byte{value})
	}
	if err := n.adopt(items[same:], merge); err != nil {
		return nil, err
	}
	n.rehash()
	n.flags |= shared
	return n, nil
}

// adopt makes n's children from the sorted items that extend its key.
func (n *node) adopt(items []item, merge Merge) (err error) {
	at := int(n.bits)
	split := sort.Search(len(items), func(i int) bool {
		if at < 64 {
			return items[i].start<<at>>63 == 1
		}
		return items[i].n.key().bit(at) == 1
	})
	if len(items) < parallelItems {
		if n.child[0], err = assemble(items[:split], merge); err == nil {
			n.child[1], err = assemble(items[split:], merge)
		}
		return err
	}
	done := make(chan error, 1)
	go func() {
		var err error
		n.child[0], err = assemble(items[:split], merge)
		done <- err
	}()
	n.child[1], err = assemble(items[split:], merge)
	return cmp.Or(<-done, err)
}
