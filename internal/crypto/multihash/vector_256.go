//go:build goexperiment.simd && amd64

package multihash

import (
	"encoding/binary"
	"simd/archsimd"
	"slices"
)

const rounds256 = 64

// words holds one word of each of sixteen messages. It is signed because only then
// does the compiler fuse logical operations on three values into one instruction.
type words = archsimd.Int32x16

type state = [8]words

type vectorWorkspace struct {
	schedule, round       [rounds256]words
	scratch               [lanes]words
	initial, state, after state
	three, ten            archsimd.Uint32x16
	// children holds the pair of nodes that is being made at each level of a tree.
	children [mostLevels][lanes]words
	rows     [lanes]row // for sumInPairs
	ready    bool
}

var (
	lowHalves  = [lanes]uint32{0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23}
	highHalves = [lanes]uint32{8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31}
	reversal   = func() (r [block]int8) {
		for i := range r {
			r[i] = int8(i%16 ^ 3)
		}
		return r
	}()
)

func (w *vectorWorkspace) prepare() {
	if w.ready {
		return
	}
	k := derive()
	for i := range w.round {
		w.round[i] = archsimd.BroadcastInt32x16(int32(k.round256[i]))
	}
	for i := range w.initial {
		w.initial[i] = archsimd.BroadcastInt32x16(int32(k.initial256[i]))
	}
	w.three, w.ten = archsimd.BroadcastUint32x16(3), archsimd.BroadcastUint32x16(10)
	w.ready = true
}

// sumVectors hashes the messages that order lists, longest first. Each has its margins.
func (h *Hasher) sumVectors(sums [][32]byte, prefix string, data []byte, messages []Extent, order []int32) {
	if !wide {
		h.work.sumInPairs(sums, prefix, data, messages, order)
		return
	}
	h.work.prepare()
	var head [block + 4]byte
	copy(head[:], prefix)
	for group := range slices.Chunk(order, lanes) {
		var starts, lengths [lanes]int32
		var targets [lanes]*[32]byte
		for lane := range lanes {
			i := group[min(lane, len(group)-1)] // spare lanes repeat the last message
			m := messages[i]
			starts[lane] = int32(m.Start) - int32(len(prefix))
			lengths[lane] = int32(m.End) - starts[lane]
			targets[lane] = &sums[i]
		}
		h.work.sumAbreast(&head, len(prefix), data, &starts, &lengths)
		h.work.store(&targets, &h.work.state)
	}
	archsimd.ClearAVXUpperBits()
}

// sumPadded hashes as many rows as there are sums. Each has so many blocks.
func (h *Hasher) sumPadded(sums []*[32]byte, rows *[lanes]Row, blocks int) {
	var unwanted [32]byte
	var targets [lanes]*[32]byte
	for lane := copy(targets[:], sums); lane < lanes; lane++ {
		targets[lane] = &unwanted
	}
	if !wide {
		for lane, k := 0, deriveForPairs(); lane < len(sums); lane += 2 {
			sumRows(targets[lane], targets[lane+1], rows[lane][:], rows[lane+1][:], blocks, k)
		}
		return
	}
	w := &h.work
	w.prepare()
	from := &w.initial
	for b := range blocks {
		var each [lanes]*[block]byte
		for lane := range rows {
			each[lane] = (*[block]byte)(rows[lane][b*block:])
		}
		w.load((*[lanes]words)(w.schedule[:]), &each)
		w.compress(&w.state, from)
		from = &w.state
	}
	w.store(&targets, &w.state)
	archsimd.ClearAVXUpperBits()
}

// sumAbreast leaves in w.state the hashes of sixteen messages. It reads whole blocks
// of data, and then puts the prefix and the padding in place of the bytes around
// each message, which costs less than copying the messages.
func (w *vectorWorkspace) sumAbreast(prefix *[block + 4]byte, prefixLen int, data []byte, starts, lengths *[lanes]int32) {
	most, fewest := blocksOf(int(lengths[0])), blocksOf(int(lengths[lanes-1]))
	from := &w.initial
	for b := range most {
		var rows [lanes]*[block]byte
		for lane, start := range starts {
			// A block past the end of data holds nothing but padding, so any bytes will do.
			at := min(int(start)+b*block, len(data)-block)
			rows[lane] = (*[block]byte)(data[at : at+block])
		}
		w.load((*[lanes]words)(w.schedule[:]), &rows)
		if b == 0 {
			w.putPrefix(prefix, prefixLen)
		}
		if b >= fewest-2 {
			w.pad(lengths, b)
		}
		if b < fewest {
			w.compress(&w.state, from)
		} else {
			w.compress(&w.after, from)
			w.keepUnfinished(lengths, b)
		}
		from = &w.state
	}
}

func (w *vectorWorkspace) putPrefix(prefix *[block + 4]byte, length int) {
	for at := 0; at < length; at += 4 {
		kept := archsimd.BroadcastInt32x16(int32(^uint32(0) >> (8 * (length - at))))
		word := archsimd.BroadcastInt32x16(int32(binary.BigEndian.Uint32(prefix[at:])))
		w.schedule[at/4] = w.schedule[at/4].And(kept).Or(word)
	}
}

