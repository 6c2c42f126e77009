// Package multihash computes the SHA-2 hashes of many short messages.
//
// One hash is a chain of steps that each wait for the last, but separate hashes
// can share the lanes of a vector. A build with GOEXPERIMENT=simd does that on a
// processor with AVX-512, and on one with only the SHA instructions it takes two
// SHA-256 hashes in turn. Otherwise the standard library gives the same results.
package multihash

import "crypto/sha512"

// A Message is what Ed25519 hashes: R, the public key and a digest. It fits in
// one block of SHA-512.
type Message [96]byte

// A Hasher512 computes SHA-512 hashes, for one goroutine. The zero value is ready to
// use. Allocate it by itself, so that it starts on a cache line.
type Hasher512 struct {
	work workspace512
}

// Sum sets sums[i] to the SHA-512 of messages[i].
func (h *Hasher512) Sum(sums [][64]byte, messages []Message) {
	for i := h.work.sumVectors(sums, messages); i < len(messages); i++ {
		sums[i] = sha512.Sum512(messages[i][:])
	}
}
