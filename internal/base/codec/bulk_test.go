package codec

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPutUintWritesWhatTheStandardLibraryDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for shift := range 65 {
		for _, v := range []uint64{1 << shift, 1<<shift - 1, random.Uint64() >> shift} {
			var b [16]byte
			if got := b[:PutUint(&b, v)]; !bytes.Equal(got, binary.AppendUvarint(nil, v)) {
				t.Errorf("%#x became %x", v, got)
			}
		}
	}
}

func TestUintsStopsWhereAReaderFails(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20000 {
		b := make([]byte, random.IntN(40))
		for i := range b {
			b[i] = []byte{0, 1, 0x7f, 0x80, 0x80, 0x81, 0xff, 0xff}[random.IntN(8)]
		}
		var want []uint64
		for v, at := UintAt(b, 0); at <= len(b); v, at = UintAt(b, at) {
			want = append(want, v)
		}
		got := make([]uint64, 40)
		if got = got[:Uints(got, b)]; !slices.Equal(got, want) {
			t.Fatalf("%x gave %x, not %x", b, got, want)
		}
	}
}
