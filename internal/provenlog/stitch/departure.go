package stitch

import "slices"

// A Departure says where the history that a source claims leaves a Tree.
type Departure struct {
	// Agreed is the number of leading entries on which both have the same hashes.
	Agreed uint64
	// Exact is false if the search had to stop early, or if damage may be all that
	// differs at Agreed. More may then agree.
	Exact bool
	// Rewritten says that the histories part before either ends: at Agreed if that is
	// Exact, and otherwise later, in or just after damage.
	Rewritten bool
	// Differs is for a search that is not Exact. It says that some hash of the source was read, and
	// is not the true one. Without it, the search may have met nothing but failed reads.
	Differs bool
	// Probes counts the hashes compared.
	Probes int
	// Damaged lists the chunks that were passed because either their entries or their
	// stored hashes agree, though the others do not.
	Damaged []Span
}

// A bisection is the search for one source's Departure.
type bisection struct {
	Departure
	tree   *Tree
	source int
	// cleared is the entry before which the source's hashes are known to be of the true history.
	cleared uint64
	// passed is the last run of entries that the source itself knows to be damaged.
	passed Span
}

// maxDamaged stops a search that would otherwise read a whole source.
const maxDamaged = 16

// Departure bisects one source against the tree. It goes by the source's stored
// hashes and reads only the chunk where they part, so it finds where the source
// was rewritten. Damage before the rewrite is no departure, even in the same tile.
func (t *Tree) Departure(source int) Departure {
	shared := min(t.size, t.pool.sources[source].Size())
	b := &bisection{Departure: Departure{Agreed: shared, Exact: true}, tree: t, source: source}
	if t.agreesUnread(source, shared) {
		b.Probes = 1
	} else if shared > 0 {
		t.pool.fetchEdge(source, shared)
		b.firstDifference(Span{0, shared}, true)
	}
	if b.Agreed < shared && gaveUp(t.pool.sources[source]) {
		b.Exact, b.Rewritten = false, false // what differs may only be what was not read
	}
	b.Differs = b.Differs && !b.Exact
	return b.Departure
}

// PatientDeparture is Departure, but bisects again patiently if that may have cut it short. It does so
// only once: the tree is already proven, so nothing is worth the ever longer waits that a trickling copy would get.
func (t *Tree) PatientDeparture(source int) Departure {
	d := t.Departure(source)
	if !d.Exact || gaveUp(t.pool.sources[source]) {
		t.NewReader().patiently(func(patient *Reader) { d = patient.tree.Departure(source) })
	}
	return d
}

// agreesUnread makes the first probe without fetching the entries of a last, partial
// chunk, if the source can hash them where they are. Most sources need no other probe.
func (t *Tree) agreesUnread(source int, size uint64) bool {
	far, ok := t.pool.sources[source].(farHasher)
	last := Span{size - size%ChunkSize, size}
	if !ok || last.Len() == 0 {
		return false
	}
	claimed, ok := far.HashThere(last.First/ChunkSize, int(last.Len()))
	if !ok {
		return false
	}
	if truth, known := t.Node(last); !known || truth != claimed {
		return false
	}
	before, ok := t.pool.ClaimedRoot(source, last.First)
	return ok && t.Contains(last.First, before)
}

// firstDifference reports whether the search ends within s. Without probe, s is
// assumed to differ, as it must if its parent does and its left sibling does not.
func (b *bisection) firstDifference(s Span, probe bool) bool {
	if s.End <= b.cleared {
		return false
	}
	t := b.tree
	// Damage can make a parent differ, so the lowest stored hashes are always asked.
	if probe || s.Len() == 1 || s.Len() == 1<<tileLevel {
		b.Probes++
		truth, known := t.Node(s)
		var claimed Hash
		if known {
			claimed = t.pool.claim(b.source, s)
		}
		if known && claimed == truth {
			return false
		}
		if known && stored(t.pool.sources[b.source], s) == truth {
			b.noteDamage(t.ChunkSpan(s.First / ChunkSize))
			return false
		}
		b.Differs = b.Differs || claimed != Hash{}
		if known && s.Len() == 1 {
			return b.endsAt(s.First)
		}
		if !known && !t.holdsStartOf(s) || s.Len() == 1 {
			b.Agreed, b.Exact = s.First, false
			return true
		}
	}
	left, right := s.children()
	if b.firstDifference(left, true) || b.firstDifference(right, false) {
		return true
	}
	if s.Len() == ChunkSize {
		b.noteDamage(s)
		if len(b.Damaged) >= maxDamaged {
			b.Agreed, b.Exact = s.End, false
			return true
		}
	}
	return false
}

// endsAt reports whether the search ends at an entry that is not the true one.
func (b *bisection) endsAt(index uint64) bool {
	if b.passed.End != index {
		b.passed = Span{index, index}
	}
	if src, ok := b.tree.pool.sources[b.source].(checksummed); ok && src.KnowsDamaged(index) {
		b.noteDamage(b.tree.ChunkSpan(index / ChunkSize))
		b.passed.End++
		return false
	}
	departs := b.departsAt(index)
	if departs && b.passed.Len() > 0 { // the rewrite may begin under the damage
		b.Agreed, b.Exact = b.passed.First, false
	}
	return departs
}

// departsAt is endsAt for an entry of which no checksum tells.
//
// No stored hash is finer than a tile's, but that one still tells damage from a rewrite.
// It was made before the damage, so it fits the tile again once the damaged entries are
// replaced with the true ones.
func (b *bisection) departsAt(index uint64) bool {
	t, tile := b.tree, tileOf(index)
	src, own := t.pool.sources[b.source], t.pool.copyOf(b.source, index/ChunkSize)
	written := stored(src, tile)
	pastDamage := b.cleared > tile.First
	if written == (Hash{}) || pastDamage || own.hash(tile) == written {
		b.Agreed, b.Rewritten = index, true
		return true
	}
	chunk := t.ChunkSpan(index / ChunkSize)
	b.noteDamage(chunk)
	// The tile's own hash may be what is damaged. That of the chunk then vouches for the entries.
	whole, hasWhole := src.Hash(ChunkLevel, index/ChunkSize)
	if hasWhole && climb(src, tile, own.hash(tile)) == whole {
		b.Agreed, b.Rewritten = index, true
		return true
	}
	for end := index + 1; end <= min(tile.End, t.size); end++ {
		if b.mended(own, tile, end) == written {
			b.cleared = end
			return false
		}
	}
	// Some of the rewritten entries are damaged too, and no copy has those as they were.
	b.Agreed, b.Exact, b.Rewritten = index, false, true
	return true
}

// mended returns the hash that a node of a copy would have with the true entries before end.
func (b *bisection) mended(own *chunkCopy, s Span, end uint64) Hash {
	if s.First >= end {
		return own.hash(s)
	}
	if s.End <= end {
		truth, _ := b.tree.Node(s) // zero, and so no match, if it is unknown
		return truth
	}
	left, right := s.children()
	return parent(b.mended(own, left, end), b.mended(own, right, end))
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
	case s.Len() < ChunkSize && placeOf(src) == Distant && !p.hasHoleIn(s.First/ChunkSize):
		return p.distantClaim(source, s)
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
