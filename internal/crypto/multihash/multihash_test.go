package multihash

import (
	"crypto/sha512"
	"math/rand/v2"
	"testing"
)

func TestSum512AgreesWithTheStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for n := range 40 {
		messages, sums := make([]Message, n), make([][64]byte, n)
		for i := range messages {
			_, _ = random.Read(messages[i][:])
		}
		new(Hasher512).Sum(sums, messages)
		for i := range messages {
			if sums[i] != sha512.Sum512(messages[i][:]) {
				t.Fatalf("message %d of %d has the wrong hash", i, n)
			}
		}
	}
}

// BenchmarkSum512 hashes 32 messages.
func BenchmarkSum512(b *testing.B) {
	messages, sums := make([]Message, 32), make([][64]byte, 32)
	h := new(Hasher512)
	for b.Loop() {
		h.Sum(sums, messages)
	}
}
