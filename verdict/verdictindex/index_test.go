package verdictindex

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
)

func someRange(random *rand.Rand) number.Range {
	first := random.Uint64N(1 << 16)
	return number.Range{
		Family: number.Families[random.IntN(3)],
		First:  number.From64(first), Last: number.From64(first + random.Uint64N(1<<random.IntN(15))),
	}
}

// someTransfers are the changes at the entries 0 to n-1.
func someTransfers(random *rand.Rand, n int) (all []*entry.Transfer) {
	for range n {
		all = append(all, &entry.Transfer{From: entry.HolderID{byte(random.IntN(20))}, To: entry.HolderID{byte(random.IntN(20))}, Range: someRange(random)})
	}
	return all
}

func build(t testing.TB, transfers []*entry.Transfer, runRows int) *Index {
	b := NewBuilder(t.TempDir())
	b.runRows = runRows
	for i, op := range transfers {
		b.Add(uint64(i), &entry.Change{Op: op})
	}
	x, err := b.Finish()
	if err != nil {
		t.Fatal(err)
	}
	return x
}

func TestAProofGivesWhatAPlainSearchFinds(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, n := range []int{0, 1, 5, 6, 43, 100, 700} {
		transfers := someTransfers(random, n)
		x := build(t, transfers, 37)
		if x.Root() != build(t, transfers, runRows).Root() {
			t.Fatalf("the root of %d changes depends on how they were sorted", n)
		}
		for range 200 {
			holder, ranges := entry.HolderID{byte(random.IntN(22))}, []number.Range{someRange(random), someRange(random)}
			from, limit := uint64(random.IntN(n+1)*random.IntN(2)), random.IntN(100)
			var named, touching []uint64
			for i := from; i < uint64(n); i++ {
				if transfers[i].From == holder || transfers[i].To == holder {
					named = append(named, i)
				}
				if slices.ContainsFunc(ranges, transfers[i].Range.Overlaps) {
					touching = append(touching, i)
				}
			}
			slices.SortStableFunc(touching, func(i, j uint64) int {
				a, b := transfers[i].Range, transfers[j].Range
				return cmp.Or(cmp.Compare(a.Family, b.Family), a.First.Compare(b.First), a.Last.Compare(b.Last))
			})
			check := func(q Query, want []uint64) {
				got, more, err := Verify(x.Root(), q, x.Prove(q))
				if err != nil || !slices.Equal(got, want[:min(limit, len(want))]) || more != (len(want) > limit) {
					t.Fatalf("of %d changes: got %v, %t, %v; want the first %d of %v", n, got, more, err, limit, want)
				}
			}
			check(ByHolder(holder, from, limit), named)
			check(ByNumbers(ranges, from, limit), touching)
		}
	}
}

func TestNoProofHidesOrInventsAMatch(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	x := build(t, someTransfers(random, 300), runRows)
	q := ByHolder(entry.HolderID{7}, 0, 1000)
	honest := x.Prove(q)
	want, _, _ := Verify(x.Root(), q, honest)
	proofs := [][]byte{nil, honest[:len(honest)-1], append(slices.Clone(honest), 0)}
	for i := range 20 {
		proofs = append(proofs, x.Prove(ByHolder(entry.HolderID{byte(i)}, 0, 1000)), x.Prove(ByHolder(entry.HolderID{7}, uint64(15*i), i)))
	}
	for i := range honest {
		altered := slices.Clone(honest)
		altered[i] ^= 1
		proofs = append(proofs, altered)
	}
	for _, proof := range proofs {
		if got, more, err := Verify(x.Root(), q, proof); err == nil && (more || !slices.Equal(got, want)) {
			t.Fatalf("a proof gave %v, and the truth is %v", got, want)
		}
	}
}

func TestAProofStaysShortUnderAFloodAndWideChanges(t *testing.T) {
	flood := make([]*entry.Transfer, 50_000)
	for i := range flood {
		flood[i] = &entry.Transfer{From: entry.HolderID{1, byte(i)}, To: entry.HolderID{3}, Range: number.Single(number.IPv4, number.From64(uint64(2*i)))}
		if i%2 == 0 {
			flood[i].Range = number.IPv6.All()
		}
	}
	x := build(t, flood, runRows)
	for name, q := range map[string]Query{
		"a holder that is not named":   ByHolder(entry.HolderID{2}, 0, 100),
		"a number between the flood's": ByNumbers([]number.Range{number.Single(number.IPv4, number.From64(50_001))}, 0, 100),
		"a number under wide changes":  ByNumbers([]number.Range{number.Single(number.IPv6, number.From64(1))}, 0, 20),
		"a flood that is old news":     ByNumbers([]number.Range{number.IPv6.All()}, 50_000, 100),
	} {
		if size := len(x.Prove(q)); size > 4000 {
			t.Errorf("the proof for %s has %d bytes", name, size)
		}
	}
}

func FuzzVerifyAcceptsOnlyTheTruth(f *testing.F) {
	x := build(f, someTransfers(rand.New(rand.NewPCG(3, 3)), 60), runRows)
	q := ByHolder(entry.HolderID{7}, 0, 100)
	want, _, _ := Verify(x.Root(), q, x.Prove(q))
	f.Add(x.Prove(q))
	f.Fuzz(func(t *testing.T, proof []byte) {
		if got, _, err := Verify(x.Root(), q, proof); err == nil && !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	})
}

func BenchmarkBuildOfAMillionTransfers(b *testing.B) {
	transfers := someTransfers(rand.New(rand.NewPCG(4, 4)), 1_000_000)
	for b.Loop() {
		build(b, transfers, runRows).Discard()
	}
}
