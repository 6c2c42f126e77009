package batch_test

import (
	"crypto/ed25519"
	"crypto/sha512"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"meridian.example/cadastre/sig"
)

// A rival is another way to check a batch in which every signature is good. They
// are kept so that the comparison in journal/signatures.md can be repeated.
type rival func(all []signed) bool

func BenchmarkRival(b *testing.B) {
	for _, r := range []struct {
		name  string
		shape shape
		n     int
		make  func() rival
	}{
		{"crypto-ed25519", shapes[0], 2000, func() rival {
			return singly(func(s *signed) bool { return ed25519.Verify(s.key[:], s.digest[:], s.sig[:]) })
		}},
		{"sig-verify", shapes[0], 2000, func() rival {
			return singly(func(s *signed) bool { return sig.Verify(s.key, s.digest, s.sig) })
		}},
		{"voi-batch", shapes[0], 4096, voiBatch},
		{"voi-key-sums", shapes[0], replayBatch, voiKeySums},
		{"key-tables-one-key", shapes[1], 4096, keyTables}, // its best case
	} {
		b.Run(r.name, func(b *testing.B) {
			onEveryCore(b, r.shape, r.n, func() func([]signed) {
				check := r.make()
				return func(all []signed) {
					if !check(all) {
						b.Error("a good batch is refused")
					}
				}
			})
		})
	}
}

func singly(check func(*signed) bool) rival {
	return func(all []signed) bool {
		return !slices.ContainsFunc(all, func(s signed) bool { return !check(&s) })
	}
}

func voiBatch() rival {
	v := voi.NewBatchVerifier()
	return func(all []signed) bool {
		v.Reset()
		v.ForceNoPublicKeyExpansion()
		for i := range all {
			v.Add(all[i].key[:], all[i].digest[:], all[i].sig[:])
		}
		return v.VerifyBatchOnly(nil)
	}
}

func voiPoint(encoding []byte) *curve.EdwardsPoint {
	p, _ := new(curve.EdwardsPoint).SetCompressedY((*curve.CompressedEdwardsY)(encoding))
	return p
}

func (s *signed) voiScalars() (challenge, response scalar.Scalar) {
	hash := sha512.Sum512(slices.Concat(s.sig[:32], s.key[:], s.digest[:]))
	_, _ = challenge.SetBytesModOrderWide(hash[:])
	_, _ = response.SetCanonicalBytes(s.sig[32:])
	return challenge, response
}

// voiKeySums is the package's equation on voi's points and multiscalar routine,
// with decoded keys kept between batches.
func voiKeySums() rival {
	random, decoded := rand.NewChaCha8([32]byte{}), map[sig.PublicKey]*curve.EdwardsPoint{}
	return func(all []signed) bool {
		responses, keySums := scalar.New(), map[sig.PublicKey]*scalar.Scalar{}
		scalars, points := []*scalar.Scalar{responses}, []*curve.EdwardsPoint{curve.ED25519_BASEPOINT_POINT}
		for i := range all {
			s := &all[i]
			if decoded[s.key] == nil {
				decoded[s.key] = voiPoint(s.key[:])
			}
			keySum := keySums[s.key]
			if keySum == nil {
				keySum = scalar.New()
				keySums[s.key], scalars, points = keySum, append(scalars, keySum), append(points, decoded[s.key])
			}
			var bits [32]byte
			_, _ = random.Read(bits[:16])
			z, _ := scalar.NewFromBits(bits[:])
			challenge, response := s.voiScalars()
			keySum.Add(keySum, challenge.Mul(&challenge, z))
			responses.Sub(responses, response.Mul(&response, z))
			scalars, points = append(scalars, z), append(points, voiPoint(s.sig[:32]))
		}
		return new(curve.EdwardsPoint).MultiscalarMulVartime(scalars, points).IsSmallOrder()
	}
}

// keyTables checks singly, with a table of multiples for each key, as for the
// base point, so that no check needs more than a few doublings.
func keyTables() rival {
	tables := map[sig.PublicKey]*curve.EdwardsBasepointTable{}
	return singly(func(s *signed) bool {
		if tables[s.key] == nil {
			tables[s.key] = curve.NewEdwardsBasepointTable(voiPoint(s.key[:]))
		}
		challenge, response := s.voiScalars()
		var left, right curve.EdwardsPoint
		left.Add(left.MulBasepoint(tables[s.key], &challenge), voiPoint(s.sig[:32]))
		return left.Sub(&left, right.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, &response)).IsSmallOrder()
	})
}
