package multihash

// LongestRow is the most bytes of a message in Rows.
const LongestRow = rowBlocks*block - padding

const rowBlocks = 3

// A Row is the place for one message. Its bytes past the message may be overwritten at will.
type Row = [(rowBlocks + 1) * block]byte

// Rows hashes short messages that its user writes in place, which spares the sorting and the padding in vectors
// that Hasher.Sum needs. The zero value is ready to use, by one goroutine.
type Rows struct {
	hasher Hasher
	// These are by the messages' length in blocks, less one.
	rows    [rowBlocks][lanes]Row
	sums    [rowBlocks][lanes]*[32]byte
	lengths [rowBlocks][lanes]uint8
	used    [rowBlocks]int
}

// Next returns the place for a message of this length. Its SHA-256 is in sum once Flush has returned.
func (r *Rows) Next(length int, sum *[32]byte) *Row {
	n := blocksOf(length) - 1
	if r.used[n] == lanes {
		r.sum(n)
	}
	lane := r.used[n]
	r.used[n], r.sums[n][lane], r.lengths[n][lane] = lane+1, sum, uint8(length)
	return &r.rows[n][lane]
}

// Flush completes every sum.
func (r *Rows) Flush() {
	for n := range r.used {
		r.sum(n)
	}
}

func (r *Rows) sum(n int) {
	used := r.used[n]
	r.used[n] = 0
	if !vectorized || used < fewestForVector {
		for lane, sum := range r.sums[n][:used] {
			*sum = r.hasher.sumAlone("", r.rows[n][lane][:r.lengths[n][lane]])
		}
		return
	}
	for lane, length := range r.lengths[n][:used] {
		pad(r.rows[n][lane][:], int(length))
	}
	r.hasher.sumPadded(r.sums[n][:used], &r.rows[n], n+1)
}
