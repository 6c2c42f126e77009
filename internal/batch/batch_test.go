package batch_test

import (
	"crypto/sha256"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/batch"
	"meridian.example/cadastre/internal/drill/fastsign"
)

func TestEveryBadSignatureIsFoundAndNoOther(t *testing.T) {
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

// The Verifier is new, so its memory moves several times while digests are owed.
func TestMessagesAreJudgedByTheirDigests(t *testing.T) {
	v, signer := batch.New(), fastsign.New([32]byte{3})
	alone, key := v.CountChecksAlone(), signer.FreshKey()
	data := make([]byte, 500)
	for i := range data {
		data[0] = byte(i) // the Verifier must not read data later
		s := signer.Sign(&key, sha256.Sum256(append([]byte("prefix"), data[:i]...)))
		if i == 300 {
			data[299]++
		}
		v.AddMessage(&key.Public, "prefix", data[:i], &s)
	}
	if got := v.Verify(); !slices.Equal(got, []int{300}) || *alone > 20 {
		t.Errorf("%d checks alone found %v, want a few to find 300", *alone, got)
	}
}
