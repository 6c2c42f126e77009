package segment

import (
	"bytes"
	"slices"
	"testing"
)

func TestATileOfALargeBlockKeepsOnlyItself(t *testing.T) {
	const size = 8 << 10
	entries := slices.Repeat([][]byte{{0}}, ChunkSize)
	for i := range BlockSize {
		entries[i] = bytes.Repeat([]byte{byte(i), byte(i >> 8)}, size/2)
	}
	entries[TileSize+1], entries[TileSize+2] = nil, []byte{}
	dir := t.TempDir()
	write(t, dir, 0, entries)
	var buf Buffer
	tile := buf.Reset(TileSize)
	if err := NewDir(dir).Read(TileSize, tile, &buf); err != nil || !slices.EqualFunc(tile, entries[TileSize:2*TileSize], same) {
		t.Fatalf("the entries differ: %v", err)
	}
	if buf.used > 2*TileSize*size {
		t.Errorf("a tile of %d bytes holds %d", TileSize*size, buf.used)
	}
}
