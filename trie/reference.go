package trie

import (
	"bytes"
	"fmt"
	"io"
)

// Trees of nearly the same time differ in almost every stored node, and in few of its bytes. So a stored
// node can be kept as a delta from the pairs of an earlier one. See journal/shared-states.md.

// A Reference is the stored pairs of one tree, against which other trees keep only what differs.
// With the zero Reference they keep everything.
type Reference struct {
	// File was the Storage of that tree.
	File io.ReaderAt
	// Guide is that tree, or any that was stored against it. It shows where in File the pairs near a key are.
	Guide Tree
}

// Over returns a Storage in which a Builder puts only what File lacks.
func (r Reference) Over(storage Storage) Storage { return differences{storage, r} }

type differences struct {
	Storage
	Reference
}

func referenceOf(storage Storage) Reference {
	d, _ := storage.(differences)
	return d.Reference
}

// near returns the pairs in File that are most like those under k, or nil.
func (r Reference) near(k Key) *extent {
	n := r.Guide.root
	for n != nil && n.flags&stored == 0 {
		if int(n.bits) < k.Bits {
			n = n.child(k.bit(int(n.bits)))
		} else {
			n = n.child(0)
		}
	}
	if n == nil {
		return nil
	}
	return r.partOf(&n.asStored().place)
}

// partOf returns the extent of File that p is read from, or nil.
func (r Reference) partOf(p *place) *extent {
	switch {
	case p.kept.storage == r.File:
		return new(p.kept) // a pointer into p would keep its node alive
	case p.like != nil && p.like.storage == r.File:
		return p.like
	}
	return nil
}

// encode appends to b what must be kept of the pairs under k. Unless File has those very pairs, the
// place that it returns has an offset in b and no storage yet.
func (r Reference) encode(b []byte, k Key, pairs []byte) ([]byte, place) {
	p, start := place{size: uint32(len(pairs)), like: r.near(k)}, len(b)
	old := pairBuffers.Get().(*[]byte)
	defer pairBuffers.Put(old)
	var err error
	if p.like != nil {
		*old, err = p.like.appendBytes((*old)[:0])
	}
	switch {
	case p.like == nil || err != nil:
		b, p.like = append(b, pairs...), nil
	case bytes.Equal(*old, pairs):
		return b, place{kept: *p.like, size: p.size}
	default:
		b = appendDelta(b, *old, pairs)
	}
	p.kept = extentOf(b[start:], nil, int64(start))
	return b, p
}

// appendDecoded is appendPairs for a place that has only what differs.
func (p *place) appendDecoded(b []byte) ([]byte, error) {
	old, difference := pairBuffers.Get().(*[]byte), pairBuffers.Get().(*[]byte)
	defer pairBuffers.Put(old)
	defer pairBuffers.Put(difference)
	var err error
	if *old, err = p.like.appendBytes((*old)[:0]); err != nil {
		return b, err
	}
	if *difference, err = p.kept.appendBytes((*difference)[:0]); err != nil {
		return b, err
	}
	if whole, ok := appendUndelta(b, *old, *difference, int(p.size)); ok {
		return whole, nil
	}
	return b, fmt.Errorf("%w: the %d bytes at offset %d are malformed", ErrStorage, p.kept.size, p.kept.offset)
}

// Spared returns how many bytes of Guide's stored pairs need not be kept thanks to File, and how many there are.
func (r Reference) Spared() (spared, all int64) {
	for _, s := range appendStored(nil, r.Guide.root) {
		all, spared = all+int64(s.size), spared+int64(s.size)
		if s.kept.storage != r.File {
			spared -= int64(s.kept.size)
		}
	}
	return spared, all
}