// pad applies section 5.1.1 of FIPS 180-4 to block b of each message.
func (w *vectorWorkspace) pad(lengths *[lanes]int32, b int) {
	const wordBits, blockBits = 32, 8 * block
	all := archsimd.BroadcastInt32x16
	bits := archsimd.LoadInt32x16(lengths).Mul(all(8))
	left := bits.Sub(all(int32(b * blockBits))) // the message's bits from the next word on
	isLast := left.Less(all(blockBits - 2*wordBits))
	if left.Less(all(blockBits)).ToBits() == 0 {
		return
	}
	ones, marker, step, zero := all(-1).AsUint32x16(), all(-1<<31).AsUint32x16(), all(wordBits), all(0)
	for i := range 16 {
		// A shift by more than 31 gives zero, and so does one by a negative number.
		beyond := ones.ShiftRight(left.Max(zero).AsUint32x16()).AsInt32x16()
		w.schedule[i] = w.schedule[i].Or(beyond).Xor(beyond).Or(marker.ShiftRight(left.AsUint32x16()).AsInt32x16())
		left = left.Sub(step)
	}
	w.schedule[15] = bits.Merge(w.schedule[15], isLast)
}

// keepUnfinished takes w.after as the state of the messages that have a block b.
func (w *vectorWorkspace) keepUnfinished(lengths *[lanes]int32, b int) {
	has := archsimd.LoadInt32x16(lengths).Greater(archsimd.BroadcastInt32x16(int32(b*block - padding)))
	for i := range w.state {
		w.state[i] = w.after[i].Merge(w.state[i], has)
	}
}

// load puts word i of every row in to[i]. Four perfect shuffles do that to 256 values.
func (w *vectorWorkspace) load(to *[lanes]words, rows *[lanes]*[block]byte) {
	low, high := archsimd.LoadUint32x16(&lowHalves), archsimd.LoadUint32x16(&highHalves)
	bigEndian := archsimd.LoadInt8x64(&reversal)
	for i := range 4 {
		a := archsimd.LoadUint8x64(rows[i]).PermuteOrZeroGrouped(bigEndian).AsInt32x16()
		b := archsimd.LoadUint8x64(rows[i+4]).PermuteOrZeroGrouped(bigEndian).AsInt32x16()
		c := archsimd.LoadUint8x64(rows[i+8]).PermuteOrZeroGrouped(bigEndian).AsInt32x16()
		d := archsimd.LoadUint8x64(rows[i+12]).PermuteOrZeroGrouped(bigEndian).AsInt32x16()
		a, b, c, d = a.ConcatPermute(c, low), a.ConcatPermute(c, high), b.ConcatPermute(d, low), b.ConcatPermute(d, high)
		w.scratch[4*i], w.scratch[4*i+1] = a.ConcatPermute(c, low), a.ConcatPermute(c, high)
		w.scratch[4*i+2], w.scratch[4*i+3] = b.ConcatPermute(d, low), b.ConcatPermute(d, high)
	}
	for i := range 4 {
		a, b, c, d := w.scratch[i], w.scratch[i+4], w.scratch[i+8], w.scratch[i+12]
		a, b, c, d = a.ConcatPermute(c, low), a.ConcatPermute(c, high), b.ConcatPermute(d, low), b.ConcatPermute(d, high)
		to[4*i], to[4*i+1] = a.ConcatPermute(c, low), a.ConcatPermute(c, high)
		to[4*i+2], to[4*i+3] = b.ConcatPermute(d, low), b.ConcatPermute(d, high)
	}
}

// store writes each lane of s as a hash. Three perfect shuffles leave two in each vector.
func (w *vectorWorkspace) store(sums *[lanes]*[32]byte, s *state) {
	low, high := archsimd.LoadUint32x16(&lowHalves), archsimd.LoadUint32x16(&highHalves)
	a, b, c, d, e, f, g, h := s[0], s[1], s[2], s[3], s[4], s[5], s[6], s[7]
	for range 3 {
		a, b, c, d, e, f, g, h = a.ConcatPermute(e, low), a.ConcatPermute(e, high), b.ConcatPermute(f, low), b.ConcatPermute(f, high),
			c.ConcatPermute(g, low), c.ConcatPermute(g, high), d.ConcatPermute(h, low), d.ConcatPermute(h, high)
	}
	t := &w.scratch
	t[0], t[1], t[2], t[3], t[4], t[5], t[6], t[7] = a, b, c, d, e, f, g, h
	bigEndian := archsimd.LoadInt8x64(&reversal)
	for i := range lanes / 2 {
		two := t[i].AsUint8x64().PermuteOrZeroGrouped(bigEndian)
		two.GetLo().Store(sums[2*i])
		two.GetHi().Store(sums[2*i+1])
	}
}
