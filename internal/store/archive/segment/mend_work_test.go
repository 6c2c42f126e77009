package segment

import (
	"bytes"
	"encoding/binary"
	"testing"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/logtest"
)

// junkOf returns p with six words altered, and with blocks that use those words and
// hold entries of this length.
func junkOf(p *Packed, length int) *Packed {
	var e blockEncoder
	for range BlockSize {
		e.put(colKind, kindWhole)
		e.putBytes(make([]byte, length))
	}
	e.columns[colLow] = []byte{0, 2, 4, 6, 8, 10}
	e.columns[colRandom] = make([]byte, BlockSize*length/24) // so that it may claim so much
	block := binary.AppendUvarint(nil, uint64(BlockSize*length))
	for i, column := range e.columns {
		block = appendColumn(block, column, compressorsFor(i, len(column)), new([]byte))
	}
	junk := &Packed{Words: bytes.Clone(p.Words), Tiles: p.Tiles, Blocks: make([]byte, tableLen)}
	for _, n := range e.columns[colLow] {
		junk.Words[int(n)*wordLen]++
	}
	for i := range blockCount {
		junk.Blocks = append(junk.Blocks, block...)
		endBlock(junk.Blocks, i)
	}
	return junk
}

func TestJunkBlocksAreNotDecodedUnderEveryMixtureOfWords(t *testing.T) {
	t.Parallel()
	entries := logtest.Tiny(0, 0, ChunkSize)
	copy(entries, logtest.Mixed(3, BlockSize))
	whole := packOf(t, entries, nil)
	damaged := packOf(t, entries, func(e []byte) []byte { return append(e, 1) }, 9000)
	for _, length := range []int{100, 400, 8000} {
		junk := junkOf(whole, length)
		// One pass over a copy counts its columns and its entries.
		pass := min(ChunkSize*length*9/4, 2*maxMendedChunk) + 1<<20
		m := NewMender(merkle.RootOf(entries, 0, nil))
		m.Add(junk)
		if bad, _ := m.Add(whole); bad || m.decoded > pass+8<<20 {
			t.Errorf("entries of %d bytes: beside a whole copy, %d MiB were decoded; it was called damaged: %v", length, m.decoded>>20, bad)
		}
		if length == 100 {
			continue // this much junk is hardly past the budget
		}
		m = NewMender(merkle.RootOf(entries, 0, nil))
		m.Add(junk)
		m.Add(damaged)
		if m.decoded > 3*pass+maxTried+8<<20 {
			t.Errorf("entries of %d bytes: beside a damaged copy, %d MiB were decoded", length, m.decoded>>20)
		}
	}
}
