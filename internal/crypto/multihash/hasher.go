package multihash

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"hash"
	"slices"
	"unsafe"
)

const (
	lanes   = 16
	block   = sha256.BlockSize
	padding = 9 // at least: a marker and the length

	// Longer messages are too rare to fill a vector.
	mostBlocks = 12
	// A vector costs the same however few of its lanes are in use.
	fewestForVector = 6

	// Margin is how many bytes must lie before and after a message, in its slice,
	// for it to be hashed quickly. Their values do not matter.
	Margin = block

	nodePrefix = "\x01" // of RFC 6962
)

// An Extent is the bytes from Start up to End of some slice.
type Extent struct{ Start, End uint32 }

// A Hasher computes SHA-256 hashes. The zero value is ready to use, by one
// goroutine. It is some 30 KiB, so keep it for reuse.
type Hasher struct {
	// On the heap, a Hasher starts on a cache line, and so then does all of this.
	work vectorWorkspace //nolint:unused,nolintlint // only the vector build uses it
	// byBlocks lists the messages of a call by their length in blocks, less one.
	byBlocks [mostBlocks][]int32
	order    []int32

	alone      stateHash
	row, saved []byte
}

func blocksOf(length int) int { return (length + padding + block - 1) / block }

// Sum sets sums[i] to the SHA-256 of prefix followed by the bytes of data at
// messages[i]. It reads them where they lie, and they may overlap.
func (h *Hasher) Sum(sums [][32]byte, prefix string, data []byte, messages []Extent) {
	together := vectorized && len(messages) >= fewestForVector && len(prefix) <= Margin
	for i, m := range messages {
		blocks := blocksOf(len(prefix) + int(m.End-m.Start))
		if together && blocks <= mostBlocks && m.Start >= Margin && int(m.End)+Margin <= len(data) {
			h.byBlocks[blocks-1] = append(h.byBlocks[blocks-1], int32(i))
		} else {
			sums[i] = h.sumAlone(prefix, data[m.Start:m.End])
		}
	}
	// A vector takes as long as its longest message, so like goes with like.
	h.order = h.order[:0]
	for i, list := range slices.Backward(h.byBlocks[:]) {
		h.order = append(h.order, list...)
		h.byBlocks[i] = list[:0]
	}
	if len(h.order) > 0 {
		h.sumVectors(sums, prefix, data, messages, h.order)
	}
}

// A stateHash is a hash of the standard library, all of which can save their state.
type stateHash interface {
	hash.Hash
	encoding.BinaryAppender
}

// sumAlone uses the standard library. It pads the message itself and reads the hash from
// the saved state, which takes a quarter less time than sha256.Sum256 for a short message.
func (h *Hasher) sumAlone(prefix string, data []byte) [32]byte {
	if h.alone == nil {
		h.alone = sha256.New().(stateHash)
	}
	length := len(prefix) + len(data)
	if len(h.row) < length+2*block {
		h.row = make([]byte, 2*length+2*block)
	}
	copy(h.row, prefix)
	copy(h.row[len(prefix):], data)
	h.alone.Reset()
	h.alone.Write(h.row[:pad(h.row, length)*block])
	h.saved, _ = h.alone.AppendBinary(h.saved[:0]) // never fails
	const header = len("sha\x03")
	return [32]byte(h.saved[header:])
}

// pad ends the message in row[:length], and returns its length in blocks. The row
// must have a block to spare, beyond those.
func pad(row []byte, length int) (blocks int) {
	blocks = blocksOf(length)
	*(*[block]byte)(row[length+1:]) = [block]byte{}
	row[length] = 0x80
	binary.BigEndian.PutUint64(row[blocks*block-8:], 8*uint64(length))
	return blocks
}

// pairAt is nodes i and i+1 as one block.
func pairAt(nodes [][32]byte, i int) *[block]byte {
	// Go cannot convert between these two arrays, which have the same bytes.
	return (*[block]byte)(unsafe.Pointer((*[2][32]byte)(nodes[i : i+2])))
}

// Root returns the RFC 6962 hash of the tree over these nodes, whose number must
// be a power of two. It overwrites them.
func (h *Hasher) Root(nodes [][32]byte) [32]byte {
	nodes = h.climbVectors(nodes)
	for ; len(nodes) > 1; nodes = nodes[:len(nodes)/2] {
		for i := range len(nodes) / 2 {
			nodes[i] = h.sumAlone(nodePrefix, pairAt(nodes, 2*i)[:])
		}
	}
	return nodes[0]
}
