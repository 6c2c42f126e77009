//go:build goexperiment.simd && amd64

package multihash

import (
	"math/bits"
	"simd/archsimd"
)

// mostLevels is how far a lane climbs at once: sixteen lanes then cover 2,048 nodes.
const mostLevels = 7

// climbVectors replaces a level of a tree with a higher one, as far as vectors pay.
func (h *Hasher) climbVectors(nodes [][32]byte) [][32]byte {
	w := &h.work
	if !wide {
		for ; vectorized && len(nodes) >= 2*lanes; nodes = nodes[:len(nodes)/2] {
			w.parentsInPairs(nodes)
		}
		return nodes
	}
	w.prepare()
	for len(nodes) > lanes {
		levels := min(mostLevels, bits.Len(uint(len(nodes)/lanes))-1)
		for first := 0; first < len(nodes)>>levels; first += lanes {
			w.climb(&w.after, nodes[first<<levels:], 1<<levels, levels)
			var roots [lanes]*[32]byte
			for lane := range roots {
				roots[lane] = &nodes[first+lane]
			}
			w.store(&roots, &w.after)
		}
		nodes = nodes[:len(nodes)>>levels]
	}
	archsimd.ClearAVXUpperBits()
	return nodes
}

// climb hashes sixteen subtrees, which start stride nodes apart. Each has a lane to
// itself, so only their lowest level is ever transposed.
func (w *vectorWorkspace) climb(roots *state, nodes [][32]byte, stride, levels int) {
	children := &w.children[levels-1]
	if levels == 1 {
		var rows [lanes]*[block]byte
		for lane := range rows {
			rows[lane] = pairAt(nodes, lane*stride)
		}
		w.load(children, &rows)
	} else {
		w.climb((*state)(children[:8]), nodes, stride, levels-1)
		w.climb((*state)(children[8:]), nodes[1<<(levels-1):], stride, levels-1)
	}
	// The prefix moves every word along by a byte, and the last byte into a second block.
	before := archsimd.BroadcastInt32x16(int32(nodePrefix[0]))
	// An unsigned ShiftAllRight gets its count by an SSE instruction, which among these stalls Intel's cores.
	oneByte := archsimd.BroadcastUint32x16(8)
	for i := range children {
		w.schedule[i] = children[i].AsUint32x16().ShiftRight(oneByte).AsInt32x16().Or(before.ShiftAllLeft(24))
		before = children[i]
	}
	w.compress(&w.state, &w.initial)
	zero := archsimd.BroadcastInt32x16(0)
	for i := 1; i < 15; i++ {
		w.schedule[i] = zero
	}
	w.schedule[0] = children[15].ShiftAllLeft(24).Or(archsimd.BroadcastInt32x16(0x80 << 16))
	w.schedule[15] = archsimd.BroadcastInt32x16(8 * (1 + block))
	w.compress(roots, &w.state)
}
