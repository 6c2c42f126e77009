package curve

import "encoding/binary"

// A Term is a multiple of a valid point.
type Term struct {
	Point  Affine
	Scalar [32]byte // little-endian
}

// Sum returns the sum of terms whose scalars are all below 2^bits, bits <= 255.
//
// Scalars are cut into windows of a few bits. For each window, every point is
// added to the bucket that its digit names, and only the buckets are multiplied
// by their digits (Pippenger's method). A few terms are summed more cheaply from
// a small table of each point's multiples (Straus's).
func (w *Workspace) Sum(terms []Term, bits int) (sum Point) {
	bits++ // the top window needs a clear sign bit
	if engine := w.prepared(); len(terms) < w.kind.fewestTerms {
		sum = w.short.sum(terms, bits)
	} else {
		sum = engine.sum(terms, bits)
	}
	// Only broken hardware or a bug here can leave the curve, whatever the input,
	// and then no verdict is better than a wrong one.
	if !sum.onCurve() {
		panic("curve: a sum of points left the curve: this machine may compute wrongly, so try another")
	}
	return sum
}

func divideUp(a, b int) int { return (a + b - 1) / b }

// A window reads one signed digit of a scalar, between -2^(width-1) and
// 2^(width-1), which halves the buckets. In Booth's recoding a window's top bit
// counts as negative and the next window makes up for it, so no carry travels.
type window struct {
	offset, left, right, width uint8
}

func newWindow(start, width int) window {
	if start == 0 {
		return window{left: 1, width: uint8(width)}
	}
	// Past the end, the window reads the scalar's top bit, which is clear.
	below := min(start-1, 255)
	offset := min(below/8, 24)
	return window{offset: uint8(offset), right: uint8(below - 8*offset), width: uint8(width)}
}

func (w window) digit(scalar *[32]byte) int {
	width := w.width & 63
	v := int(binary.LittleEndian.Uint64(scalar[w.offset:])<<(w.left&63)>>(w.right&63)) & (2<<width - 1)
	return (v+1)>>1 - v>>width<<width
}
