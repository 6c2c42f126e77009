// Package codec reads and writes the primitives of Cadastre's binary formats:
// bytes, shortest-form unsigned varints, hashes, ranges and counted strings.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"

	"meridian.example/cadastre/number"
)

// Reader consumes untrusted bytes. After the first failure every read returns
// zero, so a parser checks once, with Finish.
type Reader struct {
	b   []byte
	at  int
	err error
}

var (
	errShort  = errors.New("it ends too early")
	errNumber = errors.New("a number is cut short, too large or not in its shortest form")
)

// NewReader reads b. Slices that it returns alias b.
func NewReader(b []byte) Reader { return Reader{b: b} }

// Reset makes r a new reader of b.
func (r *Reader) Reset(b []byte) { r.b, r.at, r.err = b, 0, nil }

// Len is the number of unread bytes, and 0 after a failure.
func (r *Reader) Len() int { return len(r.b) - r.at }

// Rest is the unread bytes. It does not consume them.
func (r *Reader) Rest() []byte { return r.b[r.at:] }

// Fail records err, unless it is nil or an earlier failure stands.
func (r *Reader) Fail(err error) {
	if r.err == nil && err != nil {
		r.b, r.at, r.err = nil, 0, err
	}
}

// Finish returns the first failure, or an error if bytes are left over.
func (r *Reader) Finish() error {
	if r.Len() > 0 {
		return fmt.Errorf("%d bytes follow its end", r.Len())
	}
	return r.err
}

// Take consumes n bytes.
func (r *Reader) Take(n uint64) []byte {
	if at := r.at; n <= uint64(len(r.b)-at) {
		r.at += int(n)
		return r.b[at:r.at:r.at]
	}
	r.Fail(errShort)
	return nil
}

// Byte consumes one byte.
func (r *Reader) Byte() byte {
	if at := r.at; uint(at) < uint(len(r.b)) {
		r.at++
		return r.b[at]
	}
	r.Fail(errShort)
	return 0
}

// Bool consumes a byte that must be 0 or 1.
func (r *Reader) Bool() bool {
	b := r.Byte()
	if b > 1 {
		r.Fail(fmt.Errorf("a flag is %d, not 0 or 1", b))
	}
	return b == 1
}

// Uint consumes an unsigned varint in its shortest form.
func (r *Reader) Uint() uint64 {
	v, next := UintAt(r.b, r.at)
	r.at = next
	if next > len(r.b) {
		r.at = len(r.b)
		r.Fail(errNumber)
	}
	return v
}

// Count consumes the length of a list whose items take at least size bytes each.
func (r *Reader) Count(size int) int {
	n := r.Uint()
	if high, bytes := bits.Mul64(n, uint64(size)); high != 0 || bytes > uint64(r.Len()) {
		r.Fail(errShort)
		return 0
	}
	return int(n)
}

// Bytes consumes a varint length and that many bytes.
func (r *Reader) Bytes() []byte { return r.Take(r.Uint()) }

// Hash consumes 32 bytes.
func (r *Reader) Hash() (h [32]byte) {
	if b := r.Take(32); len(b) == 32 {
		h = [32]byte(b)
	}
	return h
}

// Range consumes a range's wire form.
func (r *Reader) Range() (rng number.Range) {
	r.RangeInto(&rng)
	return rng
}

// RangeInto is Range without a copy; see number.DecodeInto.
func (r *Reader) RangeInto(rng *number.Range) {
	n := number.DecodeInto(rng, r.Rest())
	r.at += n
	if n == 0 {
		r.Fail(errors.New("a range is cut short, reversed or of an unknown family"))
	}
}

// AppendBytes appends a varint length and s.
func AppendBytes[S ~string | ~[]byte](b []byte, s S) []byte {
	return append(binary.AppendUvarint(b, uint64(len(s))), s...)
}

// AppendBool appends 1 or 0.
func AppendBool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}
