// Package dense codes chunks of the log and pieces of a state in fewer bytes than they are
// stored in, for a reader on a slow link. It vouches for nothing: the reader hashes what it
// decodes, as it would the stored form. So a second verifier need not know this coding.
//
// A Survey of many chunks, or of one state's pieces, yields a prelude: the keys, words and
// blocks of addresses that recur in them, the commonest first. With it, each chunk or piece
// decodes by itself. Whatever the prelude lacks is spelled out, and whatever does not parse
// goes as bytes, so any prelude codes any input, only less well.
//
// The coding has two layers. The upper takes the input apart into small numbers, such as a
// rank in the prelude or the error of a guess, and sorts them into columns of like with like
// (chunk.go and piece.go). The lower has a library compress each column (columns.go).
// Each method of an encoder stands beside the decoder's of the same name, which undoes it.
//
// A hostile mirror chooses both the prelude and the bytes. A decoder therefore refuses any
// size past the limits below before it allocates, and each turn of its loops uses up a byte of
// a column. See journal/dense-coding.md for the options and their numbers.
package dense

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
)

// Version names the coding. Its bytes mean nothing to another version, so it belongs in the name of whatever holds them.
const Version = 1

// The limits, in bytes but for MaxEntries.
const (
	MaxPrelude = 16 << 20 // a prelude as it is sent
	MaxCoded   = 32 << 20 // a chunk or a piece as it is sent
	MaxPlain   = 32 << 20 // a piece, or all the entries of a chunk
	MaxEntries = 1 << 16  // in a chunk
)

// ErrTooLarge reports an input that is past a limit, and must go in its stored form.
var ErrTooLarge = errors.New("it is too large for the dense coding")

var errRoundTrip = errors.New("its dense form does not decode to the same bytes, which is a bug: please report it")

// EncodeChunk returns the entries from index first on as they are sent, once it has seen that they decode.
func (p *Prelude) EncodeChunk(first uint64, entries [][]byte) ([]byte, error) {
	length := 0
	for _, b := range entries {
		length += len(b)
	}
	if length > MaxPlain || len(entries) > MaxEntries {
		return nil, ErrTooLarge
	}
	e := chunkEncoder{encoder: p.newEncoder()}
	e.chunk(first, entries, length)
	coded, err := e.finish(MaxCoded)
	if err != nil {
		return nil, err
	}
	if back, err := p.DecodeChunk(first, len(entries), coded); err != nil || !slices.EqualFunc(back, entries, bytes.Equal) {
		return nil, fmt.Errorf("the chunk at entry %d: %w", first, errors.Join(errRoundTrip, err))
	}
	return coded, nil
}

// DecodeChunk undoes EncodeChunk. It returns count entries, in new memory, or fails.
func (p *Prelude) DecodeChunk(first uint64, count int, coded []byte) ([][]byte, error) {
	if count < 0 || count > MaxEntries {
		return nil, fmt.Errorf("a chunk of %d entries: %w", count, ErrTooLarge)
	}
	d := chunkDecoder{decoder: p.newDecoder(coded)}
	entries := d.chunk(first, count)
	if err := d.finish(); err != nil {
		return nil, fmt.Errorf("the dense chunk at entry %d is malformed: %w", first, err)
	}
	return entries, nil
}

// EncodePiece returns a piece of a state as it is sent, once it has seen that it decodes.
func (p *Prelude) EncodePiece(piece []byte) ([]byte, error) {
	if len(piece) > MaxPlain {
		return nil, ErrTooLarge
	}
	e := pieceEncoder{encoder: p.newEncoder()}
	e.piece(piece)
	coded, err := e.finish(MaxCoded)
	if err != nil {
		return nil, err
	}
	if back, err := p.DecodePiece(len(piece), coded); err != nil || !bytes.Equal(back, piece) {
		return nil, fmt.Errorf("a piece of %d bytes: %w", len(piece), errors.Join(errRoundTrip, err))
	}
	return coded, nil
}

// DecodePiece undoes EncodePiece. It returns length bytes, or fails.
func (p *Prelude) DecodePiece(length int, coded []byte) ([]byte, error) {
	if length < 0 || length > MaxPlain {
		return nil, fmt.Errorf("a piece of %d bytes: %w", length, ErrTooLarge)
	}
	d := pieceDecoder{decoder: p.newDecoder(coded)}
	piece := d.piece(length)
	if err := d.finish(); err != nil {
		return nil, fmt.Errorf("a dense piece is malformed: %w", err)
	}
	return piece, nil
}

// An encoder has what chunks and pieces share: columns to write, and the prelude.
type encoder struct {
	writer
	*Prelude
	template []byte
	tokens   [][]byte
}

func (p *Prelude) newEncoder() encoder {
	p.indexed.Do(p.index)
	return encoder{Prelude: p}
}

// A decoder has columns to read, and the prelude.
type decoder struct {
	reader
	*Prelude
	// length is how many bytes the whole decodes to.
	length int
}

func (p *Prelude) newDecoder(coded []byte) decoder {
	return decoder{reader: newReader(coded, MaxCoded), Prelude: p}
}

var errLength = errors.New("it does not decode to the length that it should have")

// goesOn reports whether a loop that has made b so far may take another turn.
func (d *decoder) goesOn(b []byte) bool {
	if len(b) > d.length {
		d.fail(errLength)
	}
	return d.err == nil
}
