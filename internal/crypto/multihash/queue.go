package multihash

import "slices"

// queueLength keeps a Queue's copies of typical messages in the nearest cache.
const queueLength = 8 * lanes

// A Queue gathers messages that lie apart, to hash them together. The zero value
// is ready to use, by one goroutine. Keep it for reuse.
type Queue struct {
	Hasher
	data     []byte
	messages []Extent
	targets  []*[32]byte
	sums     [queueLength][32]byte
}

// Add arranges for *sum to be the SHA-256 of prefix followed by data, by the time
// that Flush returns. It has finished with data when it returns.
func (q *Queue) Add(sum *[32]byte, prefix string, data []byte) {
	if !vectorized || blocksOf(len(prefix)+len(data)) > mostBlocks {
		*sum = q.sumAlone(prefix, data)
		return
	}
	if len(q.messages) == 0 {
		q.data = slices.Grow(q.data[:0], Margin)[:Margin]
	}
	start := len(q.data)
	q.data = append(append(q.data, prefix...), data...)
	q.messages = append(q.messages, Extent{uint32(start), uint32(len(q.data))})
	q.targets = append(q.targets, sum)
	if len(q.messages) == queueLength {
		q.Flush()
	}
}

// Flush computes the hashes that are still owed.
func (q *Queue) Flush() {
	q.data = slices.Grow(q.data, Margin)
	q.Sum(q.sums[:], "", q.data[:len(q.data)+Margin], q.messages)
	for i, sum := range q.targets {
		*sum = q.sums[i]
	}
	q.messages, q.targets = q.messages[:0], q.targets[:0]
}
