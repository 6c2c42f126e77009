package curve

import "testing"

func TestSumsSideBySideAgreeWithSingleSums(t *testing.T) {
	for _, bits := range []int{1, 7, 14, 127, 253, 255} {
		terms := randomTerms(400, bits)
		var lists [][]Term
		for i, n := range []int{3, 0, 1, 30, 2, 2, mostForEach, 17, 1, 5, mostForEach - 1, 4} {
			lists = append(lists, terms[20*i:][:n])
		}
		eachPath(func(path string) {
			for i, got := range workspace.SumEach(lists, bits) {
				if want := workspace.Sum(lists[i], bits); !got.onCurve() || !got.Equal(&want) {
					t.Errorf("%s: wrong sum of %d terms of %d bits", path, len(lists[i]), bits)
				}
			}
		})
	}
}
