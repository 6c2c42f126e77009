package curve

// An eachSummer takes eight short sums at once, one in each lane.
type eachSummer interface {
	sumEach(lists *[lanes][]Term, bits int) [lanes]Point
}

// mostForEach is the length from which a sum is better off with all the lanes to itself.
const mostForEach = 96

// SumEach returns the Sum of each list of terms. A short sum is mostly doublings, which
// must come one after another, so it is much cheaper to take several side by side.
// Unlike Sum it does not check its results, so use it to search and not to accept.
func (w *Workspace) SumEach(lists [][]Term, bits int) []Point {
	sums := make([]Point, len(lists))
	order := longestFirst(lists)
	engine, abreast := w.prepared().(eachSummer)
	for len(order) > 0 {
		if first := order[0]; !abreast || len(order) < 3 || len(lists[first]) >= mostForEach {
			sums[first], order = w.Sum(lists[first], bits), order[1:]
			continue
		}
		var some [lanes][]Term
		n := min(lanes, len(order))
		for lane, i := range order[:n] {
			some[lane] = lists[i]
		}
		found := engine.sumEach(&some, bits+1) // the top window needs a clear sign bit
		for lane, i := range order[:n] {
			sums[i] = found[lane]
		}
		order = order[n:]
	}
	return sums
}
