package logindex

import (
	"math/bits"
	"slices"
)

// A sorter makes unions. Sorting is most of the work of indexing, so it goes by radix.
type sorter struct{ spare []span }

// union sorts spans in place and joins those that touch.
func (r *sorter) union(spans []span) []span {
	r.spare = slices.Grow(r.spare[:0], len(spans))[:len(spans)]
	ends := distribute(r.spare, spans, func(s *span) byte { return s.keyspace })
	start := 0
	for _, end := range ends {
		sortByFirst(r.spare[start:end], spans[start:end])
		start = end
	}
	joined := spans[:0]
	for _, s := range r.spare {
		if n := len(joined) - 1; n >= 0 && joined[n].keyspace == s.keyspace && s.first <= joined[n].last+1 {
			joined[n].last = max(joined[n].last, s.last)
		} else {
			joined = append(joined, s)
		}
	}
	return joined
}

// distribute copies spans in the order of their digits, and returns where each digit's end.
func distribute(to, from []span, digit func(*span) byte) (ends [256]int) {
	for i := range from {
		ends[digit(&from[i])]++
	}
	total := 0
	for d, count := range &ends {
		ends[d], total = total, total+count
	}
	for i := range from {
		d := digit(&from[i])
		to[ends[d]] = from[i]
		ends[d]++
	}
	return ends
}

// sortByFirst splits spans by the highest eight bits in which they differ, and then each part.
func sortByFirst(spans, spare []span) {
	const few = 24
	if len(spans) <= few {
		for i := 1; i < len(spans); i++ {
			s, at := spans[i], i
			for ; at > 0 && spans[at-1].first > s.first; at-- {
				spans[at] = spans[at-1]
			}
			spans[at] = s
		}
		return
	}
	var differ uint64
	for i := range spans {
		differ |= spans[i].first ^ spans[0].first
	}
	if differ == 0 {
		return
	}
	shift := max(bits.Len64(differ)-8, 0) & 63
	ends := distribute(spare, spans, func(s *span) byte { return byte(s.first >> shift) })
	copy(spans, spare)
	start := 0
	for _, end := range &ends {
		if end-start > 1 {
			sortByFirst(spans[start:end], spare[start:end])
		}
		start = end
	}
}
