package stitch

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

// A Tree is a log of known size and root. Every hash that it returns has been
// proven to lie under that root. It is safe for concurrent use.
type Tree struct {
	pool *Pool
	size uint64
	root Hash

	mu     sync.Mutex
	splits map[Span]func() [2]Hash // a node's proven children, zero if none was found

	// chunks and tiles hold proven entries, for the nodes inside them.
	chunks, tiles cache[Span, [][]byte]
	// tileReaders are kept since a reader's buffers take a megabyte, and a tile a twentieth of that.
	tileReaders sync.Pool
	// last is the partial chunk at the end, once a reader has had it from one source.
	last        atomic.Pointer[Chunk]
	readingLast chan struct{}
}

// maxSize keeps index arithmetic within what package tlog can count.
const maxSize = 1 << 61

func newTree(p *Pool, size uint64, root Hash) *Tree {
	t := &Tree{pool: p, size: size, root: root, splits: map[Span]func() [2]Hash{}, readingLast: make(chan struct{}, 1)}
	// Dating an incident looks into a score of tiles at once, and each core that proves entries into one.
	t.chunks.limit, t.tiles.limit = 3, max(24, 2*runtime.GOMAXPROCS(0))
	return t
}

// Prove searches the sources for the right edge of the tree with this size and
// root: the hashes that it takes to append to it. It returns nil if it finds none.
func (p *Pool) Prove(size uint64, root Hash, effort Effort) *Tree {
	t := newTree(p, size, root)
	if size == 0 && root == emptyRoot {
		return t
	}
	if size == 0 || size > min(p.size, maxSize) {
		return nil
	}
	node, want := Span{0, size}, root
	if size == 1 && !slices.ContainsFunc(p.guesses(node, effort), func(g guess) bool { return g.hash == root }) {
		return nil
	}
	if at := slices.IndexFunc(p.order, func(i int) bool { return covers(p.sources[i], node) }); at >= 0 {
		p.fetchEdge(p.order[at], size)
	}
	for node.Len() > 1 {
		children, ok := p.split(node, want, effort)
		if !ok {
			if crowded, undecided := p.Undecided(want); undecided {
				p.undecided.Store(root, crowded)
			}
			return nil
		}
		t.splits[node] = func() [2]Hash { return children }
		_, node = node.children()
		want = children[1]
		if _, _, complete := node.complete(); complete {
			break
		}
	}
	return t
}

// Sources returns those of the tree's pool.
func (t *Tree) Sources() []Source { return t.pool.sources }

// Size is the number of entries in the tree.
func (t *Tree) Size() uint64 { return t.size }

// Root is the hash that everything else was proven against.
func (t *Tree) Root() Hash { return t.root }

// Node returns the hash of a complete subtree, or of the last part of any
// prefix. It fails if the sources hold too little to prove it.
func (t *Tree) Node(s Span) (Hash, bool) {
	if s.End > t.size || s.First >= s.End {
		return Hash{}, false
	}
	node, h := t.descend(s)
	if node == s {
		return h, true
	}
	if _, _, complete := s.complete(); complete {
		return Hash{}, false
	}
	leftSpan, rightSpan := s.children()
	left, _ := t.Node(leftSpan)
	right, _ := t.Node(rightSpan)
	h = parent(left, right)
	return h, h != Hash{}
}

// descend returns the smallest proven node that contains s.
func (t *Tree) descend(s Span) (Span, Hash) {
	node, h := Span{0, t.size}, t.root
	for node != s {
		left, right := node.children()
		side, child := 0, left
		if !left.Contains(s) {
			side, child = 1, right
		}
		if !child.Contains(s) {
			break
		}
		below := t.children(node, h)[side]
		if below == (Hash{}) {
			break
		}
		node, h = child, below
	}
	return node, h
}

func (t *Tree) children(node Span, h Hash) [2]Hash {
	t.mu.Lock()
	find := t.splits[node]
	if find == nil {
		find = sync.OnceValue(func() [2]Hash {
			children, ok := t.childrenInside(node, h)
			if !ok {
				children, _ = t.pool.split(node, h, Exhaustive)
			}
			return children
		})
		t.splits[node] = find
	}
	t.mu.Unlock()
	return find()
}

// RootAt returns the root that the tree had at an earlier size.
func (t *Tree) RootAt(size uint64) (Hash, bool) {
	if size == 0 {
		return emptyRoot, true
	}
	return t.Node(Span{0, size})
}

// Contains reports whether the tree is proven to extend the given one.
func (t *Tree) Contains(size uint64, root Hash) bool {
	h, ok := t.RootAt(size)
	return ok && h == root
}

// Hash implements merkle.Tree, so that package merkle can make proofs.
func (t *Tree) Hash(level int, n uint64) (Hash, error) {
	s := Span{n << level, (n + 1) << level}
	if h, ok := t.Node(s); ok {
		return h, nil
	}
	return Hash{}, fmt.Errorf("no source holds the true hash of %s", s)
}
