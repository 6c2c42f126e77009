package batch

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/batch/curve"
)

const (
	// MostHinted is how many of a chunk's signatures its hints cover at most. A
	// larger batch would be hardly quicker, so it is also a good place to end one.
	MostHinted = 1 << 17
	// MostHintBytes bounds the hints of one chunk.
	MostHintBytes = MostHinted / curve.PerHint * curve.HintSize
)

// A Hinter makes hints, which save a Verifier a square root for each signature.
// docs/signatures.md gives their format. The zero value is ready to use, by one goroutine.
type Hinter struct {
	curve   curve.Workspace
	decoder entry.Decoder
	change  entry.Change
	nonces  [][32]byte
}

// Append appends the hints for a chunk of the log, given all its entries. They fit
// a batch of every signature of every well-formed change, in the order of the log.
func (h *Hinter) Append(hints []byte, entries [][]byte) []byte {
	h.nonces = h.nonces[:0]
	for _, b := range entries {
		if len(h.nonces) >= MostHinted {
			break
		}
		if entry.TypeOf(b) != entry.TypeChange {
			continue
		}
		if _, err := h.decoder.Decode(b, &h.change); err != nil {
			continue
		}
		for i := range h.change.Signatures {
			h.nonces = append(h.nonces, [32]byte(h.change.Signatures[i].Value[:32]))
		}
	}
	return h.AppendNonces(hints, h.nonces)
}

// AppendNonces is Append for a caller that has already picked out the first half,
// R, of each of those signatures.
func (h *Hinter) AppendNonces(hints []byte, nonces [][32]byte) []byte {
	return h.curve.AppendHints(hints, nonces[:min(len(nonces), MostHinted)])
}
