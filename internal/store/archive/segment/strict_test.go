package segment

import (
	"bytes"
	"errors"
	"slices"
	"testing"
)

func TestAStrictReadDecodesNoBlockOverItsLimit(t *testing.T) {
	entries := slices.Repeat([][]byte{{0}}, ChunkSize)
	for i := range BlockSize {
		entries[i] = bytes.Repeat([]byte{byte(i)}, 512)
	}
	dir := t.TempDir()
	write(t, dir, 0, entries)
	for first, fits := range map[uint64]bool{0: false, BlockSize: true} {
		buf := Buffer{Limit: 1 << 20, Strict: true}
		err := NewDir(dir).Read(first, buf.Reset(BlockSize), &buf)
		if (err == nil) != fits || errors.Is(err, ErrLimit) == fits || buf.Full() == fits || (len(buf.slabs) > 0) != fits {
			t.Errorf("the block at %d: got %v, full %t, and %d slabs", first, err, buf.Full(), len(buf.slabs))
		}
	}
}
