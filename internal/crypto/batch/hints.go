package batch

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/batch/curve"
)

// MostHinted is how many of a chunk's signatures its hints cover at most. A
// larger batch would be hardly quicker, so it is also a good place to end one.
const MostHinted = 1 << 17

// A Hinter makes hints, which save a Verifier a square root for each signature.
// docs/spec/signatures.md gives their format. The zero value is ready to use, by one goroutine.
type Hinter struct {
	curve   curve.Workspace
	decoder entry.Decoder
	change  entry.Change
	nonces  [][32]byte
	hinted  curve.HintedDecoder
	points  []curve.Affine
}

// Append appends the hints for a chunk of the log, given all its entries. They fit
// a batch of every signature of every well-formed change, in the order of the log.
func (h *Hinter) Append(hints []byte, entries [][]byte) []byte {
	h.pickNonces(entries)
	return h.AppendNonces(hints, h.nonces)
}

// Mend returns the hints for a chunk. If those given save every square root that
// hints can, it returns them, in a fifth of the time that making them takes.
func (h *Hinter) Mend(hints []byte, entries [][]byte) []byte {
	h.pickNonces(entries)
	nonces := h.nonces[:min(len(h.nonces), MostHinted)]
	if len(hints) == len(nonces)/curve.PerHint*curve.HintSize {
		size := len(nonces) + curve.Group
		h.points = slices.Grow(h.points[:0], size)[:size]
		if h.hinted.Decode(&h.curve, h.points, nonces, hints) == len(nonces)%curve.Group {
			return hints
		}
	}
	return h.AppendNonces(nil, nonces)
}

func (h *Hinter) pickNonces(entries [][]byte) { h.nonces = h.Nonces(h.nonces[:0], entries) }

// Nonces adds to those of a chunk's earlier entries the nonces of these, for AppendNonces.
func (h *Hinter) Nonces(nonces [][32]byte, entries [][]byte) [][32]byte {
	for _, b := range entries {
		if len(nonces) >= MostHinted {
			break
		}
		if entry.TypeOf(b) != entry.TypeChange {
			continue
		}
		if _, err := h.decoder.Decode(b, &h.change); err != nil {
			continue
		}
		for i := range h.change.Signatures {
			nonces = append(nonces, [32]byte(h.change.Signatures[i].Value[:32]))
		}
	}
	return nonces
}

// AppendNonces is Append for a caller that has already picked out the first half,
// R, of each of those signatures.
func (h *Hinter) AppendNonces(hints []byte, nonces [][32]byte) []byte {
	return h.curve.AppendHints(hints, nonces[:min(len(nonces), MostHinted)])
}
