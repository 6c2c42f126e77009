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

func TestRankedSumsAgreeWithSingleSums(t *testing.T) {
	terms := randomTerms(700, 1)
	var lists [][]Affine
	for i, n := range []int{3, 0, 1, 63, 64, 65, 128, 129, 600, 2, 17} {
		var list []Affine
		for _, term := range terms[5*i:][:n] {
			list = append(list, term.Point)
		}
		lists = append(lists, list)
	}
	eachPath(func(path string) {
		for i, got := range workspace.SumRanked(lists) {
			var plain, ranked []Term
			for position, p := range lists[i] {
				plain = append(plain, Weight{Low: 1}.Term(p))
				ranked = append(ranked, Weight{Low: uint64(position + 1)}.Term(p))
			}
			want := Ranked{workspace.Sum(plain, 1), workspace.Sum(ranked, 10)}
			if !got.Plain.onCurve() || !got.Ranked.onCurve() || !got.Plain.Equal(&want.Plain) || !got.Ranked.Equal(&want.Ranked) {
				t.Errorf("%s: wrong sums of %d points", path, len(lists[i]))
			}
		}
	})
}
