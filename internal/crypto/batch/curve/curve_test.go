package curve

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	fp "github.com/cloudflare/circl/math/fp25519"
)

var workspace Workspace

// eachPath runs f with each engine that the processor has.
func eachPath(f func(name string)) {
	for _, kind := range engines() {
		kind.fewestTerms = min(kind.fewestTerms, 10) // so that short sums test it too
		workspace.use(kind)
		f(kind.name)
	}
}

func randomEncodings(n int) [][32]byte {
	random := rand.NewChaCha8([32]byte{1})
	encodings := make([][32]byte, n)
	for i := range encodings {
		_, _ = random.Read(encodings[i][:])
	}
	return encodings
}

// randomTerms have points of mixed order.
func randomTerms(n, bits int) []Term {
	points := make([]Affine, 3*n+50)
	encodings := randomEncodings(len(points))
	workspace.Decode(points, encodings)
	var terms []Term
	for i := 1; len(terms) < n; i++ {
		if points[i].Valid() {
			term := Term{Point: points[i], Scalar: encodings[i-1]}
			if i%7 == 0 {
				term.Scalar = [32]byte(bytes.Repeat([]byte{0xff, 0x80}[i%2:][:1], 32))
			}
			for bit := bits; bit < 256; bit++ {
				term.Scalar[bit/8] &^= 1 << (bit % 8)
			}
			terms = append(terms, term)
		}
	}
	return terms
}

func libraryPoint(t testing.TB, p Point) *edwards25519.Point {
	var c [4]field.Element
	for i, e := range []fp.Elt{p.x, p.y, p.z, p.t} {
		e = reduced(e)
		_, _ = c[i].SetBytes(e[:])
	}
	point, err := new(edwards25519.Point).SetExtendedCoordinates(&c[0], &c[1], &c[2], &c[3])
	if err != nil {
		t.Fatalf("%v is off the curve", p)
	}
	return point
}

func checkDecode(t *testing.T, encodings [][32]byte) {
	eachPath(func(path string) {
		points := make([]Affine, len(encodings))
		workspace.Decode(points, encodings)
		for i := range points {
			want, err := new(edwards25519.Point).SetBytes(encodings[i][:])
			if points[i].Valid() != (err == nil) {
				t.Fatalf("%s: %x: valid is %v, but the library says %v", path, encodings[i], points[i].Valid(), err)
			}
			if err != nil {
				continue
			}
			if libraryPoint(t, points[i].extended()).Equal(want) != 1 {
				t.Fatalf("%s: %x decodes to the wrong point", path, encodings[i])
			}
			if small := want.MultByCofactor(want).Equal(edwards25519.NewIdentityPoint()) == 1; small != points[i].SmallOrder() {
				t.Fatalf("%s: %x: small order should be %v", path, encodings[i], small)
			}
		}
	})
}

func TestDecodeAgreesWithTheLibrary(t *testing.T) {
	encodings := randomEncodings(2001)
	for low := range 256 { // around 0, p and 2^255, with both signs
		for _, fill := range []byte{0, 0xff} {
			e := [32]byte(bytes.Repeat([]byte{fill}, 32))
			e[0] = byte(low)
			encodings = append(encodings, e)
			e[31] ^= 0x80
			encodings = append(encodings, e)
		}
	}
	checkDecode(t, encodings)
}

func FuzzDecode(f *testing.F) {
	f.Add(make([]byte, 32))
	f.Fuzz(func(t *testing.T, data []byte) {
		var e [32]byte
		copy(e[:], data)
		checkDecode(t, [][32]byte{e})
	})
}

func TestSumAgreesWithDoubleAndAdd(t *testing.T) {
	for _, c := range []struct{ n, bits int }{
		{0, 127}, {1, 1}, {1, 255}, {2, 253}, {7, 31}, {9, 15}, {10, 1}, {49, 3}, {133, 11}, {100, 255}, {300, 127}, {1500, 253}, {9000, 87}, {30000, 23},
	} {
		terms := randomTerms(c.n, c.bits)
		var points []*edwards25519.Point
		for i := range terms {
			points = append(points, libraryPoint(t, terms[i].Point.extended()))
		}
		want := edwards25519.NewIdentityPoint()
		for bit := c.bits - 1; bit >= 0; bit-- {
			want.Double(want)
			for i := range terms {
				if terms[i].Scalar[bit/8]>>(bit%8)&1 == 1 {
					want.Add(want, points[i])
				}
			}
		}
		eachPath(func(path string) {
			if libraryPoint(t, workspace.Sum(terms, c.bits)).Equal(want) != 1 {
				t.Errorf("%s: wrong sum of %d terms of %d bits", path, c.n, c.bits)
			}
		})
	}
}

func perItem(b *testing.B, n int, unit string) {
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*n), unit)
}

func BenchmarkDecode(b *testing.B) {
	encodings := randomEncodings(1024)
	points := make([]Affine, len(encodings))
	b.Run("library", func(b *testing.B) {
		for b.Loop() {
			for i := range encodings {
				_, _ = new(edwards25519.Point).SetBytes(encodings[i][:])
			}
		}
		perItem(b, len(points), "ns/point")
	})
	eachPath(func(path string) {
		b.Run(path, func(b *testing.B) {
			for b.Loop() {
				workspace.Decode(points, encodings)
			}
			perItem(b, len(points), "ns/point")
		})
	})
}

func BenchmarkSum(b *testing.B) {
	for _, c := range []struct{ n, bits int }{{2, 253}, {9, 253}, {10, 253}, {19, 253}, {20, 253}, {47, 253}, {48, 253}, {128, 253}, {128, 31}, {12000, 253}, {56000, 127}} {
		terms := randomTerms(c.n, c.bits)
		eachPath(func(path string) {
			b.Run(fmt.Sprintf("%s/%dx%d", path, c.n, c.bits), func(b *testing.B) {
				for b.Loop() {
					workspace.Sum(terms, c.bits)
				}
				perItem(b, c.n, "ns/term")
			})
		})
	}
}

// Terms abreast then all want one bucket, and the points there double and cancel.
func TestSumOfEqualTermsLosesNone(t *testing.T) {
	const pairs, extra = 3000, 5
	term := randomTerms(2, 127)[1]
	opposite := term
	opposite.Point.x = minus(fp.Elt{}, term.Point.x)
	terms := append(slices.Repeat([]Term{term, opposite}, pairs), slices.Repeat([]Term{term}, extra)...)
	eachPath(func(path string) {
		once := workspace.Sum(terms[:1], 127)
		if got, want := workspace.Sum(terms, 127), once.Times(extra); !got.Equal(&want) {
			t.Errorf("%s: wrong sum", path)
		}
	})
}

func reduced(a fp.Elt) fp.Elt {
	fp.Modp(&a)
	return a
}
