package packing

import (
	"bytes"
	"slices"
	"testing"
)

func TestABlockComesBackWholeOrIsRefused(t *testing.T) {
	for _, size := range []int{0, 1, 255, 256, 1 << 20, 3<<20 + 1} {
		plain := bytes.Repeat([]byte("record "), size)[:size]
		packed := Pack(nil, plain)
		if got, err := Unpack(nil, packed, size); err != nil || !bytes.Equal(got, plain) {
			t.Errorf("%d bytes came back as %d: %v", size, len(got), err)
		}
		if size == 0 {
			continue
		}
		for name, bad := range map[string][]byte{"cut short": packed[:len(packed)-1], "twice": slices.Concat(packed, packed), "longer": Pack(nil, append(plain, 0))} {
			if _, err := Unpack(nil, bad, size); err == nil {
				t.Errorf("%d bytes, %s: it was taken", size, name)
			}
		}
	}
}
