package stitch

import "slices"

// A Departure says where the history that a source claims leaves a Tree.
type Departure struct {
	// Agreed is the number of leading entries on which both have the same hashes.
	Agreed uint64
	// Exact is false if the search had to stop early, so more may agree.
	Exact bool
	// Probes counts the hashes compared.
	Probes int
	// Damaged lists the chunks that were passed because either their entries or their
	// stored hashes agree, though the others do not.
	Damaged []Span
}

// maxDamaged stops a search that would otherwise read a whole source.
const maxDamaged = 16

// Departure bisects one source against the tree. It goes by the source's stored
// hashes and reads only the chunk where they part, so it finds where the source
// was rewritten. Damage under a true stored hash is no departure, in that chunk too.
func (t *Tree) Departure(source int) Departure {
	d := &Departure{Agreed: min(t.size, t.pool.sources[source].Size()), Exact: true}
	if d.Agreed > 0 {
		t.firstDifference(d, source, Span{0, d.Agreed}, true)
	}
	if d.Agreed < min(t.size, t.pool.sources[source].Size()) && gaveUp(t.pool.sources[source]) {
		d.Exact = false // what differs may only be what was not read
	}
	return *d
}

// firstDifference reports whether the search ends within s. Without probe, s is
// assumed to differ, as it must if its parent does and its left sibling does not.
func (t *Tree) firstDifference(d *Departure, source int, s Span, probe bool) bool {
	// Damage can make a parent differ, so the lowest stored hashes are always asked.
	if probe || s.Len() == 1 || s.Len() == 1<<tileLevel {
		d.Probes++
		truth, known := t.Node(s)
		if known && t.pool.claim(source, s) == truth {
			return false
		}
		if known && stored(t.pool.sources[source], s) == truth {
			d.noteDamage(t.ChunkSpan(s.First / ChunkSize))
			return false
		}
		if !known && !t.holdsStartOf(s) || s.Len() == 1 {
			d.Agreed, d.Exact = s.First, known
			return true
		}
	}
	left, right := s.children()
	if t.firstDifference(d, source, left, true) || t.firstDifference(d, source, right, false) {
		return true
	}
	if s.Len() == ChunkSize {
		d.noteDamage(s)
		if len(d.Damaged) >= maxDamaged {
			d.Agreed, d.Exact = s.End, false
			return true
		}
	}
	return false
}

func (d *Departure) noteDamage(chunk Span) {
	if !slices.Contains(d.Damaged, chunk) {
		d.Damaged = append(d.Damaged, chunk)
	}
}

// holdsStartOf reports whether any hash at the start of s is proven.
func (t *Tree) holdsStartOf(s Span) bool {
	node, _ := t.descend(Span{s.First, s.First + 1})
	return s.Contains(node)
}

// claim returns one source's own hash of a tree node, zero if it has none.
// Whole chunks go by their stored hashes alone.
func (p *Pool) claim(source int, s Span) Hash {
	src := p.sources[source]
	switch {
	case s.End > src.Size():
		return Hash{}
	case s.Len() < ChunkSize:
		if h := p.copyOf(source, s.First/ChunkSize).hash(s); h != (Hash{}) {
			return h
		}
		return stored(src, s)
	}
	if h := stored(src, s); h != (Hash{}) || s.Len() == ChunkSize {
		return h
	}
	left, right := s.children()
	h := p.claim(source, left)
	if h == (Hash{}) {
		return h
	}
	return parent(h, p.claim(source, right))
}

// ClaimedRoot returns the root that one source, taken alone, has at a size.
func (p *Pool) ClaimedRoot(source int, size uint64) (Hash, bool) {
	if size == 0 {
		return emptyRoot, true
	}
	h := p.claim(source, Span{0, size})
	return h, h != Hash{}
}
