// Package multihash computes the SHA-2 hashes of many short messages.
//
// One hash is a chain of steps that each wait for the last, but separate hashes
// can share the lanes of a vector. A build with GOEXPERIMENT=simd does that on a
// processor with AVX-512, and on one with only the SHA instructions it takes two
// SHA-256 hashes in turn. Otherwise the standard library gives the same results.
package multihash

import (
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
)

// A Message is what Ed25519 hashes: R, the public key and a digest. It fits in
// one block of SHA-512.
type Message [96]byte

// Sum512 sets sums[i] to the SHA-512 of messages[i].
func Sum512(sums [][64]byte, messages []Message) {
	for i := sum512Vectors(sums, messages); i < len(messages); i++ {
		sums[i] = sha512.Sum512(messages[i][:])
	}
}

const (
	lanes      = 16
	block      = sha256.BlockSize
	mostBlocks = 6
	padding    = 9 // at least: a marker and the length
	// A vector costs the same however few of its lanes are in use.
	fewestForVector = 4
)

// A Queue computes SHA-256 hashes in groups of sixteen. The zero value is ready to
// use, by one goroutine. It is 50 KiB, so keep it for reuse.
type Queue struct {
	// On the heap, a Queue starts on a cache line, and so then does all of this.
	work   vectorWorkspace
	groups [mostBlocks]group // by the messages' length in blocks, less one
	long   []byte
}

// A group is messages that take the same number of blocks, already padded.
type group struct {
	rows    [lanes][(mostBlocks + 1) * block]byte // the spare block makes padding simple
	sums    [lanes]*[32]byte
	lengths [lanes]uint16
	count   int
	_       [24]byte // up to a cache line
}

// Add arranges for *sum to be the SHA-256 of prefix followed by data, by the time
// that Flush returns. It has finished with data when it returns.
func (q *Queue) Add(sum *[32]byte, prefix string, data []byte) {
	length := len(prefix) + len(data)
	blocks := (length + padding + block - 1) / block
	if !vectorized || blocks > mostBlocks {
		q.long = append(append(q.long[:0], prefix...), data...)
		*sum = sha256.Sum256(q.long)
		return
	}
	g := &q.groups[blocks-1]
	row := &g.rows[g.count]
	if len(prefix) == 1 { // as in a Merkle tree, where a call would show
		row[0] = prefix[0]
	} else {
		copy(row[:], prefix)
	}
	copy(row[len(prefix):], data)
	*(*[block]byte)(row[length+1:]) = [block]byte{}
	row[length] = 0x80
	binary.BigEndian.PutUint64(row[blocks*block-8:], 8*uint64(length))
	g.sums[g.count], g.lengths[g.count] = sum, uint16(length)
	if g.count++; g.count == lanes {
		q.finish(g, blocks)
	}
}

// Flush computes the hashes that are still owed.
func (q *Queue) Flush() {
	for i := range q.groups {
		q.finish(&q.groups[i], i+1)
	}
}

func (q *Queue) finish(g *group, blocks int) {
	if g.count >= fewestForVector {
		q.work.sum256(g, blocks)
	} else {
		for i, sum := range g.sums[:g.count] {
			*sum = sha256.Sum256(g.rows[i][:g.lengths[i]])
		}
	}
	g.count = 0
}
