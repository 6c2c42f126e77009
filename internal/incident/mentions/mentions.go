// Package mentions remembers, for each chunk that an audit replays, which keys signed
// in it and which numbers it gave to holders. A question about a key or a resource then
// reads only the chunks that may bear on it, and not the whole log.
//
// A note is made from proven entries and carries its chunk's hash, so it stays true for
// any log with that chunk. It is believed like the rest of an audit's directory. A note
// that is absent or damaged costs time, since its chunk is then read.
package mentions

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

// Dir is where, in an audit's directory, the notes are. It has a file for each segment,
// to which notes are appended in any order. Each is a length, a body and the body's
// CRC-32C. A body is the version, the chunk's number and hash, a keyFilter after its
// length, and then spans.
const (
	Dir     = "mentions"
	version = 1
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func path(dir string, chunk uint64) string {
	return filepath.Join(dir, Dir, fmt.Sprintf("%06d", chunk/segment.Chunks))
}

// A Hasher gives a chunk's true hash, or false if the chunk is partial or has a hole.
type Hasher func(chunk uint64) (merkle.Hash, bool)

// A Note says what one chunk may mention.
type Note struct {
	keys  keyFilter
	spans []byte
}

// MaySign reports false only if no signature in the chunk names the key.
func (n Note) MaySign(key *sig.PublicKey) bool { return n.keys.mayHave(hashKey(key[:])) }

// MayGive reports false only if no import, transfer or addition in the chunk overlaps r.
func (n Note) MayGive(r number.Range) bool {
	first, last := spanOf(r)
	for rest := n.spans; len(rest) >= spanSize; rest = rest[spanSize:] {
		if binary.LittleEndian.Uint64(rest) <= last && first <= binary.LittleEndian.Uint64(rest[8:]) {
			return true
		}
	}
	return false
}

// RuledOut returns, for each of the first so many chunks, whether its note fails a test.
func RuledOut(dir string, chunks uint64, hash Hasher, may func(Note) bool) []bool {
	out := make([]bool, chunks)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for first := uint64(0); first < chunks; first += segment.Chunks {
		group.Go(func() error {
			file, _ := os.ReadFile(path(dir, first)) // then its chunks are read
			for body, rest := cut(file); body != nil; body, rest = cut(rest) {
				r := codec.NewReader(body)
				known := r.Byte() == version
				chunk := r.Uint()
				noted := merkle.Hash(r.Hash())
				note := Note{r.Bytes(), r.Rest()}
				if !known || chunk < first || chunk >= min(chunks, first+segment.Chunks) || may(note) {
					continue
				}
				if want, whole := hash(chunk); whole && want == noted {
					out[chunk] = true
				}
			}
			return nil
		})
	}
	_ = group.Wait() // nothing fails
	return out
}

// cut returns the body of the first note, or nil if it is damaged or there is none.
func cut(file []byte) (body, rest []byte) {
	r := codec.NewReader(file)
	body = r.Bytes()
	sum := r.Take(crc32.Size)
	if len(body) == 0 || len(sum) < crc32.Size || binary.LittleEndian.Uint32(sum) != crc32.Checksum(body, castagnoli) {
		return nil, nil
	}
	return body, r.Rest()
}

// A span is a range as two numbers, of the family and the leading bits of each end. Those
// that overlap have spans that overlap.
const spanSize = 16

func spanOf(r number.Range) (first, last uint64) {
	const familyBits = 3
	family := uint64(r.Family) << (64 - familyBits)
	if r.Family == number.IPv6 {
		return family | r.First.Hi>>familyBits, family | r.Last.Hi>>familyBits
	}
	return family | r.First.Lo, family | r.Last.Lo
}

// A keyFilter is a Bloom filter. About one absent key in 300 passes it.
type keyFilter []byte

const (
	bitsPerKey = 12
	probes     = 7
)

// hashKey needs no secret: keys that an intruder made collide only cost time.
func hashKey(key []byte) uint64 {
	const odd = 0x9e3779b97f4a7c15
	return (binary.LittleEndian.Uint64(key) ^ binary.LittleEndian.Uint64(key[16:])) * odd
}

// bit returns the place of a hash's nth bit.
func (f keyFilter) bit(hash uint64, n uint32) (at uint64, mask byte) {
	place := uint64(uint32(hash>>32)+n*uint32(hash)) * uint64(8*len(f)) >> 32
	return place / 8, 1 << (place % 8)
}

func (f keyFilter) add(hash uint64) {
	for n := range uint32(probes) {
		at, mask := f.bit(hash, n)
		f[at] |= mask
	}
}

func (f keyFilter) mayHave(hash uint64) bool {
	for n := uint32(0); n < probes && len(f) > 0; n++ {
		if at, mask := f.bit(hash, n); f[at]&mask == 0 {
			return false
		}
	}
	return true
}
