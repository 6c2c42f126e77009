package batch_test

import (
	"slices"
	"testing"

	"meridian.example/cadastre/internal/crypto/batch"
	"meridian.example/cadastre/internal/testenv"
)

func TestEveryBadSignatureIsFoundAndNoOther(t *testing.T) {
	testenv.Slow(t)
	v := batch.New() // one for all, so that leftovers from a batch would show
	for seed, s := range shapes {
		for _, n := range []int{0, 1, 7, 8, 33, 700, 6000} {
			for _, share := range []float64{s.bad, min(1, 30*s.bad)} {
				if share > 0.1 && n > 1000 {
					continue
				}
				s := s
				s.bad = share
				all, want := s.generate(uint64(seed), n)
				if got := verify(v, all); !slices.Equal(got, want) {
					t.Errorf("%s, %d signatures: bad are %v, want %v", s.name, n, got, want)
				}
			}
		}
	}
}

// The Verifier is new, so it grows several times while digests are owed.
func TestDigestsCanBeFilledInLater(t *testing.T) {
	all, _ := shapes[0].generate(3, 7000)
	all[300].digest[0]++
	v := batch.New()
	alone, places := v.CountChecksAlone(), make([]*[32]byte, len(all))
	var s signed // reused, so the Verifier must not read it later
	for i := range all {
		s = all[i]
		places[i] = v.Next(&s.key, &s.sig)
	}
	for i, place := range places {
		*place = all[i].digest
	}
	if got := v.Verify(); !slices.Equal(got, []int{300}) || *alone > 20 {
		t.Errorf("%d checks alone found %v, want a few to find 300", *alone, got)
	}
}
