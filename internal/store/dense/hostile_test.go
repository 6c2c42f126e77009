package dense

import (
	"bytes"
	"encoding/binary"
	"errors"
	"runtime"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
)

// unpacked returns the same columns as they are, so that a changed byte is one changed symbol, and gets past the library.
func unpacked(coded []byte) []byte {
	r, b := newReader(coded, MaxCoded), []byte{Version}
	for p, columns := range r.columns {
		var used uint64
		var all []byte
		for context, c := range columns {
			if len(c) > 0 {
				all = binary.AppendUvarint(binary.AppendUvarint(all, uint64(context)), uint64(len(c)))
				all, used = codec.AppendBytes(append(all, asItIs), c), used+1
			}
		}
		b = append(binary.AppendUvarint(codec.AppendBytes(b, r.bits[p].bytes), used), all...)
	}
	return b
}

// decodeAny may fail, or give other bytes, which its caller would hash. It may not panic, or give too many.
func decodeAny(t *testing.T, prelude, chunk, piece []byte, count, length int) {
	p, err := ReadPrelude(prelude)
	if err != nil {
		return
	}
	if entries, err := p.DecodeChunk(0, count, chunk); err == nil && len(entries) != count {
		t.Errorf("%d entries, and not %d", len(entries), count)
	}
	if b, err := p.DecodePiece(length, piece); err == nil && len(b) != length {
		t.Errorf("%d bytes, and not %d", len(b), length)
	}
}

func (x sample) coded() [3][]byte {
	p := must(ReadPrelude(x.prelude))
	return [3][]byte{x.prelude, must(p.EncodeChunk(0, x.entries)), must(p.EncodePiece(x.piece))}
}

func TestSpoiledBytesNeverPanic(t *testing.T) {
	for seed := range uint64(6) {
		s, x := newSampler(seed), newSample(seed, 40)
		packed := x.coded()
		plain := [3][]byte{unpacked(packed[0]), unpacked(packed[1]), unpacked(packed[2])}
		for range 500 {
			b, i := oneOf(s, packed, plain, plain), s.IntN(3)
			b[i] = s.spoil(b[i])
			decodeAny(t, b[0], b[1], b[2], len(x.entries), len(x.piece))
		}
		// And bytes that were meant for another prelude, or as another thing.
		decodeAny(t, newSample(seed+1, 400).prelude, packed[1], packed[2], len(x.entries), len(x.piece))
		decodeAny(t, packed[0], packed[2], packed[1], len(x.entries), len(x.piece))
	}
}

func FuzzDecode(f *testing.F) {
	for seed, count := range []int{6, 12, 150} {
		x := newSample(uint64(seed), count)
		b := x.coded()
		f.Add(b[0], b[1], b[2], uint16(count), uint16(len(x.piece)))
		f.Add(unpacked(b[0]), unpacked(b[1]), unpacked(b[2]), uint16(count), uint16(len(x.piece)))
	}
	f.Fuzz(func(t *testing.T, prelude, chunk, piece []byte, count, length uint16) {
		decodeAny(t, prelude, chunk, piece, int(count), int(length))
	})
}

func TestBytesThatAreCutShortOrOfAnotherVersionAreRefused(t *testing.T) {
	x := newSample(1, 20)
	coded, p := x.coded(), must(ReadPrelude(x.prelude))
	for i, decode := range []func([]byte) error{
		func(b []byte) error { return second(ReadPrelude(b)) },
		func(b []byte) error { return second(p.DecodeChunk(0, len(x.entries), b)) },
		func(b []byte) error { return second(p.DecodePiece(len(x.piece), b)) },
	} {
		b := coded[i]
		for n := 0; n < len(b); n += 7 {
			if decode(b[:n]) == nil {
				t.Errorf("form %d was taken with %d of its %d bytes", i, n, len(b))
			}
		}
		if decode(append(bytes.Clone(b), 0)) == nil {
			t.Errorf("form %d was taken with a byte more", i)
		}
		if err := decode(append([]byte{Version + 1}, b[1:]...)); err == nil || !strings.Contains(err.Error(), "version") {
			t.Errorf("form %d of the next version: %v", i, err)
		}
	}
}

// Each bomb has a few bytes that stand for gigabytes.
func TestBombsAreRefusedInLittleMemory(t *testing.T) {
	const many = 12 << 20
	repeated := func(b byte) []byte { return bytes.Repeat([]byte{b}, many) }
	p := &Prelude{words: table{bytes: make([]byte, maxItem), ends: []uint32{maxItem}}}
	readPrelude := func(b []byte) error { return second(ReadPrelude(b)) }
	for name, bomb := range map[string]struct {
		write  func(w *writer)
		decode func([]byte) error
	}{
		"a table of one long string, over and over": {func(w *writer) {
			w.number(partHeader, 0, maxItems)
			w.number(partID, 0, 0)
			w.spell(partID, make([]byte, maxItem))
			for range maxItems - 1 {
				w.number(partID, 0, maxItem)
				w.spell(partID, nil)
			}
		}, readPrelude},
		"a table that claims to be endless": {func(w *writer) { w.number(partHeader, 0, 1<<60) }, readPrelude},
		"a value of millions of long words": {func(w *writer) {
			w.number(partHeader, 0, MaxPlain)
			w.seqs([]timed{{}})
			w.symbol(partKind, 0, kindChange)
			w.pick(partForm, 0, new(table), []byte{byte(entry.CodeEditRecord), 0})
			w.pick(partID, contextID, new(table), nil)
			w.put(partSeen, 0, []byte{0})
			w.put(partSeen, 1, []byte{0})
			w.symbol(partPlace, 0, 1)
			w.number(partRun, blobName, 0)
			w.number(partID, 1+blobName, 0)
			w.number(partValue, 0, 0)
			w.pick(partTemplate, 0, new(table), repeated(wordSlot))
			w.put(partWord, 0, []byte{1})
			w.put(partWord, wordSlot, repeated(1))
		}, func(b []byte) error { return wantLength(t, second(p.DecodeChunk(0, 1, b))) }},
		"endless pairs": {func(w *writer) {
			w.spell(partKind, nil)
			w.number(partHeader, 0, 1<<60)
		}, func(b []byte) error { return second(p.DecodePiece(MaxPlain, b)) }},
	} {
		var w writer
		bomb.write(&w)
		coded := must(w.finish(4 << 20))
		if taken := allocatedBy(func() {
			if bomb.decode(coded) == nil {
				t.Errorf("%s was taken", name)
			}
		}); taken > 4*MaxPlain {
			t.Errorf("%s took %d bytes of memory", name, taken)
		}
	}

	// Every column claims all the room that there is.
	b := binary.AppendUvarint([]byte{Version, 0}, contexts)
	for context := range uint64(contexts) {
		b = append(binary.AppendUvarint(binary.AppendUvarint(b, context), maxUnpacked), oneByte, 1, 0)
	}
	if taken := allocatedBy(func() { _ = readPrelude(b) }); taken > 2*maxUnpacked {
		t.Errorf("long columns took %d bytes of memory", taken)
	}
}

// wantLength shows that a bomb went off, and was not refused for a slip in its making.
func wantLength(t *testing.T, err error) error {
	if !errors.Is(err, errLength) {
		t.Errorf("it was refused for another reason: %v", err)
	}
	return err
}

func allocatedBy(f func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}
