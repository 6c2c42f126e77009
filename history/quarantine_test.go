package history_test

import (
	"encoding/json"
	"testing"

	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

func someVerdicts(n int) (list verdict.List) {
	for i := range n {
		list = append(list, verdict.Verdict{Index: uint64(3*i + 2), Class: verdict.Unauthorized, Fault: rules.Malformed})
	}
	return list
}

// Every proof is offered for every index, under every size and place.
func TestNoProofHidesOrInventsAVerdict(t *testing.T) {
	testenv.Slow(t)
	for size := range 8 {
		list := someVerdicts(size)
		q, root, end := history.NewQuarantine(list), list.Root(), uint64(3*size+3)
		for index := range end {
			var honest history.Neighbours
			b, _ := json.Marshal(q.Around(index))
			_ = json.Unmarshal(b, &honest)
			if v, err := honest.Find(root, index); err != nil || (v == nil) != (list.Find(index) == nil) {
				t.Fatalf("%d verdicts, entry %d: %v, %v", size, index, v, err)
			}
			for other := range end {
				for claim := range int64(3 * 12 * 12) {
					n := q.Around(other)
					n.Size, n.From = claim%12, claim/12%12
					if drop := claim / 144; drop > 0 && len(n.Verdicts) == 2 {
						n.Verdicts, n.Proofs = n.Verdicts[drop-1:drop], n.Proofs[drop-1:drop]
					}
					if v, err := n.Find(root, index); err == nil && (v == nil) != (list.Find(index) == nil) {
						t.Fatalf("%d verdicts: %+v misleads about entry %d", size, n, index)
					}
				}
			}
		}
	}
}

func FuzzSubjectSurvivesItsText(f *testing.F) {
	for _, text := range []string{"10.1/16", "as1.10", "[2001:db8::1]", history.Subject{}.String(), "inside:10.0.0.0/8"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if s, err := history.ParseSubject(text); err == nil {
			if again, err := history.ParseSubject(s.String()); err != nil || again != s || s.Range != (number.Range{}) && !s.Range.Valid() {
				t.Errorf("%q gives %v, then %v, %v", text, s, again, err)
			}
		}
	})
}
