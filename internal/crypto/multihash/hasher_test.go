package multihash

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"
)

func TestQueueAgreesWithTheStandardLibraryAtEveryLength(t *testing.T) { checkQueue(t) }
func TestBytesAroundAMessageDoNotShowInItsHash(t *testing.T)          { checkSum(t) }
func TestRootAgreesWithTheChecksumDatabaseAtEveryHeight(t *testing.T) { checkRoot(t) }

// One Queue serves every round, so that an earlier message could show through.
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

// The messages overlap, and some touch the ends of their slice.
func checkSum(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random, h := rand.New(source), new(Hasher)
	for round := range 2000 {
		data, prefix := make([]byte, 1+random.IntN(2*mostBlocks*block)), make([]byte, round%(Margin+3))
		_, _ = source.Read(data)
		_, _ = source.Read(prefix)
		messages := make([]Extent, random.IntN(80))
		for i := range messages {
			start := random.IntN(len(data))
			messages[i] = Extent{uint32(start), uint32(start + random.IntN(len(data)-start+1))}
		}
		sums := make([][32]byte, len(messages))
		h.Sum(sums, string(prefix), data, messages)
		for i, m := range messages {
			if sums[i] != sha256.Sum256(slices.Concat(prefix, data[m.Start:m.End])) {
				t.Fatalf("round %d: %v of %d bytes, after a prefix of %d, has the wrong hash", round, m, len(data), len(prefix))
			}
		}
	}
}

func checkRoot(t *testing.T) {
	var plain func(nodes [][32]byte) tlog.Hash
	plain = func(nodes [][32]byte) tlog.Hash {
		if len(nodes) == 1 {
			return nodes[0]
		}
		return tlog.NodeHash(plain(nodes[:len(nodes)/2]), plain(nodes[len(nodes)/2:]))
	}
	source, h := rand.NewChaCha8([32]byte{}), new(Hasher)
	for height := range 15 {
		nodes := make([][32]byte, 1<<height)
		for i := range nodes {
			_, _ = source.Read(nodes[i][:])
		}
		want := plain(nodes)
		if h.Root(nodes) != want {
			t.Errorf("the tree of height %d has the wrong root", height)
		}
	}
}

func BenchmarkSum256(b *testing.B) {
	const count = 2048
	h, sums := new(Queue), make([][32]byte, count)
	each := func(name string, hash func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				hash()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/hash")
		})
	}
	for _, length := range []int{130, 210} {
		data, messages := make([]byte, count*length+2*Margin), make([]Extent, count)
		for i := range messages {
			messages[i] = Extent{uint32(Margin + i*length), uint32(Margin + (i+1)*length)}
		}
		each(fmt.Sprint("library/", length), func() {
			for i, m := range messages {
				sums[i] = sha256.Sum256(data[m.Start:m.End])
			}
		})
		each(fmt.Sprint("queue/", length), func() {
			for i, m := range messages {
				h.Add(&sums[i], "\x00", data[m.Start:m.End])
			}
		})
		each(fmt.Sprint("in-place/", length), func() { h.Sum(sums, "\x00", data, messages) })
	}
	each("node", func() { h.Root(sums) })
}

func BenchmarkRoot(b *testing.B) {
	var h Hasher
	leaves := make([][32]byte, 2048)
	for b.Loop() {
		h.Root(leaves)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(leaves)), "ns/node")
}
