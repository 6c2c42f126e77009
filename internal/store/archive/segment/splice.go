package segment

import (
	"bytes"
	"slices"

	"meridian.example/cadastre/internal/crypto/merkle"
)

// maxDisputed bounds the blocks that a Splice hashes. Beyond it, a Mender costs little more.
const maxDisputed = blockCount / 4

// Splice guesses the chunk with this hash from copies that are damaged in different blocks, in the memory of room.
// A Mender hashes a whole copy, and its result is then proven, which hashes it again. Splice hashes only the blocks
// on which the copies differ, and leaves any damage that they share for that proof to find.
// It reports true only if it has proven each of the copies to be damaged.
func Splice(root merkle.Hash, copies []*Packed, room []byte) (Packed, bool) {
	base, disputed := copies[0], disputedBlocks(copies)
	isUnlike := func(p *Packed) bool { return p.isHuge() || !bytes.Equal(p.Words, base.Words) }
	if len(disputed) > maxDisputed || rootOfTiles(base.Tiles) != root || slices.ContainsFunc(copies, isUnlike) {
		return Packed{}, false
	}
	m := &Mender{root: root, buf: mendBuffers.Get().(*Buffer), base: base, words: base.Words, tiles: parseTiles(base.Tiles), baseDamaged: true}
	defer m.releaseBuffer()
	damaged := make([]bool, len(copies))
	for _, block := range disputed {
		m.gaps[block] = new(gap)
		for i, p := range copies {
			if m.wrongTiles(block, m.decode(p.block(block), p.Words)) > 0 {
				damaged[i] = true
			} else {
				m.gaps[block].stored = p.block(block)
			}
		}
	}
	if slices.Contains(damaged, false) {
		return Packed{}, false
	}
	return m.Mend(room)
}

// disputedBlocks lists the blocks that some copy stores otherwise than the first.
func disputedBlocks(copies []*Packed) (blocks []int) {
	for block := range blockCount {
		if slices.ContainsFunc(copies[1:], func(p *Packed) bool { return !bytes.Equal(p.block(block), copies[0].block(block)) }) {
			blocks = append(blocks, block)
		}
	}
	return blocks
}
