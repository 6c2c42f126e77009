package dense

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/klauspost/compress/fse"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/base/packing"
)

// A prelude, a chunk and a piece are all sent as the byte Version and then, for each part in turn:
//
//	bytes   the part's plain bits: those of its numbers that would not compress
//	uint    how many columns it has
//	and for each column, in ascending order of context:
//	  uint  context, uint length, byte method, bytes what the method made of it
//
// A part is one kind of thing, such as the ranks of words. A context is something that the
// decoder knows by then and that predicts the thing, such as the word's place in its line.
// Each column is compressed by its own frequencies, so choosing contexts is all the modelling there is.
type part int

const (
	partHeader part = iota
	partKind
	partForm
	partID
	partSeen
	partSeq
	partIndex
	partPlace
	partSpan
	partStart
	partSigner
	partValue
	partTemplate
	partWord
	partDigits
	partRun
	partBlob
	partLength
	partSpelled
	partRandom
	parts
)

const (
	// contexts is how many one part may have.
	contexts = 1 << 12
	// maxColumns bounds a decoder's time, since each column's table takes some to build.
	maxColumns = 1 << 13
	// maxUnpacked bounds the bytes of all columns together.
	maxUnpacked = MaxPlain
)

// The methods. A column takes whichever makes it shortest.
const (
	asItIs    = iota
	oneByte   // repeated
	entropy   // finite state entropy, which spends fractions of a bit
	zstandard // for columns in which runs of bytes recur
)

// A writer gathers columns.
type writer struct {
	columns [parts][][]byte
	bits    [parts]bitQueue
}

func (w *writer) column(p part, context int) *[]byte {
	for len(w.columns[p]) <= context {
		w.columns[p] = append(w.columns[p], nil)
	}
	return &w.columns[p][context]
}

// A reader hands out what a writer gathered. After the first failure every read returns
// zeros, so its user checks only in loops, and at the end.
type reader struct {
	columns [parts][][]byte
	bits    [parts]bitQueue
	err     error
}

var errShort = errors.New("a column ends too early")

func (r *reader) fail(err error) {
	if r.err == nil && err != nil {
		*r = reader{err: err}
	}
}

func (w *writer) symbol(p part, context int, s byte) {
	c := w.column(p, context)
	*c = append(*c, s)
}

func (r *reader) symbol(p part, context int) byte {
	if b := r.take(p, context, 1); len(b) > 0 {
		return b[0]
	}
	return 0
}

func (w *writer) put(p part, context int, b []byte) {
	c := w.column(p, context)
	*c = append(*c, b...)
}

// take returns n bytes, or none if it fails.
func (r *reader) take(p part, context int, n uint64) []byte {
	if context < len(r.columns[p]) {
		if c := &r.columns[p][context]; n <= uint64(len(*c)) {
			b := (*c)[:n:n]
			*c = (*c)[n:]
			return b
		}
	}
	if n > 0 {
		r.fail(errShort)
	}
	return nil
}

// spell writes bytes of which nothing is known. Those of one part stay together, since they may repeat each other.
func (w *writer) spell(of part, b []byte) {
	w.number(partLength, int(of), uint64(len(b)))
	w.put(partSpelled, int(of), b)
}

func (r *reader) spell(of part) []byte {
	return r.take(partSpelled, int(of), r.number(partLength, int(of)))
}

// finish returns the columns as they are sent, or ErrTooLarge if a reader with that limit would refuse them.
func (w *writer) finish(limit int) ([]byte, error) {
	b, count, unpacked := []byte{Version}, 0, 0
	scratch := &fse.Scratch{TableLog: 12}
	for p, columns := range w.columns {
		var used []int
		for context, c := range columns {
			if len(c) > 0 {
				used, count, unpacked = append(used, context), count+1, unpacked+len(c)
			}
		}
		if count > maxColumns || unpacked > maxUnpacked {
			return nil, ErrTooLarge
		}
		b = binary.AppendUvarint(codec.AppendBytes(b, w.bits[p].flush()), uint64(len(used)))
		for _, context := range used {
			method, packed := pack(columns[context], scratch)
			b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(context)), uint64(len(columns[context])))
			b = codec.AppendBytes(append(b, method), packed)
		}
	}
	if len(b) > limit {
		return nil, ErrTooLarge
	}
	return b, nil
}

// newReader unpacks all the columns. Those that are as they were alias coded.
func newReader(coded []byte, limit int) (r reader) {
	in := codec.NewReader(coded)
	if len(coded) > limit {
		in.Fail(fmt.Errorf("it has %d bytes, and the limit is %d", len(coded), limit))
	}
	if version := in.Byte(); version != Version {
		in.Fail(fmt.Errorf("it has version %d, and this release knows only version %d", version, Version))
	}
	count, room, scratch := 0, uint64(maxUnpacked), new(fse.Scratch)
	for p := range parts {
		r.bits[p].bytes = in.Bytes()
		for range in.Count(1) {
			context, length, method, packed := in.Uint(), in.Uint(), in.Byte(), in.Bytes()
			if count++; count > maxColumns || length == 0 || length > room || context >= contexts || int(context) < len(r.columns[p]) {
				in.Fail(errors.New("its columns are too many, too long, empty or out of order"))
				break
			}
			c, err := unpack(method, packed, int(length), scratch)
			in.Fail(err)
			room -= length
			r.columns[p] = append(append(r.columns[p], make([][]byte, int(context)-len(r.columns[p]))...), c)
		}
	}
	r.fail(in.Finish())
	return r
}

// finish returns the first failure, or an error if anything is left unread.
func (r *reader) finish() error {
	for p, columns := range r.columns {
		left := len(r.bits[p].bytes)
		for _, c := range columns {
			left += len(c)
		}
		if left > 0 {
			return fmt.Errorf("%d bytes of part %d are left over", left, p)
		}
	}
	return r.err
}

// pack returns the shortest form of a column, which lasts until the scratch is next used.
func pack(c []byte, scratch *fse.Scratch) (method byte, packed []byte) {
	method, packed = asItIs, c
	switch b, err := fse.Compress(c, scratch); {
	case errors.Is(err, fse.ErrUseRLE):
		return oneByte, c[:1]
	case err == nil:
		method, packed = entropy, b
	}
	// The quick level tells whether the slow one is worth its time.
	if len(c) > 64 {
		if quick := packing.Pack(nil, c); len(quick) < len(packed) {
			method, packed = zstandard, quick
			if tight := packing.PackTight(c); len(tight) < len(packed) {
				packed = tight
			}
		}
	}
	return method, packed
}

func unpack(method byte, packed []byte, length int, scratch *fse.Scratch) (c []byte, err error) {
	switch {
	case method == asItIs:
		c = packed
	case method == oneByte && len(packed) == 1:
		c = bytes.Repeat(packed, length)
	case method == entropy:
		// The library tests its limit once in 256 bytes.
		scratch.Out, scratch.DecompressLimit = make([]byte, 0, length+2*256), length+1
		c, err = fse.Decompress(packed, scratch)
	case method == zstandard:
		c, err = packing.Unpack(nil, packed, length)
	}
	if err == nil && len(c) != length {
		err = fmt.Errorf("a column of method %d has %d bytes, and claims %d", method, len(c), length)
	}
	return c, err
}
