package trie

import (
	"cmp"
	"runtime"
	"sync"
	"sync/atomic"
)

// A Tree is an immutable trie. The zero Tree is empty.
type Tree struct{ root *node }

// Root returns the hash that commits to the whole tree.
func (t Tree) Root() Hash {
	if t.root == nil {
		return Hash{}
	}
	return t.root.hash
}

// Reader returns a reader of t that keeps no trace.
func (t Tree) Reader() Reader { return Reader{root: t.root} }

// Begin starts a transaction on t, which stays as it is.
func (t Tree) Begin() *Txn { return &Txn{root: t.root} }

// A Txn is a trie being changed, by one goroutine. To abandon it, drop it.
type Txn struct {
	root   *node
	writes int  // since the last Root
	warmth byte // see node.warm
}

// Reader returns a reader that is valid until x next changes. The values that
// it returns stay valid for ever.
func (x *Txn) Reader() Reader { return Reader{root: x.root} }

// own makes the node in *slot writable and marks its hash as stale.
func own(slot **node) *looseNode {
	n := (*slot).open()
	if n.flags&shared != 0 {
		n = &n.loosened().node
		*slot = n
	}
	n.flags &^= hashed
	return n.asLoose()
}

// Put sets k's value to a copy of the parts, joined. A value may be empty.
func (x *Txn) Put(k Key, parts ...[]byte) {
	x.writes++
	slot, known := &x.root, 0
	for *slot != nil {
		if n := *slot; int(n.bits) > known {
			if c := common(k, n.key(), known); c < int(n.bits) {
				// k ends on, or leaves, the edge that leads to n.
				fork := newFork(Key{k.Bytes, c})
				fork.below[n.key().bit(c)] = n
				*slot = &fork.node
			}
		}
		if int((*slot).bits) == k.Bits && (*slot).isBare() {
			break // nothing of it stays, so its value need not be hashed
		}
		n := own(slot)
		x.warmth ^= n.warm()
		if int(n.bits) == k.Bits {
			n.setValue(k, parts)
			return
		}
		slot, known = &n.below[k.bit(int(n.bits))], int(n.bits)+1
	}
	*slot = newLeaf(k, parts)
}

// Delete removes k, if it is present.
func (x *Txn) Delete(k Key) {
	r := x.Reader()
	if _, ok := r.Get(k); ok {
		x.writes++
		remove(&x.root, k)
		x.root = x.root.open()
	}
}

func remove(slot **node, k Key) {
	n := own(slot)
	if int(n.bits) == k.Bits {
		n.flags &^= valued
		n.bytes = string(view(n.bytes[:spill(k.Bits)])) // a copy, to let go of the value
	} else {
		remove(&n.below[k.bit(int(n.bits))], k)
	}
	*slot = n.collapsed()
}

// collapsed returns n, or what takes its place if it has neither a value nor two children.
func (n *node) collapsed() *node {
	if n.flags&valued != 0 || n.child(0) != nil && n.child(1) != nil {
		return n
	}
	return cmp.Or(n.child(0), n.child(1))
}

// parallelWrites is the batch size from which hashing on several cores repays
// waking them.
const parallelWrites = 512

// coresFor returns how many cores a batch of writes may take. One as small as a
// replica's usual round leaves most of them to the lookups that go on meanwhile.
func coresFor(writes int) int {
	all := runtime.GOMAXPROCS(0)
	return min(all, max(all/4, writes/parallelWrites))
}

// Root hashes what changed since it was last called, and returns the root.
func (x *Txn) Root() Hash {
	if x.root != nil && x.root.flags&hashed == 0 {
		if x.writes >= parallelWrites {
			tops := staleSubtrees(x.root, x.writes/8)
			parallelOn(coresFor(x.writes), len(tops), func(i int) { tops[i].asLoose().rehash() })
		}
		x.root.asLoose().rehash()
	}
	x.writes = 0
	return Tree{x.root}.Root()
}

// staleSubtrees returns about want disjoint subtrees that need hashing.
func staleSubtrees(root *node, want int) []*node {
	queue := []*node{root}
	for len(queue) > 0 && len(queue) < min(want, 4096) {
		for _, c := range queue[0].children() {
			if c != nil && c.flags&hashed == 0 {
				queue = append(queue, c)
			}
		}
		queue = queue[1:]
	}
	return queue
}

// Commit returns the trie as it is now. The transaction can go on from there.
func (x *Txn) Commit() Tree {
	x.Root()
	share(&x.root)
	return Tree{x.root}
}

// join returns the union of two subtrees, where all of a's keys come before b's.
func join(a, b *node) *node {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	c := common(a.key(), b.key(), 0)
	// below returns what n puts under the two's common prefix, on each side.
	below := func(n *node) (sides [2]*node) {
		if int(n.bits) == c {
			return n.open().children()
		}
		sides[n.key().bit(c)] = n
		return sides
	}
	left, right := below(a), below(b)
	top := a // b's keys come later, so only a can have a value at that prefix
	if int(a.bits) != c {
		top = &newFork(Key{a.key().Bytes, c}).node
	}
	own(&top).below = [2]*node{join(left[0], right[0]), join(left[1], right[1])}
	return top
}

// parallel calls f(0) to f(n-1) on all cores.
func parallel(n int, f func(i int)) { parallelOn(runtime.GOMAXPROCS(0), n, f) }

// parallelErr is parallel, and returns the first error.
func parallelErr(n int, f func(i int) error) error {
	errs := make([]error, n)
	parallel(n, func(i int) { errs[i] = f(i) })
	return cmp.Or(errs...)
}

func parallelOn(cores, n int, f func(i int)) {
	var next atomic.Int64
	var wg sync.WaitGroup
	for range min(n, cores) {
		wg.Go(func() {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				f(i)
			}
		})
	}
	wg.Wait()
}
