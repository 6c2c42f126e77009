package curve

// SumEach returns the Sum of each list of terms.
func (w *Workspace) SumEach(lists [][]Term, bits int) []Point {
	sums := make([]Point, len(lists))
	for i, terms := range lists {
		sums[i] = w.Sum(terms, bits)
	}
	return sums
}
