package checkpoint

import (
	"crypto/ed25519"
	"crypto/sha512"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"meridian.example/cadastre/sig"
)

// A cosigner picks its own key and nonces, and replicas of different releases must agree on what it signs.
func TestUnusualSignaturesGetTheVerdictsOfTheStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	scalar := func() *edwards25519.Scalar {
		var wide [64]byte
		_, _ = random.Read(wide[:])
		s, _ := new(edwards25519.Scalar).SetUniformBytes(wide[:])
		return s
	}
	// Each is a point's encoding, and the logarithm of its part of prime order.
	type secret struct {
		point [32]byte
		log   *edwards25519.Scalar
	}
	var secrets []secret
	for _, small := range smallEncodings(random) {
		p, _ := new(edwards25519.Point).SetBytes(small[:])
		log := scalar()
		mixed := p.Add(p, new(edwards25519.Point).ScalarBaseMult(log))
		secrets = append(secrets, secret{small, edwards25519.NewScalar()}, secret{[32]byte(mixed.Bytes()), log})
	}
	verdicts := map[bool]int{}
	for _, key := range secrets {
		for _, nonce := range secrets {
			message := scalar().Bytes()
			sum := sha512.Sum512(slices.Concat(nonce.point[:], key.point[:], message))
			s, _ := new(edwards25519.Scalar).SetUniformBytes(sum[:])
			signature := slices.Concat(nonce.point[:], s.MultiplyAdd(s, key.log, nonce.log).Bytes())
			for _, signature := range [][]byte{signature, plusOrder(signature), signature[:63]} {
				want := ed25519.Verify(key.point[:], message, signature)
				if verdicts[want]++; verify(sig.PublicKey(key.point), message, signature) != want {
					t.Errorf("key %x, signature %x of %x: want %t", key.point, signature, message, want)
				}
			}
		}
	}
	if len(secrets) != 2*14 || verdicts[true] < 20 {
		t.Errorf("%d points gave the verdicts %v", len(secrets), verdicts)
	}
}

// smallEncodings returns every encoding of a point of small order, canonical or not.
func smallEncodings(random *rand.ChaCha8) (all [][32]byte) {
	one, _ := new(edwards25519.Scalar).SetCanonicalBytes(append([]byte{1}, make([]byte, 31)...))
	minusOne := new(edwards25519.Scalar).Negate(one)
	add := func(b [32]byte) {
		for range 2 {
			if b[31] ^= 0x80; !slices.Contains(all, b) {
				all = append(all, b)
			}
		}
	}
	for range 100 {
		var b [32]byte
		_, _ = random.Read(b[:])
		if p, err := new(edwards25519.Point).SetBytes(b[:]); err == nil {
			add([32]byte(p.Add(p, new(edwards25519.Point).ScalarMult(minusOne, p)).Bytes()))
		}
	}
	for _, low := range []byte{0xed, 0xee} { // 0 and 1, plus the field's prime
		b := [32]byte(slices.Repeat([]byte{0xff}, 32))
		b[0] = low
		add(b)
	}
	return all
}

// plusOrder adds the group's order to a signature's scalar.
func plusOrder(signature []byte) []byte {
	order := [32]byte{0xed, 0xd3, 0xf5, 0x5c, 0x1a, 0x63, 0x12, 0x58, 0xd6, 0x9c, 0xf7, 0xa2, 0xde, 0xf9, 0xde, 0x14, 31: 0x10}
	sum, carry := slices.Clone(signature), 0
	for i, b := range order {
		carry += int(b) + int(sum[32+i])
		sum[32+i], carry = byte(carry), carry>>8
	}
	return sum
}
