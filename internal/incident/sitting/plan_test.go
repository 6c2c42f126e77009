package sitting

import (
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/store/basestore/basetest"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// Trustees sit in any order on a log that never rests, and two hostile ones sign what they like.
func TestAQuorumThatSitsInTurnAlwaysVouchesForANewBase(t *testing.T) {
	chain := tt.Found(t, tt.Escrowing(1, 1))
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 1))
		var known []*trust.Vouch
		var head uint64
		lastSat := map[int]uint64{}
		newestVouched := func() (size uint64) {
			for _, b := range Known(chain, known) {
				if b.Vouched {
					size = b.Size
				}
			}
			return size
		}
		for range 8 {
			head += 1 + random.Uint64N(bases.Stride)
			for hostile := range 4 {
				known = append(known, basetest.Vouch(chain, trust.BaseID{Size: 1 + random.Uint64N(2*head), Digest: trust.Hash{1}}, 3+hostile%2))
			}
			trustee, start := random.IntN(3), newestVouched()
			sizes := slices.DeleteFunc(sizesToCompute(chain, known, head), func(size uint64) bool { return size <= start })
			if most := 5 + 1 + int(head/bases.Stride-start/bases.Stride); len(sizes) > most || sizes[len(sizes)-1] != head {
				t.Fatalf("seed %d: from %d to %d it computes %v", seed, start, head, sizes)
			}
			for _, size := range sizes {
				known = append(known, basetest.Vouch(chain, trust.BaseID{Size: size}, trustee))
			}
			if lastSat[trustee] = head; len(lastSat) == 3 && newestVouched() < min(lastSat[0], lastSat[1], lastSat[2]) {
				t.Fatalf("seed %d: they last sat at %v, and the newest vouched base is at %d", seed, lastSat, newestVouched())
			}
		}
		all := Known(chain, known)
		for size := uint64(bases.Stride); size < newestVouched(); size += bases.Stride {
			if !slices.ContainsFunc(all, func(b trust.KnownBase) bool { return b.Vouched && b.Size == size }) {
				t.Errorf("seed %d: %d is not vouched", seed, size)
			}
		}
	}
}

func TestAFirstSittingOnALongLogHoldsOnlyTheNewestBases(t *testing.T) {
	const head, daily = 600_000_000, 273_800
	sizes := sizesToCompute(tt.Found(t, tt.Escrowing(1, 1)), nil, head)
	for _, oldUpTo := range []uint64{0, head - 200*daily} { // The witnesses may be unable to date any.
		held := sizesToHold(sizes, oldUpTo)
		if len(sizes) != 72 || len(held) != mostHeld || !slices.Equal(held[mostHeld-9:], sizes[72-9:]) {
			t.Errorf("of %d bases it holds %v", len(sizes), held)
		}
	}
}

func TestNoBaseIsComputedAmongEntriesThatWereGivenUp(t *testing.T) {
	chain := tt.Found(t, tt.Escrowing(4, 3))
	const head = 3 * bases.Stride
	r := tt.Recovery(chain.Current(), checkpoint.Tree{Size: head})
	r.Lost = []trust.Hole{{First: bases.Stride - 2048, End: bases.Stride}, {First: bases.Stride, End: bases.Stride + 2048}}
	chain = tt.Extend(t, chain, r)
	known := []*trust.Vouch{
		basetest.Vouch(chain, trust.BaseID{Size: bases.Stride + 5}, 3), basetest.Vouch(chain, trust.BaseID{Size: bases.Stride + 2048}, 4),
	}
	if got, want := sizesToCompute(chain, known, head+9), []uint64{bases.Stride + 2048, 2 * bases.Stride, head, head + 9}; !slices.Equal(got, want) {
		t.Errorf("it computes %v, want %v", got, want)
	}
}
