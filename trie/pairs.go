package trie

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"meridian.example/cadastre/internal/base/codec"
)

// Where a snapshot's blocks end depends on how its tree was built. The pairs alone do not. Each is
// three varints and two strings: its key's bits; how many of that key's first bytes are those of the
// key before, which is as many as possible; and its value's length; then the rest of the key, and the value.

// WritePairs writes all of t to w, in large writes. Equal trees give equal bytes.
func (t Tree) WritePairs(w io.Writer) error {
	var last, out []byte
	return writeBlocks(w, slices.Values([]Tree{t}), func(block []byte) []byte {
		out = out[:0]
		for p, rest, ok := cutPair(block[4:]); ok; p, rest, ok = cutPair(rest) {
			shared := sharedBytes(last, p.key.Bytes)
			out = binary.AppendUvarint(append(binary.AppendUvarint(out, uint64(p.key.Bits)), byte(shared)), uint64(len(p.value)))
			out = append(append(out, p.key.Bytes[shared:]...), p.value...)
			last = append(last[:shared], p.key.Bytes[shared:]...)
		}
		return out
	})
}

func sharedBytes(a, b []byte) (n int) {
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

// ReadPairs reads what WritePairs writes, and no other spelling, to the end of r. It computes every hash.
func ReadPairs(r io.Reader) (Tree, error) {
	in := pairReader{in: bufio.NewReaderSize(r, blockSize)}
	runs, err := new(Loader).readRuns(in.block)
	if err != nil {
		return Tree{}, err
	}
	return joinRuns(runs)
}

// A pairReader makes a snapshot's blocks of pairs.
type pairReader struct {
	in  *bufio.Reader
	key []byte
}

var errPair = fmt.Errorf("%w: a pair is malformed or cut short", ErrSnapshot)

func (r *pairReader) block(b *[]byte) error {
	for *b = (*b)[:0]; len(*b) < blockSize; {
		const longestHead = 3*binary.MaxVarintLen64 + maxKeyBytes
		ahead, err := r.in.Peek(longestHead)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if len(ahead) == 0 {
			break
		}
		head := codec.NewReader(ahead)
		bits, shared, size := head.Uint(), head.Uint(), head.Uint()
		if bits > MaxKeyBits || shared > uint64(min(len(r.key), byteLen(int(bits)))) || size > maxBlockSize {
			return errPair
		}
		own := head.Take(uint64(byteLen(int(bits))) - shared)
		used := len(ahead) - len(head.Take(uint64(head.Len())))
		if head.Finish() != nil || sharedBytes(r.key[shared:], own) > 0 {
			return errPair
		}
		r.key = append(r.key[:shared], own...)
		*b = binary.BigEndian.AppendUint32(append(binary.BigEndian.AppendUint16(*b, uint16(bits)), r.key...), uint32(size))
		_, _ = r.in.Discard(used) // they are in the buffer
		if err := readMore(r.in, b, int(size)); err != nil {
			return err
		}
	}
	return nil
}
