package curve

import fp "github.com/cloudflare/circl/math/fp25519"

// Decoding a point takes a square root: X² = uv, where X = vx. That is 250 squarings.
// But four roots follow from their squares and their sum in about 17 products each,
// and a hint offers that sum. The algebra in hint_solver.go only proposes each x.
// What accepts it is the curve's equation, and its sign comes from the encoding, so
// a false hint can cost time but cannot change a point.
const (
	PerHint  = 4       // points
	HintSize = fp.Size // bytes

	// HintedRun is how many points share their inversions. More would save a few nanoseconds
	// alone, but in a scan would not stay in the cache: see journal/shapes.md.
	HintedRun = 512
)

// AppendHints appends a hint for each whole set of PerHint encodings. One that
// encodes no point adds nothing to its hint.
func (w *Workspace) AppendHints(hints []byte, encodings [][32]byte) []byte {
	var points [Group]Affine
	for len(encodings) >= PerHint {
		n := min(Group, len(encodings)/PerHint*PerHint)
		w.Decode(points[:], encodings[:n])
		for first := 0; first < n; first += PerHint {
			var sum fp.Elt
			for _, p := range points[first:][:PerHint] {
				v := plus(times(d, times(p.y, p.y)), one)
				sum = plus(sum, times(v, p.x))
			}
			fp.Modp(&sum)
			hints = append(hints, sum[:]...)
		}
		encodings = encodings[n:]
	}
	return hints
}

// A hintSolver decodes whole Groups, up to a HintedRun, with a hint for each PerHint.
// It appends to missed the positions of the points that the hints did not give.
type hintSolver interface {
	solve(points []Affine, encodings [][32]byte, hints []byte, missed []int) []int
}

// A HintedDecoder decodes points with the help of hints, for one goroutine. The zero
// value is ready to use.
type HintedDecoder struct {
	solver hintSolver
	missed []int
}

// Decode gives the same points as w.Decode, whatever the hints are and however many.
// It returns how many points took a square root.
func (h *HintedDecoder) Decode(w *Workspace, points []Affine, encodings [][32]byte, hints []byte) (roots int) {
	for {
		n := min(HintedRun, len(encodings), len(hints)/HintSize*PerHint) / Group * Group
		if n == 0 {
			w.Decode(points, encodings)
			return roots + len(encodings)
		}
		if h.solver == nil {
			h.solver = w.prepared().decoding().newSolver()
		}
		h.missed = h.solver.solve(points[:n], encodings[:n], hints, h.missed[:0])
		w.decodeSome(points, encodings, h.missed)
		roots += len(h.missed)
		points, encodings, hints = points[n:], encodings[n:], hints[n/PerHint*HintSize:]
	}
}

// decodeSome is Decode for some positions.
func (w *Workspace) decodeSome(points []Affine, encodings [][32]byte, positions []int) {
	for len(positions) > 0 {
		var gathered [Group][32]byte
		var decoded [Group]Affine
		some := positions[:min(Group, len(positions))]
		for i, at := range some {
			gathered[i] = encodings[at]
		}
		w.Decode(decoded[:], gathered[:len(some)])
		for i, at := range some {
			points[at] = decoded[i]
		}
		positions = positions[len(some):]
	}
}
