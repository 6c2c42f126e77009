package stitch

import (
	"slices"
	"sync"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A Chunk is one chunk of a Tree.
type Chunk struct {
	Span
	// Entries are all proven, except that those in Holes are nil. So are those for which Unheld stands.
	Entries [][]byte
	// Unheld is nil unless the chunk is huge. It is shared.
	Unheld *segment.Unheld
	// Holes are proven subtrees whose entries are in no source. One may be larger than the chunk.
	Holes merkle.Holes
	// Source held the whole chunk but for what was given up, or is -1 if it was pieced together.
	Source int
	// Failed lists the sources that were read, and seen not to hold it whole.
	Failed []int
}

// A MendFunc tries to return the whole chunk with this proven hash, valid until the
// next call. It must have checked the entries against that hash.
type MendFunc func(s Span, want Hash) (Chunk, bool)

// mendAfter is how many sources fail before a reader tries its MendFunc. Usually
// only one is damaged, and the next is the quickest way.
const mendAfter = 2

// A Reader reads proven chunks. Each goroutine needs its own.
type Reader struct {
	// BeforePatience, if set, is called before a chunk is read patiently.
	BeforePatience func()

	tree *Tree
	read []ReadFunc
	mend MendFunc
	// The entries that Entry read last.
	near        Span
	nearEntries [][]byte
	// inTurn is the chunk that EntryInTurn read last.
	inTurn Span
}

// NewReader returns a reader of the tree's entries.
func (t *Tree) NewReader() *Reader {
	return &Reader{tree: t, read: make([]ReadFunc, len(t.pool.sources))}
}

// Chunks is the number of chunks in the tree.
func (t *Tree) Chunks() uint64 { return (t.size + ChunkSize - 1) / ChunkSize }

// ChunkSpan returns the entries of the nth chunk.
func (t *Tree) ChunkSpan(n uint64) Span { return Span{n * ChunkSize, min((n+1)*ChunkSize, t.size)} }

// Chunk returns the nth chunk, valid until the next call. The bytes returned
// are the very bytes that were hashed, so a source may change at any moment.
func (r *Reader) Chunk(n uint64) Chunk {
	r.near = Span{}
	c := Chunk{Span: r.tree.ChunkSpan(n), Source: -1}
	if hole, ok := r.tree.pool.givenUpWhole(c.Span); ok {
		c.Entries, c.Holes = make([][]byte, c.Len()), merkle.Holes{hole}
		return c
	}
	node, want := r.tree.descend(c.Span)
	if node != c.Span {
		c.Entries = make([][]byte, c.Len())
		c.addHole(node, want)
		return c
	}
	if c.Len() < ChunkSize {
		return r.lastChunk(c.Span, want)
	}
	return r.shown(r.proven(c.Span, want))
}

func (r *Reader) shown(c Chunk) Chunk {
	if show := r.tree.pool.Proven; show != nil {
		show(r.tree, c)
	}
	return c
}

// mostKept is the size, in bytes, of the largest last chunk that a tree keeps, and of the largest read that is kept though it was cut short.
const mostKept = 32 << 20

// lastChunk reads the partial chunk at the end. A recovery asks for it several times, and
// a node gives it only in tiles, which take many round trips. So the tree keeps it.
func (r *Reader) lastChunk(s Span, want Hash) Chunk {
	// One reader fetches it while the others wait. That ends before it waits for its own turn, which may be after theirs.
	r.tree.readingLast <- struct{}{}
	letOthers, before := sync.OnceFunc(func() { <-r.tree.readingLast }), r.BeforePatience
	defer letOthers()
	defer func() { r.BeforePatience = before }()
	r.BeforePatience = func() {
		if letOthers(); before != nil {
			before()
		}
	}
	if kept := r.tree.last.Load(); kept != nil {
		return kept.with(slices.Clone(kept.Entries))
	}
	c := r.shown(r.proven(s, want))
	if c.Source >= 0 && c.Unheld == nil && bytesOf(c.Entries) <= mostKept {
		r.tree.last.Store(new(c.with(copyEntries(c.Entries))))
	}
	return c
}

// with returns a whole chunk that shares no list with c.
func (c *Chunk) with(entries [][]byte) Chunk {
	return Chunk{Span: c.Span, Entries: entries, Unheld: c.Unheld, Holes: slices.Clone(c.Holes), Source: c.Source, Failed: slices.Clone(c.Failed)}
}

// givenUpWhole returns the hole, if there is one, with which all of s was given up.
func (p *Pool) givenUpWhole(s Span) (merkle.Subtree, bool) {
	hole, ok := p.GivenUp.Covering(s.First)
	return hole, ok && hole.End() >= s.End
}

// proven reads a chunk whose hash is proven.
func (r *Reader) proven(s Span, want Hash) Chunk {
	if kept, ok := r.keptHuge(s, want); ok {
		return kept
	}
	c, tried, triedAfar := Chunk{Span: s, Source: -1}, 0, false
	// A source whose stored hash is wrong is unlikely to have the right entries.
	for _, likely := range []bool{true, false} {
		for _, i := range r.tree.pool.order {
			src := r.tree.pool.sources[i]
			if src.Size() < c.End || likely != mayHold(src, s, want) {
				continue
			}
			if likely && !triedAfar && placeOf(src) == Distant {
				triedAfar = true
				if whole, ok := r.fromAfar(s, want); ok {
					return whole.alsoFailed(c.Failed)
				}
			}
			entries, huge, outcome := r.wholeFrom(i, s, want)
			if outcome == True {
				holes := slices.Clone(r.tree.pool.GivenUp.Within(s.First, s.End))
				whole := Chunk{Span: s, Entries: entries, Holes: holes, Source: i, Failed: c.Failed}
				if huge != nil {
					whole.Entries = make([][]byte, s.Len())
					whole.take(huge, s)
				}
				return r.tree.pool.keepHuge(whole, want)
			}
			if placeOf(src) == Own { // It is not expected to hold everything.
				continue
			}
			if outcome == Different {
				c.Failed = append(c.Failed, i)
			}
			tried++
			if tried != mendAfter || triedAfar {
				continue
			}
			if mended, ok := r.mended(s, want); ok {
				return mended.alsoFailed(c.Failed)
			}
		}
	}
	if pieced, ok := r.piecedUnlessCut(c, want); ok {
		return pieced
	}
	r.patiently(func(patient *Reader) { c = patient.proven(s, want) })
	return c
}

// piecedUnlessCut is pieced, unless patience may give more. Reading every copy can be what shows that.
func (r *Reader) piecedUnlessCut(c Chunk, want Hash) (Chunk, bool) {
	pool := r.tree.pool
	if pool.patient() != nil {
		return c, false
	}
	set, release := pool.holdCopySet(c.First / ChunkSize)
	defer release()
	if pool.patient() != nil {
		return c, false
	}
	return pool.keepHuge(r.pieced(c, set, want), want), true
}

func (c *Chunk) alsoFailed(sources []int) Chunk {
	c.Failed = slices.Compact(slices.Sorted(slices.Values(append(c.Failed, sources...))))
	return *c
}

// pieced completes c, which no source holds whole.
func (r *Reader) pieced(c Chunk, set *copySet, want Hash) Chunk {
	s := c.Span
	c.Entries = make([][]byte, c.Len())
	c.fill(r.tree, append(slices.Clip(set.copies), r.tree.pool.rescued(s, want)), s, want)
	// A copy has the hash of what was given up without the entries, so fill passes over those holes.
	for _, hole := range r.tree.pool.GivenUp.Within(s.First, s.End) {
		if c.lacksAny(Span{hole.First(), min(hole.End(), s.End)}) {
			c.Holes = append(c.Holes, hole)
		}
	}
	c.Holes = merkle.Outermost(c.Holes)
	c.Holes.Clear(c.Entries, s.First)
	return c
}

func (c *Chunk) lacksAny(s Span) bool {
	for index := s.First; index < s.End; index++ {
		if _, unheld := c.Unheld.Leaf(index); !unheld && c.Entries[index-c.First] == nil {
			return true
		}
	}
	return false
}

func (r *Reader) mended(s Span, want Hash) (Chunk, bool) {
	newMender := r.tree.pool.NewMender
	if newMender == nil || s.Len() != ChunkSize {
		return Chunk{}, false
	}
	if r.mend == nil {
		r.mend = newMender(r.tree)
	}
	return r.mend(s, want)
}

// mayHold reports whether a source stores no other hash for a node.
func mayHold(src Source, s Span, want Hash) bool {
	h := stored(src, s)
	return h == want || h == Hash{}
}

// Claims reports whether a source seems, by its size and hashes, to have the nth chunk.
func (t *Tree) Claims(source int, n uint64) bool {
	src, s := t.pool.sources[source], t.ChunkSpan(n)
	want, _ := t.Node(s)
	return src.Size() >= s.End && mayHold(src, s, want)
}

// from reads part of a chunk from one source. It is true if it has this hash, but for
// what was given up, which is left out.
func (r *Reader) from(source int, s Span, want Hash) ([][]byte, Outcome) {
	if r.read[source] == nil {
		r.read[source] = r.tree.pool.sources[source].NewReader()
	}
	entries, unread := r.read[source](s.First, int(s.Len()))
	return r.compare(entries, unread, s, want)
}

func (r *Reader) compare(entries [][]byte, unread bool, s Span, want Hash) ([][]byte, Outcome) {
	givenUp := r.tree.pool.GivenUp
	if uint64(len(entries)) == s.Len() && lacksOnly(givenUp, entries, s.First) && merkle.RootOf(entries, s.First, givenUp) == want {
		givenUp.Clear(entries, s.First)
		return entries, True
	}
	if unread {
		return nil, Unread
	}
	return nil, Different
}

// lacksOnly reports whether all the nil ones among entries, which start at index first, lie in holes.
func lacksOnly(holes merkle.Holes, entries [][]byte, first uint64) bool {
	for i, e := range entries {
		if e != nil {
			continue
		}
		if _, ok := holes.Covering(first + uint64(i)); !ok {
			return false
		}
	}
	return true
}

// fill pieces together a node of the chunk whose hash is proven.
func (c *Chunk) fill(t *Tree, copies []*chunkCopy, s Span, want Hash) {
	for _, cc := range copies {
		if cc.hash(s) == want {
			c.take(cc, s)
			return
		}
	}
	var children [2]Hash
	if _, _, complete := s.complete(); !complete {
		children = t.children(s, want) // the edge was proven with the root
	} else if s.Len() > 1 && slices.ContainsFunc(copies, func(cc *chunkCopy) bool { return cc.holdsAny(s) }) {
		children, _ = t.pool.split(s, want, Exhaustive)
	}
	if children[0] == (Hash{}) {
		c.addHole(s, want)
		return
	}
	leftSpan, rightSpan := s.children()
	c.fill(t, copies, leftSpan, children[0])
	c.fill(t, copies, rightSpan, children[1])
}

func (c *Chunk) addHole(s Span, h Hash) {
	level, n, _ := s.complete()
	c.Holes = append(c.Holes, merkle.Subtree{Level: level, N: n, Hash: h})
}

// Check reads the nth chunk of one source, under the caps. It ends the life of the entries
// that the reader returned before.
func (r *Reader) Check(source int, n uint64) Outcome {
	r.near = Span{}
	s := r.tree.ChunkSpan(n)
	if _, ok := r.tree.pool.givenUpWhole(s); ok {
		return True
	}
	want, proven := r.tree.Node(s)
	if !proven {
		return Unread // there is nothing to compare it with
	}
	_, outcome := r.from(source, s, want)
	return outcome
}

// Scan is Check, but reads again patiently if that is cut short.
func (r *Reader) Scan(source int, n uint64) Outcome {
	outcome := r.Check(source, n)
	s := r.tree.ChunkSpan(n)
	if want, proven := r.tree.Node(s); proven && outcome == Unread {
		outcome = r.scanPatiently(source, s, want)
	}
	return outcome
}

// scanPatiently reads with ever higher caps, for as long as it is a cap that cuts the source short.
// One that trickles stays unread, unless no other claims those entries.
func (r *Reader) scanPatiently(source int, s Span, want Hash) Outcome {
	outcome := Unread
	r.patiently(func(patient *Reader) {
		_, _, outcome = patient.wholeFrom(source, s, want)
		sources := patient.tree.pool.sources
		otherClaims := func(other Source) bool {
			return placeOf(other) != scattered && other.Size() >= s.End && mayHold(other, s, want)
		}
		if outcome == Unread && gaveUp(sources[source]) &&
			(!trickles(sources[source]) || !slices.ContainsFunc(slices.Concat(sources[:source], sources[source+1:]), otherClaims)) {
			outcome = patient.scanPatiently(source, s, want)
		}
	})
	return outcome
}
