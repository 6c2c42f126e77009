package batch_test

import (
	"bytes"
	"crypto/sha512"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/hdevalence/ed25519consensus"
	"github.com/oasisprotocol/curve25519-voi/curve"

	"meridian.example/cadastre/internal/crypto/batch"
	"meridian.example/cadastre/sig"
)

func point(encoding [32]byte) *edwards25519.Point {
	p, _ := new(edwards25519.Point).SetBytes(encoding[:])
	return p
}

func smallOrder(p *edwards25519.Point) bool {
	return p != nil && new(edwards25519.Point).MultByCofactor(p).Equal(edwards25519.NewIdentityPoint()) == 1
}

// smallEncodings returns all 14 encodings of the 8 points of small order.
func smallEncodings(t testing.TB) (all [][32]byte) {
	var candidates [][32]byte
	for _, p := range curve.EIGHT_TORSION {
		candidates = append(candidates, *new(curve.CompressedEdwardsY).SetEdwardsPoint(p))
	}
	for _, low := range []byte{0xed, 0xee} { // y = p and p + 1
		candidates = append(candidates, [32]byte(append([]byte{low}, bytes.Repeat([]byte{0xff}, 31)...)))
	}
	for _, e := range candidates {
		for range 2 {
			if e[31] ^= 0x80; smallOrder(point(e)) && !slices.Contains(all, e) {
				all = append(all, e)
			}
		}
	}
	if len(all) != 14 {
		t.Fatalf("found %d encodings of small order, want 14", len(all))
	}
	return all
}

// A forger signs with any encodings, knowing their scalars up to small order.
type forger struct{ random *rand.ChaCha8 }

func (f forger) scalar() *edwards25519.Scalar {
	var wide [64]byte
	_, _ = f.random.Read(wide[:])
	s, _ := new(edwards25519.Scalar).SetUniformBytes(wide[:])
	return s
}

// mixed returns a scalar, and its multiple of the base point plus small.
func (f forger) mixed(small [32]byte) (*edwards25519.Scalar, [32]byte) {
	s := f.scalar()
	p := new(edwards25519.Point).ScalarBaseMult(s)
	return s, [32]byte(p.Add(p, point(small)).Bytes())
}

func (f forger) sign(a *edwards25519.Scalar, key [32]byte, r *edwards25519.Scalar, nonce [32]byte) signed {
	digest := [32]byte(f.scalar().Bytes())
	hash := sha512.Sum512(slices.Concat(nonce[:], key[:], digest[:]))
	s, _ := new(edwards25519.Scalar).SetUniformBytes(hash[:])
	return signed{key, digest, sig.Signature(slices.Concat(nonce[:], s.MultiplyAdd(s, a, r).Bytes()))}
}

// shifted returns s with n added to its response, as integers.
func shifted(s signed, n *big.Int) signed {
	response := s.sig[32:]
	slices.Reverse(response)
	new(big.Int).Add(new(big.Int).SetBytes(response), n).FillBytes(response)
	slices.Reverse(response)
	return s
}

var order, _ = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)

func edgeCases(t testing.TB) (good, bad []signed) {
	f, zero, small := forger{rand.NewChaCha8([32]byte{7})}, edwards25519.NewScalar(), smallEncodings(t)
	noPoint := [32]byte{2}
	for _, first := range small {
		a, key := f.mixed(first)
		for _, second := range small {
			r, nonce := f.mixed(second)
			good = append(good, f.sign(a, key, r, nonce), f.sign(a, key, zero, second))
			bad = append(bad, f.sign(zero, first, r, nonce), f.sign(zero, first, zero, second))
		}
		r, nonce := f.mixed(first)
		s := f.sign(a, key, r, nonce)
		negated := nonce
		negated[31] ^= 0x80
		bad = append(bad, shifted(s, order), shifted(s, new(big.Int).Lsh(order, 3)),
			shifted(s, new(big.Int).Lsh(big.NewInt(1), 255)), f.sign(a, key, r, negated),
			f.sign(a, key, zero, noPoint), f.sign(zero, noPoint, r, nonce))
	}
	return good, bad
}

// reference is ZIP 215 by a second implementation, with small-order keys refused.
func reference(s signed) bool {
	return ed25519consensus.Verify(s.key[:], s.digest[:], s.sig[:]) && !smallOrder(point(s.key))
}

func TestEdgeCasesGetOneVerdictEverywhere(t *testing.T) {
	good, bad := edgeCases(t)
	filler, _ := shapes[0].generate(1, 40)
	v := batch.New()
	var want []int
	all := slices.Concat(good, bad)
	for i, s := range all {
		valid := i < len(good)
		if !valid {
			want = append(want, i)
		}
		if sig.Verify(s.key, s.digest, s.sig) != valid || reference(s) != valid {
			t.Fatalf("case %d, %v: want %v, but sig.Verify says %v and ed25519consensus %v",
				i, s, valid, sig.Verify(s.key, s.digest, s.sig), reference(s))
		}
		// Alone among good ones, no other failure can send it to sig.Verify.
		got := verify(v, slices.Insert(slices.Clone(filler), i%40, s))
		if valid && len(got) > 0 || !valid && !slices.Equal(got, []int{i % 40}) {
			t.Fatalf("case %d, %v: want %v, but the batch refuses %v", i, s, valid, got)
		}
	}
	if got := verify(v, all); !slices.Equal(got, want) {
		t.Errorf("all together, the batch refuses %v, want %v", got, want)
	}
}

func TestUnusualGoodSignaturesCannotSlowABatch(t *testing.T) {
	good, _ := edgeCases(t)
	v := batch.New()
	alone := v.CountChecksAlone()
	if bad := verify(v, good); len(bad) > 0 || *alone > 0 {
		t.Errorf("%d were checked alone, and %v refused", *alone, bad)
	}
}

// Each pattern of errors cancels under weights that are constant, or that grow
// evenly with the position.
func TestErrorsThatCancelAreAllFound(t *testing.T) {
	v := batch.New()
	for _, s := range shapes[:3] {
		for _, pattern := range [][]int64{{1, -1}, {1, 0, -1}, {1, -2, 1}, {2, -1}, {1, -1, -1, 1}} {
			all, _ := s.generate(5, 600)
			var want []int
			for first := 3; first < 590; first += 190 {
				for i, e := range pattern {
					if e != 0 {
						all[first+i] = shifted(all[first+i], big.NewInt(e))
						want = append(want, first+i)
					}
				}
			}
			if got := verify(v, all); !slices.Equal(got, want) {
				t.Errorf("%s, errors %v: bad are %v, want %v", s.name, pattern, got, want)
			}
		}
	}
}

func FuzzVerdictsAgree(f *testing.F) {
	good, bad := edgeCases(f)
	for _, s := range []signed{good[0], good[1], bad[0], bad[len(bad)-6]} {
		f.Add(slices.Concat(s.key[:], s.digest[:], s.sig[:]))
	}
	filler, _ := shapes[0].generate(1, 40)
	v := batch.New()
	f.Fuzz(func(t *testing.T, data []byte) {
		data = slices.Concat(data, make([]byte, 128))
		s := signed{sig.PublicKey(data), [32]byte(data[32:]), sig.Signature(data[64:])}
		if accepted := len(verify(v, append(filler, s))) == 0; accepted != reference(s) {
			t.Errorf("%v: accepted is %v, but ed25519consensus disagrees", s, accepted)
		}
	})
}
