package trie

// A Reader reads a Tree, a Txn or a proof, for one goroutine. Keys and values
// that it returns must not be modified.
//
// On a proof, a part that was left out reads as absent, and Finish then fails.
type Reader struct {
	root    *node
	tracing bool
	trace   []visit // trace[0] is the root

	// For a proof.
	nodes, values int // how many it shows
	incomplete    bool
	arena         arena

	warmth byte // see node.warm
}

// A visit records what was read of one node.
type visit struct {
	n     *node
	child [2]int32 // positions in the trace; 0 if not entered
	value bool
}

// Trace points r at t and starts a new trace, for AppendProof. It reuses r's
// memory.
func (r *Reader) Trace(t Tree) {
	clear(r.trace)
	*r = Reader{root: t.root, tracing: true, trace: r.trace[:0], arena: r.arena}
	if t.root != nil {
		r.trace = append(r.trace, visit{n: t.root})
	}
}

// A Node is a place in the trie. The zero Node stands for no node.
type Node struct {
	n  *node
	at int32
}

// Exists reports whether n is a node.
func (n Node) Exists() bool { return n.n != nil }

// Key returns the prefix shared by all the keys at and below n.
func (n Node) Key() Key { return n.n.key() }

// Child returns the top node of the keys that go on from n's key with bit.
func (r *Reader) Child(n Node, bit int) Node {
	c := n.n.child(bit).open()
	if c == nil || !r.tracing {
		return Node{n: c}
	}
	if c == pruned {
		r.incomplete = true
		return Node{}
	}
	at := r.trace[n.at].child[bit]
	if at == 0 {
		r.warmth ^= n.n.warm() ^ c.warmPack()
		at = int32(len(r.trace))
		r.trace[n.at].child[bit] = at
		r.trace = append(r.trace, visit{n: c})
	}
	return Node{c, at}
}

// Value returns the value at n, if it has one.
func (r *Reader) Value(n Node) ([]byte, bool) {
	if n.n.flags&valued == 0 {
		return nil, false
	}
	if n.n.flags&hidden != 0 {
		r.incomplete = true
		return nil, false
	}
	if r.tracing {
		r.trace[n.at].value = true
	}
	return n.n.value(), true
}

// Subtree returns the top node of the keys that start with prefix.
func (r *Reader) Subtree(prefix Key) Node {
	n, known := Node{n: r.root}, 0
	for n.Exists() {
		bits := int(n.n.bits)
		if bits > known && common(prefix, n.Key(), known) < min(bits, prefix.Bits) {
			break
		}
		if bits >= prefix.Bits {
			return n
		}
		n, known = r.Child(n, prefix.bit(bits)), bits+1
	}
	return Node{}
}

// Get returns k's value.
func (r *Reader) Get(k Key) ([]byte, bool) {
	if n := r.Subtree(k); n.Exists() && int(n.n.bits) == k.Bits {
		return r.Value(n)
	}
	return nil, false
}

// Path visits the keys that are prefixes of k, k included, shortest first,
// until yield returns false.
func (r *Reader) Path(k Key, yield func(Key, []byte) bool) {
	n, known := Node{n: r.root}, 0
	for n.Exists() {
		bits := int(n.n.bits)
		if bits > k.Bits || bits > known && common(k, n.Key(), known) < bits {
			return
		}
		if v, ok := r.Value(n); ok && !yield(n.Key(), v) || bits == k.Bits {
			return
		}
		n, known = r.Child(n, k.bit(bits)), bits+1
	}
}

// Scan visits, in order, the keys that start with prefix and do not come before
// from, until yield returns false. The zero Key comes before all others.
func (r *Reader) Scan(prefix, from Key, yield func(Key, []byte) bool) {
	r.scan(r.Subtree(prefix), from, yield)
}

func (r *Reader) scan(n Node, from Key, yield func(Key, []byte) bool) bool {
	if !n.Exists() {
		return true
	}
	k := n.Key()
	switch {
	case k.Compare(from) >= 0:
		if v, ok := r.Value(n); ok && !yield(k, v) {
			return false
		}
		from = Key{}
	case !from.HasPrefix(k):
		return true
	case from.bit(k.Bits) == 1:
		return r.scan(r.Child(n, 1), from, yield)
	}
	return r.scan(r.Child(n, 0), from, yield) && r.scan(r.Child(n, 1), from, yield)
}
