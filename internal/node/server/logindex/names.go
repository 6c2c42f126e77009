package logindex

// names finds the entries of a chunk that name something in a span. It is an interval tree in an array:
// the spans are sorted, the middle one of any part is that part's root, and reach has the highest key under each.
type names struct {
	spans, spare []span
	reach        []uint64
	// ends has where each keyspace's spans end.
	ends [256]int
}

func (n *names) reset() { n.spans = n.spans[:0] }

func (n *names) add(s span, place uint16) {
	s.place = place
	n.spans = append(n.spans, s)
}

// arrange must follow the last add.
func (n *names) arrange() {
	n.spare, n.reach = resized(n.spare, len(n.spans)), resized(n.reach, len(n.spans))
	n.ends = distribute(n.spare, n.spans, func(s *span) byte { return s.keyspace })
	n.spans, n.spare = n.spare, n.spans
	start := 0
	for _, end := range &n.ends {
		sortByFirst(n.spans[start:end], n.spare[start:end])
		n.findReach(start, end)
		start = end
	}
}

func resized[T any](s []T, length int) []T {
	if cap(s) < length {
		return make([]T, length, length+length/4)
	}
	return s[:length]
}

func (n *names) findReach(first, end int) uint64 {
	if first == end {
		return 0
	}
	mid := (first + end) / 2
	n.reach[mid] = max(n.spans[mid].last, n.findReach(first, mid), n.findReach(mid+1, end))
	return n.reach[mid]
}

// each calls visit with the place of every span that overlaps s.
func (n *names) each(s span, visit func(place uint16)) {
	first := 0
	if s.keyspace > 0 {
		first = n.ends[s.keyspace-1]
	}
	n.eachIn(first, n.ends[s.keyspace], &s, visit)
}

func (n *names) eachIn(first, end int, s *span, visit func(place uint16)) {
	for first < end {
		mid := (first + end) / 2
		if n.reach[mid] < s.first {
			return
		}
		if n.spans[mid].first > s.last {
			end = mid
			continue
		}
		if n.eachIn(first, mid, s, visit); n.spans[mid].last >= s.first {
			visit(n.spans[mid].place)
		}
		first = mid + 1
	}
}
