package curve

import fp "github.com/cloudflare/circl/math/fp25519"

// A hint is the sum of the x coordinates of PerHint points, in HintSize bytes.
const (
	PerHint  = 4
	HintSize = fp.Size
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
			for i := range PerHint {
				fp.Add(&sum, &sum, &points[first+i].x)
			}
			fp.Modp(&sum)
			hints = append(hints, sum[:]...)
		}
		encodings = encodings[n:]
	}
	return hints
}
