package replay

import "meridian.example/cadastre/internal/store/archive/segment"

// A span is some entries of one segment, which one scanner takes.
type span struct{ first, end uint64 }

// A spanCutter shares out the entries from first up to end. To settle a span's signatures costs about as much as
// to scan half a chunk, so spans are as long as they can be while all stages stay busy. See journal/cold-recovery.md.
type spanCutter struct {
	scanLimits
	first, end uint64
	// given counts the spans that it has cut from the front.
	given int
}

// next cuts a span, which has one chunk at most if single is set.
func (c *spanCutter) next(single bool) (s span) {
	left := int((c.end - c.first) / ChunkSize)
	// A last chunk that is not full must be parsed, which takes so long that all would wait for it. The scanner
	// that takes it early may have to wait for its turn, so there must be another.
	if last := c.end / ChunkSize * ChunkSize; c.first < last && last < c.end && c.scanners > 1 && c.given >= c.scanners && left <= 2*c.scanners {
		s, c.end = span{last, c.end}, last
		return s
	}
	// The first spans grow, so that they end in their order and the later stages start early. The last
	// ones shrink, so that the scanners finish together and leave those stages little.
	chunks := max(1, min(c.longest, 1+c.given*c.longest/max(c.scanners, c.longest), 1+left*3/5/c.scanners))
	if single {
		chunks = 1
	}
	s = span{c.first, min(c.end, (c.first/ChunkSize+uint64(chunks))*ChunkSize, c.first&^(segment.Size-1)+segment.Size)}
	c.first = s.end
	c.given++
	return s
}
