// Package roots finds the root that a trie has after each of many batches of writes.
//
// A trie.Txn goes batch by batch, and hashes a few paths for each, one node after another. This
// goes node by node. A node's hash covers its whole key and not its edge, so the trie of all the keys
// that exist at any time during some batches serves for all of them: while a node has no value and
// under two children, its hash is simply its child's. Each node is then fetched once, and its
// versions do not depend on one another, so they fill the lanes of a vector. See journal/seals.md.
package roots

import (
	"sync"

	"meridian.example/cadastre/internal/base/spill"
	"meridian.example/cadastre/trie"
)

// A Hash is that of a value or a subtree, or zero for none.
type Hash = trie.Hash

// A Tree has the keys and hashes of a trie, and no values. One goroutine may use it at a time.
type Tree struct {
	root  *branch
	pages pages
	// hashers has one for each core that it may use.
	hashers chan *hasher
}

// A branch is a node above the pages, or else stands for all of one page.
type branch struct {
	hash Hash
	page *page

	child [2]*branch
	value *Hash
	label label
	keys  keys
}

// hashOrZero is also for a nil branch.
func (b *branch) hashOrZero() Hash {
	if b == nil {
		return Hash{}
	}
	return b.hash
}

// setValue takes nil for none.
func (b *branch) setValue(value *Hash) {
	switch {
	case value == nil:
		b.value = nil
	case b.value == nil:
		b.value = new(*value)
	default:
		*b.value = *value
	}
}

// standIn is what is left of b in a trie that has no needless node.
func (b *branch) standIn() *branch {
	switch {
	case b.value != nil || b.child[0] != nil && b.child[1] != nil:
		return b
	case b.child[0] != nil:
		return b.child[0]
	}
	return b.child[1]
}

// forkFor returns the branch at the longest common prefix of some writes and b, which it makes
// if there is none. b may be nil, and is no page.
func (b *branch) forkFor(w *Window, writes *group) *branch {
	var top *label
	var long keys
	if b != nil {
		top, long = &b.label, b.keys
	}
	length := w.commonBits(top, long, writes)
	if b != nil && int(b.label.bits) == length {
		return b
	}
	fork := new(branch)
	fork.label = w.labelOf(writes, length, &fork.keys)
	if b != nil {
		fork.child[b.label.bit(b.keys, length)] = b
	}
	return fork
}

// New returns an empty tree, which hashes on so many cores. It takes about 110 bytes for
// each key, up to room, and keeps the rest in an unnamed file in dir.
func New(cores int, room int64, dir string) *Tree {
	t := &Tree{hashers: make(chan *hasher, cores), pages: pages{room: room, shelf: spill.NewShelf(dir)}}
	for range cores {
		t.hashers <- &hasher{pages: &t.pages}
	}
	return t
}

// Apply applies the writes of a window, and empties it. It calls root with the root after each of
// the first so many batches. It fails only if the disk does, and the tree is then of no more use.
func (t *Tree) Apply(w *Window, batches int, root func(batch int, hash Hash)) error {
	w.Sort()
	all := pass{w, t.hashers}.apply(&t.root, *w.sorted)
	defer all.free()
	w.reset()
	if err := t.pages.failed.Load(); err != nil {
		return *err
	}
	versions := *all
	for batch := range batches {
		for len(versions) > 1 && int(versions[1].from) <= batch+1 {
			versions = versions[1:]
		}
		root(batch, versions[0].hash)
	}
	return nil
}

// A pass applies one window.
type pass struct {
	*Window
	hashers chan *hasher
}

const (
	// fewWrites is how many a subtree may have for all its hashes to be worked out together, in the cache.
	fewWrites = 512
	// manyWrites are worth a goroutine.
	manyWrites = 64
)

// apply applies the writes to a subtree, and returns the hashes that it has had.
func (p pass) apply(slot **branch, writes group) *history {
	before := (*slot).hashOrZero()
	if len(writes.refs) == 0 {
		unchanged := newHistory(1)
		(*unchanged)[0] = version{hash: before}
		return unchanged
	}
	if len(writes.refs) <= fewWrites {
		h := <-p.hashers
		defer func() { p.hashers <- h }()
		return h.applyFew(p.Window, slot, writes)
	}
	if b := *slot; b != nil && b.page != nil {
		h := <-p.hashers
		*slot = h.pages.divide(b, &h.shelved)
		p.hashers <- h
	}
	b := (*slot).forkFor(p.Window, &writes)
	own, sides := writes.split(int(b.label.bits))
	var below [2]*history
	var wait sync.WaitGroup
	for side := range below {
		apply := func() { below[side] = p.apply(&b.child[side], sides[side]) }
		if side == 0 && min(len(sides[0].refs), len(sides[1].refs)) >= manyWrites {
			wait.Go(apply)
		} else {
			apply()
		}
	}
	wait.Wait()
	all := p.join(b, before, p.valuesOf(b, own), below[0], below[1])
	b.hash = (*all)[len(*all)-1].hash
	*slot = b.standIn()
	return all
}

// valuesOf returns the hashes of the values that b has, and gives it the last.
func (p pass) valuesOf(b *branch, own []ref) *history {
	values := newHistory(1 + len(own))
	*values = append((*values)[:0], version{})
	if b.value != nil {
		(*values)[0].hash = *b.value
	}
	for _, r := range own {
		value, from := p.valueAt(r)
		b.setValue(value)
		if last := len(*values) - 1; (*values)[last].from == from {
			*values = (*values)[:last]
		}
		if *values = append(*values, version{from: from}); value != nil {
			(*values)[len(*values)-1].hash = *value
		}
	}
	return values
}
