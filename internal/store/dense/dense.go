// Package dense codes chunks of the log and pieces of a state in fewer bytes than they are
// stored in, for a reader on a slow link. It vouches for nothing: the reader hashes what it
// decodes, as it would the stored form.
//
// A Survey of many chunks, or of one state's pieces, yields a prelude: what they have in common.
// With it, each of them decodes by itself. Any prelude codes any input, only less well.
package dense

import (
	"encoding/binary"
	"errors"
	"fmt"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/base/packing"
)

// Version names the coding. Its bytes mean nothing to another version, so it belongs in the name of whatever holds them.
const Version = 1

// The limits, in bytes but for MaxEntries.
const (
	MaxPrelude = 32 << 20 // a prelude as it is sent
	MaxCoded   = 32 << 20 // a chunk or a piece as it is sent
	MaxPlain   = 64 << 20 // a piece, or all the entries of a chunk
	MaxEntries = 1 << 16  // in a chunk
)

// ErrTooLarge reports an input that is past a limit, and must go in its stored form.
var ErrTooLarge = errors.New("it is too large for the dense coding")

// A Survey finds what some chunks, or some pieces, have in common. The zero Survey is ready
// for use by one goroutine. It keeps none of the memory that it is shown.
type Survey struct{}

// AddChunk shows the survey the entries from index first on.
func (s *Survey) AddChunk(first uint64, entries [][]byte) {}

// AddPiece shows the survey a piece of a state.
func (s *Survey) AddPiece(piece []byte) {}

// Prelude ends the survey, and returns its prelude as it is sent. The same calls give the same bytes.
func (s *Survey) Prelude() []byte { return []byte{Version} }

// A Prelude codes and decodes, for many goroutines at once.
type Prelude struct{}

// ReadPrelude reads what Survey.Prelude returned, or fails.
func ReadPrelude(b []byte) (*Prelude, error) {
	if len(b) != 1 || b[0] != Version {
		return nil, fmt.Errorf("a dense prelude is not of version %d", Version)
	}
	return new(Prelude), nil
}

// EncodeChunk returns the entries from index first on as they are sent.
func (p *Prelude) EncodeChunk(first uint64, entries [][]byte) ([]byte, error) {
	var plain []byte
	for _, e := range entries {
		if plain = codec.AppendBytes(plain, e); len(plain) > MaxPlain || len(entries) > MaxEntries {
			return nil, ErrTooLarge
		}
	}
	return p.EncodePiece(plain)
}

// DecodeChunk undoes EncodeChunk. It returns count entries, in new memory, or fails.
func (p *Prelude) DecodeChunk(first uint64, count int, coded []byte) ([][]byte, error) {
	plain, err := packing.Unpack(nil, coded, MaxPlain+MaxEntries*binary.MaxVarintLen32)
	if err != nil {
		return nil, err
	}
	r, entries := codec.NewReader(plain), make([][]byte, count)
	for i := range entries {
		entries[i] = r.Bytes()
	}
	return entries, r.Finish()
}

// EncodePiece returns a piece of a state as it is sent.
func (p *Prelude) EncodePiece(piece []byte) ([]byte, error) {
	coded := packing.Pack(nil, piece)
	if len(piece) > MaxPlain || len(coded) > MaxCoded {
		return nil, ErrTooLarge
	}
	return coded, nil
}

// DecodePiece undoes EncodePiece. It returns length bytes, or fails.
func (p *Prelude) DecodePiece(length int, coded []byte) ([]byte, error) {
	piece, err := packing.Unpack(nil, coded, min(length, MaxPlain))
	if err == nil && len(piece) != length {
		return nil, fmt.Errorf("a dense piece has %d bytes, and not %d", len(piece), length)
	}
	return piece, err
}
