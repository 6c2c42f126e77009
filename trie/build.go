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
	return item{n.keyWord(0), n}
}

// keyWord is eight bytes of n's key, from the one at offset on, padded with zeros.
func (n *node) keyWord(offset int) uint64 {
	var word [8]byte
	key := n.key().Bytes
	copy(word[:], key[min(offset, len(key)):])
	return binary.BigEndian.Uint64(word[:])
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
	for i := range runs {
		runs[i], b.shards[i].items = b.shards[i].items, nil
	}
	root, err := assemble(sorted(runs), merge)
	return Tree{root}, err
}

// sorted joins and sorts runs on all cores. Each run is a random sample of the
// keys, so evenly spaced keys of one cut them all into parts of about one size.
func sorted(runs [][]item) []item {
	const mostParts, spacing = 1024, 16
	sample := make([]item, min(len(runs[0]), mostParts*spacing))
	for i := range sample {
		sample[i] = runs[0][i*len(runs[0])/len(sample)]
	}
	sortItems(sample, 0)
	var cuts []item
	for i := spacing; i < len(sample); i += spacing {
		cuts = append(cuts, sample[i])
	}
	// next[i][p] counts run i's items in part p, and then is where the next one goes.
	partOf, next := make([][]uint16, len(runs)), make([][mostParts]int, len(runs))
	parallel(len(runs), func(i int) {
		partOf[i] = make([]uint16, len(runs[i]))
		for j, it := range runs[i] {
			p, _ := slices.BinarySearchFunc(cuts, it, compareItems)
			partOf[i][j] = uint16(p)
			next[i][p]++
		}
	})
	starts := make([]int, len(cuts)+2)
	for p := range len(cuts) + 1 {
		at := starts[p]
		for i := range runs {
			next[i][p], at = at, at+next[i][p]
		}
		starts[p+1] = at
	}
	all := make([]item, starts[len(cuts)+1])
	parallel(len(runs), func(i int) {
		for j, p := range partOf[i] {
			all[next[i][p]] = runs[i][j]
			next[i][p]++
		}
	})
	parallel(len(cuts)+1, func(p int) { sortItems(all[starts[p]:starts[p+1]], 0) })
	return all
}

// sortItems sorts keys that agree before offset, given that each start is the
// word there. One holder's keys agree on 33 bytes, so ties move on to the next word.
func sortItems(items []item, offset int) {
	if len(items) < 8 || offset >= maxKeyBytes {
		slices.SortFunc(items, compareItems)
		return
	}
	slices.SortFunc(items, func(a, b item) int { return cmp.Compare(a.start, b.start) })
	for len(items) > 0 {
		start, tied := items[0].start, 1
		for tied < len(items) && items[tied].start == start {
			tied++
		}
		if tied > 1 {
			for i := range tied {
				items[i].start = items[i].n.keyWord(offset + 8)
			}
			sortItems(items[:tied], offset+8)
			for i := range tied {
				items[i].start = start
			}
		}
		items = items[tied:]
	}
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
