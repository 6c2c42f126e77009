package codec

import (
	"bytes"
	"encoding/binary"
	"testing"
)

func FuzzOffsetsAgreeWithPackageBinary(f *testing.F) {
	for shift := range 64 {
		for _, v := range []uint64{1 << shift, 1<<(shift+1) - 1, 0xa5c3_96f0_5a3c_690f >> shift} {
			b := binary.AppendUvarint(nil, v)
			padded := append(bytes.Clone(b), 0)
			padded[len(b)-1] |= 0x80
			for _, b := range [][]byte{b, b[:len(b)-1], padded} {
				f.Add(b)
				f.Add(append(bytes.Repeat(b, 2), make([]byte, 200)...))
			}
		}
	}
	f.Fuzz(func(t *testing.T, rest []byte) {
		b := append([]byte{0xff}, rest...)
		want, n := binary.Uvarint(rest)
		valid := n > 0 && bytes.Equal(binary.AppendUvarint(nil, want), rest[:n])
		got, next := UintAt(b, 1)
		if valid != (next <= len(b)) || valid && (got != want || next != 1+n) {
			t.Fatalf("UintAt gives %d up to %d", got, next)
		}
		fits := valid && want <= uint64(len(b)-next)
		if start, end := BytesAt(b, 1); fits != (end <= len(b)) || fits && (start != next || end != next+int(want)) {
			t.Fatalf("BytesAt gives %d to %d", start, end)
		}
		if _, end := UintAt(b, next); end <= len(b) && SkipPairAt(b, 1) != end {
			t.Fatalf("SkipPairAt gives %d, not %d", SkipPairAt(b, 1), end)
		}
	})
}
