package trie

import "slices"

// A Skimmer reads the pairs of a tree, for one goroutine. Unlike a Reader it makes no packs of
// stored nodes, and so hashes nothing. A key or a value that it gives lasts until it reads on.
type Skimmer struct {
	root *node
	// pairs are those of the stored node that it read last.
	last  *node
	pairs []byte
}

// Skimmer returns a skimmer of t.
func (t Tree) Skimmer() *Skimmer { return &Skimmer{root: t.root} }

// Another returns a skimmer of the same tree, for another goroutine.
func (s *Skimmer) Another() *Skimmer { return &Skimmer{root: s.root} }

// An Interval is the keys after After, up to and including UpTo. Either may be nil, for no bound.
type Interval struct{ After, UpTo *Key }

func (s *Skimmer) read(n *node) (_ []byte, err error) {
	if n != s.last {
		s.last = nil
		if s.pairs, err = n.asStored().appendPairs(s.pairs[:0]); err != nil {
			return nil, err
		}
		s.last = n
	}
	return s.pairs, nil
}

// Get returns k's value, or nil.
func (s *Skimmer) Get(k Key) ([]byte, error) {
	n := s.root
	for n != nil && n.flags&stored == 0 && int(n.bits) < k.Bits {
		n = n.child(k.bit(int(n.bits)))
	}
	if n == nil || n.flags&(stored|valued) == 0 || !k.HasPrefix(n.key()) {
		return nil, nil
	}
	if n.flags&stored == 0 {
		return n.value(), nil
	}
	pairs, err := s.read(n)
	for p, rest, ok := cutPair(pairs); ok; p, rest, ok = cutPair(rest) {
		if p.key.Bits == k.Bits && common(p.key, k, int(n.bits)) == k.Bits {
			return p.value, nil
		}
	}
	return nil, err
}

// Path visits the pairs whose keys are prefixes of k, k included, shortest first.
func (s *Skimmer) Path(k Key, visit func(Key, []byte)) error {
	for n := s.root; n != nil && k.HasPrefix(n.key()); n = n.child(k.bit(int(n.bits))) {
		if n.flags&stored != 0 {
			return s.eachStored(n, k.HasPrefix, visit)
		}
		if n.flags&valued != 0 {
			visit(n.key(), n.value())
		}
		if int(n.bits) == k.Bits {
			break
		}
	}
	return nil
}

func (s *Skimmer) eachStored(n *node, wanted func(Key) bool, visit func(Key, []byte)) error {
	pairs, err := s.read(n)
	for p, rest, ok := cutPair(pairs); ok; p, rest, ok = cutPair(rest) {
		if wanted(p.key) {
			visit(p.key, p.value)
		}
	}
	return err
}

// Each visits the pairs in an interval, in order.
func (s *Skimmer) Each(in Interval, visit func(Key, []byte)) error {
	return s.each(s.root, in, visit)
}

func (s *Skimmer) each(n *node, in Interval, visit func(Key, []byte)) error {
	if n == nil || !in.narrowTo(n.key()) {
		return nil
	}
	if n.flags&stored != 0 {
		return s.eachStored(n, in.contains, visit)
	}
	if n.flags&valued != 0 && in.contains(n.key()) {
		visit(n.key(), n.value())
	}
	if err := s.each(n.child(0), in, visit); err != nil {
		return err
	}
	return s.each(n.child(1), in, visit)
}

func (in Interval) contains(k Key) bool {
	return (in.After == nil || in.After.Compare(k) < 0) && (in.UpTo == nil || k.Compare(*in.UpTo) <= 0)
}

// narrowTo drops the bounds that every key under prefix is within. It reports false if none is.
func (in *Interval) narrowTo(prefix Key) bool {
	if in.After != nil && !in.After.HasPrefix(prefix) {
		if prefix.Compare(*in.After) < 0 {
			return false
		}
		in.After = nil
	}
	if in.UpTo != nil && !in.UpTo.HasPrefix(prefix) {
		if prefix.Compare(*in.UpTo) > 0 {
			return false
		}
		in.UpTo = nil
	}
	return true
}

// Sample returns the keys of a subtree for about every so many bytes of t's pairs. It reads no stored node.
func (t Tree) Sample(every int) (keys []Key) {
	size := 0
	cut(slices.Values([]Tree{t}), func(pieces []piece) {
		for _, p := range pieces {
			if size += p.size(); size >= every {
				keys, size = append(keys, p.n.key()), 0
			}
		}
	})
	return keys
}

// size is about that of the piece's encoded pairs.
func (p piece) size() int {
	switch {
	case p.topOnly:
		return len(p.n.data())
	case p.n.flags&stored != 0:
		return int(p.n.asStored().size)
	}
	return int(p.n.weight) / (runWeight / blockSize)
}
