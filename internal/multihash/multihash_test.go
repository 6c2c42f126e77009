package multihash

import (
	"crypto/sha256"
	"crypto/sha512"
	"fmt"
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
		Sum512(sums, messages)
		for i := range messages {
			if sums[i] != sha512.Sum512(messages[i][:]) {
				t.Fatalf("message %d of %d has the wrong hash", i, n)
			}
		}
	}
}

func TestQueueAgreesWithTheStandardLibraryAtEveryLength(t *testing.T) { checkQueue(t) }

// One Queue serves every round, so that a row's earlier message could show through.
func checkQueue(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random, q := rand.New(source), new(Queue)
	buffer := make([]byte, (mostBlocks+2)*block)
	for longest := range buffer {
		n := 1 + random.IntN(200)
		got, want := make([][32]byte, n), make([][32]byte, n)
		for i := range n {
			message := buffer[:[]int{longest, random.IntN(longest + 1)}[i%2]]
			_, _ = source.Read(message)
			want[i] = sha256.Sum256(message)
			cut := min(len(message), []int{0, 1, 19}[i%3])
			q.Add(&got[i], string(message[:cut]), message[cut:])
		}
		q.Flush()
		for i := range n {
			if got[i] != want[i] {
				t.Fatalf("message %d of %d, of up to %d bytes, has the wrong hash", i, n, longest)
			}
		}
	}
}

// BenchmarkSum512 hashes 32 messages.
func BenchmarkSum512(b *testing.B) {
	messages, sums := make([]Message, 32), make([][64]byte, 32)
	for b.Loop() {
		Sum512(sums, messages)
	}
}

func BenchmarkSum256(b *testing.B) {
	for _, length := range []int{65, 200} {
		data, q, sum := make([]byte, length), new(Queue), new([32]byte)
		b.Run(fmt.Sprint("library/", length), func(b *testing.B) {
			for b.Loop() {
				*sum = sha256.Sum256(data)
			}
		})
		b.Run(fmt.Sprint("queue/", length), func(b *testing.B) {
			for b.Loop() {
				q.Add(sum, "\x00", data[1:])
			}
		})
	}
}
