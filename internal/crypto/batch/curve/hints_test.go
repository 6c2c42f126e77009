package curve

import (
	"bytes"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	fp "github.com/cloudflare/circl/math/fp25519"
)

// pointEncodings returns n encodings of random points.
func pointEncodings(n int) (valid [][32]byte) {
	encodings := randomEncodings(3*n + 50)
	points := make([]Affine, len(encodings))
	workspace.Decode(points, encodings)
	for i := 0; len(valid) < n; i++ {
		if points[i].Valid() {
			valid = append(valid, encodings[i])
		}
	}
	return valid
}

// checkHinted fails unless hints give the points that square roots give. It returns
// the most roots that any engine took.
func checkHinted(t testing.TB, encodings [][32]byte, hints []byte) (roots int) {
	t.Helper()
	eachPath(func(path string) {
		got, want := make([]Affine, len(encodings)), make([]Affine, len(encodings))
		for i := range got {
			got[i] = Base // what an earlier call left must not show
		}
		workspace.Decode(want, encodings)
		roots = max(roots, new(HintedDecoder).Decode(&workspace, got, encodings, hints))
		for i := range got {
			if reduced(got[i].x) != reduced(want[i].x) || got[i].y != want[i].y || got[i].Valid() != want[i].Valid() {
				t.Fatalf("%s: hints changed point %d, %x", path, i, encodings[i])
			}
		}
	})
	return roots
}

func TestTrueHintsSaveEverySquareRoot(t *testing.T) {
	all := pointEncodings(2*HintedRun + 100)
	for _, n := range []int{0, 3, 31, 32, 33, 96, 7 * Group, 33 * Group, HintedRun - Group, HintedRun, len(all)} {
		if roots := checkHinted(t, all[:n], workspace.AppendHints(nil, all[:n])); roots != n%Group {
			t.Errorf("%d points took %d square roots, want %d", n, roots, n%Group)
		}
	}
}

// Stored hints would stay harmless if the format drifted, but would be useless.
func TestHintsKeepTheirDocumentedFormat(t *testing.T) {
	encodings := pointEncodings(2*PerHint + 1)
	encodings[5] = [32]byte{2} // no point
	var sums [2]field.Element
	reducedD := reduced(d)
	curveD, _ := new(field.Element).SetBytes(reducedD[:])
	for i, e := range encodings[:2*PerHint] {
		if p, err := new(edwards25519.Point).SetBytes(e[:]); err == nil {
			x, y, _, _ := p.ExtendedCoordinates() // Z is 1
			v := new(field.Element).Square(y)
			v.Add(v.Multiply(v, curveD), new(field.Element).One())
			sums[i/PerHint].Add(&sums[i/PerHint], v.Multiply(v, x))
		}
	}
	if got, want := workspace.AppendHints(nil, encodings), append(sums[0].Bytes(), sums[1].Bytes()...); !bytes.Equal(got, want) {
		t.Errorf("hints are %x, want %x", got, want)
	}
}

func TestFalseHintsNeverChangeAPoint(t *testing.T) {
	encodings := pointEncodings(10 * Group)
	right := workspace.AppendHints(nil, encodings)
	otherSigns := slices.Clone(encodings)
	for i := range otherSigns {
		otherSigns[i][31] ^= otherSigns[i][0] << 7
	}
	for name, hints := range map[string][]byte{
		"absent":      nil,
		"short":       right[:len(right)/2-5],
		"long":        slices.Concat(right, right),
		"shifted":     right[HintSize:],
		"zero":        make([]byte, len(right)),
		"all ones":    bytes.Repeat([]byte{0xff}, len(right)),
		"other signs": workspace.AppendHints(nil, otherSigns),
	} {
		t.Run(name, func(t *testing.T) { checkHinted(t, encodings, hints) })
	}
}

func TestOneOddPointCostsOnlyItsOwnHint(t *testing.T) {
	negated := func(e [32]byte) [32]byte {
		e[31] ^= 0x80
		return e
	}
	pPlusOne := [32]byte(bytes.Repeat([]byte{0xff}, 32))
	pPlusOne[0] = 0xee
	for name, spoil := range map[string]func(set [][32]byte){
		"no point":            func(set [][32]byte) { set[1] = [32]byte{2} },
		"the identity":        func(set [][32]byte) { set[0] = [32]byte{1} },
		"minus zero, y > p":   func(set [][32]byte) { set[3] = pPlusOne },
		"order four":          func(set [][32]byte) { set[2] = [32]byte{} },
		"beside its negative": func(set [][32]byte) { set[1] = negated(set[0]) },
		"a sum of zero":       func(set [][32]byte) { set[1], set[3] = negated(set[0]), negated(set[2]) },
		"all the same":        func(set [][32]byte) { set[1], set[2], set[3] = set[0], set[0], set[0] },
		"four identities":     func(set [][32]byte) { copy(set, [][32]byte{{1}, {1}, {1}, {1}}) },
	} {
		encodings := pointEncodings(9 * Group)
		spoil(encodings[100:][:PerHint])
		if roots := checkHinted(t, encodings, workspace.AppendHints(nil, encodings)); roots > PerHint {
			t.Errorf("%s: %d square roots, want at most %d", name, roots, PerHint)
		}
	}
}

func TestShortcutsAgreeWithTheFieldNearMultiplesOfP(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, bit := range []uint{0, 64, 128, 192, 255, 256} {
		for offset := int64(-60); offset <= 60; offset++ {
			for _, below := range []int64{0, 1} { // 2^bit, and that less one of the top word
				n := new(big.Int).Lsh(big.NewInt(1), bit)
				n.Add(n, big.NewInt(offset)).Sub(n, new(big.Int).Lsh(big.NewInt(below), 192))
				if n.Sign() < 0 || n.BitLen() > 256 {
					continue
				}
				var x fp.Elt
				slices.Reverse(n.FillBytes(x[:]))
				if vanishes(&x) != isZero(x) {
					t.Errorf("%v: vanishes is %v", n, vanishes(&x))
				}
				for sign := range byte(2) {
					got, want := Affine{}, Affine{x: x}
					got.set(&x, &[32]byte{byte(random.Uint32()), 31: sign << 7})
					want.setSign(sign)
					if reduced(got.x) != reduced(want.x) {
						t.Errorf("%v with sign %d is %v, want %v", n, sign, got.x, want.x)
					}
				}
			}
		}
	}
}

func FuzzHints(f *testing.F) {
	encodings := pointEncodings(Group)
	f.Add(encodings[0][:], workspace.AppendHints(nil, encodings))
	f.Fuzz(func(t *testing.T, first, hints []byte) {
		changed := slices.Clone(encodings)
		for i := range min(len(first), 32*len(changed)) {
			changed[i/32][i%32] = first[i]
		}
		checkHinted(t, changed, hints)
	})
}

func BenchmarkHints(b *testing.B) {
	encodings := pointEncodings(HintedRun)
	points, hints := make([]Affine, len(encodings)), workspace.AppendHints(nil, encodings)
	eachPath(func(path string) {
		for _, c := range []struct {
			name  string
			hints []byte
		}{{"true", hints}, {"none", nil}} {
			b.Run(path+"/"+c.name, func(b *testing.B) {
				var h HintedDecoder
				for b.Loop() {
					h.Decode(&workspace, points, encodings, c.hints)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(points)), "ns/point")
			})
		}
	})
}
