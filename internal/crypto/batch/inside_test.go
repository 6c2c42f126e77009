package batch

import (
	"bytes"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/crypto/batch/curve"
	"meridian.example/cadastre/internal/drill/fastsign"
	"meridian.example/cadastre/sig"
)

func littleEndian(b []byte) *big.Int {
	b = slices.Clone(b)
	slices.Reverse(b)
	return new(big.Int).SetBytes(b)
}

var bigOrder, _ = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)

func TestAccumulatorLosesNoCarry(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	var sum accumulator
	want := new(big.Int)
	for i := range 2000 {
		z := curve.Weight{Low: 1<<64 - 1, High: 1<<64 - 1, Top: 7}
		n := bytes.Repeat([]byte{0xff}, 32<<(i%2))
		if i%3 == 0 {
			z = curve.Weight{Low: random.Uint64(), High: random.Uint64(), Top: random.Uint64() % 8}
			_, _ = random.Read(n)
		}
		z.Negative = i%40 >= 10 && i%40 < 30 // so that the sum often crosses zero
		sum.addProduct(&z, n)
		size := z.Term(curve.Base).Scalar
		product := littleEndian(size[:])
		if z.Negative {
			product.Neg(product)
		}
		want.Add(want, product.Mul(product, littleEndian(n))).Mod(want, bigOrder)
		if got := sum.reduce(); got[31] >= 0x20 || new(big.Int).Mod(littleEndian(got[:]), bigOrder).Cmp(want) != 0 {
			t.Fatalf("wrong sum after %d products", i+1)
		}
	}
}

func TestReducingHoldsAtTheExtremesOfASum(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() (sum partialSum, value *big.Int) {
		value = new(big.Int)
		for i := len(sum) - 1; i >= 0; i-- {
			sum[i] = []uint64{0, 0, 1, 1 << 60, 1<<64 - 1, 1<<64 - 1, random.Uint64()}[random.IntN(7)]
			next := new(big.Int).SetUint64(sum[i])
			if i == len(sum)-1 {
				sum[i] = uint64(int64(sum[i]) >> 1)
				next.SetInt64(int64(sum[i]))
			}
			value.Lsh(value, 64).Add(value, next)
		}
		return sum, value
	}
	for range 20000 {
		low, want := draw()
		high, highValue := draw()
		want.Add(want, highValue.Lsh(highValue, 256)).Mod(want, bigOrder)
		got := (&accumulator{low, high}).reduce()
		if got[31] >= 0x20 || new(big.Int).Mod(littleEndian(got[:]), bigOrder).Cmp(want) != 0 {
			t.Fatalf("%x and %x reduce to %x, want %x", low, high, got, want)
		}
	}
}

// queue adds n signatures by 50 keys, of which every badEvery-th is bad.
func queue(v *Verifier, n, badEvery int) (bad []int) {
	signer := fastsign.New([32]byte{9})
	var keys [50]fastsign.Key
	for i := range keys {
		keys[i] = signer.FreshKey()
	}
	for i := range n {
		key, digest := &keys[i%len(keys)], [32]byte{byte(i)}
		s := signer.Sign(key, digest)
		if i%badEvery == badEvery-1 {
			digest[1]++
			bad = append(bad, i)
		}
		v.Add(&key.Public, &digest, &s)
	}
	return bad
}

// CountChecksAlone returns a running count of v's calls to sig.Verify.
func (v *Verifier) CountChecksAlone() *int {
	count := new(int)
	v.verify = func(key sig.PublicKey, digest [32]byte, s sig.Signature) bool {
		*count++
		return sig.Verify(key, digest, s)
	}
	return count
}

// Wrong arithmetic would still give right verdicts, by falling back on sig.Verify.
func TestGoodSignaturesAreSeldomCheckedAlone(t *testing.T) {
	for _, badEvery := range []int{1 << 30, 333} {
		v := New()
		v.probes = rand.NewChaCha8([32]byte{})
		alone := v.CountChecksAlone()
		want := queue(v, 10000, badEvery)
		if got := v.Verify(); !slices.Equal(got, want) || *alone > 2*len(want) {
			t.Errorf("%d checks alone found %v, want about %d to find %v", *alone, got, len(want), want)
		}
	}
}

// blind leaves every sign positive, and the ranks in order.
type blind struct{}

func (blind) Uint64() uint64 { return 0 }

func TestErrorsThatEverySearchOverlooksAreStillFound(t *testing.T) {
	const n = 100
	v, signer := New(), fastsign.New([32]byte{8})
	v.probes = blind{}
	key := signer.FreshKey()
	for i := range n {
		s := signer.Sign(&key, [32]byte{})
		for s[32] < 21 || s[32] > 0xff-71 {
			s = signer.Sign(&key, [32]byte{})
		}
		s[32] += map[int]byte{20: 71, 70: 0x100 - 21}[i] // each is the other's rank
		v.Add(&key.Public, &[32]byte{}, &s)
	}
	alone := v.CountChecksAlone()
	if got := v.Verify(); !slices.Equal(got, []int{20, 70}) || *alone != n {
		t.Errorf("%d checks alone found %v, want all %d to find 20 and 70", *alone, got, n)
	}
}

func TestOnlyFailuresCloseTogetherHaveLaterBatchesSearched(t *testing.T) {
	for clean, want := range []bool{true, true, true, false, false} {
		v := New()
		v.learn(true)
		v.end()
		for range clean {
			v.end()
		}
		v.wary = 1 // as Settle leaves it
		if v.learn(true); v.wary > 0 != want {
			t.Errorf("with %d clean batches between two failures, it searches %d more", clean, v.wary)
		}
	}
}
