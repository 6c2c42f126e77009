package multihash

import (
	"crypto/sha256"
	"slices"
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
// goroutine. It is 12 KiB, so keep it for reuse.
type Hasher struct {
	// On the heap, a Hasher starts on a cache line, and so then does all of this.
	work vectorWorkspace
	// byBlocks lists the messages of a call by their length in blocks, less one.
	byBlocks [mostBlocks][]int32
	order    []int32
	joined   []byte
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

func (h *Hasher) sumAlone(prefix string, data []byte) [32]byte {
	// One pass over a copy is cheaper than a streaming hash.
	h.joined = append(append(h.joined[:0], prefix...), data...)
	return sha256.Sum256(h.joined)
}

// Root returns the RFC 6962 hash of the tree over these nodes, whose number must
// be a power of two. It overwrites them.
func (h *Hasher) Root(nodes [][32]byte) [32]byte {
	nodes = h.climbVectors(nodes)
	var message [len(nodePrefix) + 64]byte
	copy(message[:], nodePrefix)
	for ; len(nodes) > 1; nodes = nodes[:len(nodes)/2] {
		for i := range len(nodes) / 2 {
			*(*[32]byte)(message[1:]), *(*[32]byte)(message[33:]) = nodes[2*i], nodes[2*i+1]
			nodes[i] = sha256.Sum256(message[:])
		}
	}
	return nodes[0]
}
