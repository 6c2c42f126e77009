package segment

import "testing"

func FuzzHeader(f *testing.F) {
	f.Add(appendHeader(nil, 0, &[Chunks]slot{{offset: 1000, length: 20_000, wordCount: 3}, {offset: 21_000, length: 9000, firstWord: 2, wordCount: 4}}), uint16(3))
	f.Fuzz(func(t *testing.T, b []byte, known uint16) {
		h, err := ParseHeader(b)
		if err != nil {
			return
		}
		x, parts := h.NewIndex(make([]byte, int(known)*wordLen))
		for _, part := range parts {
			for i := range part.Words {
				if part.Words[i]++; part.Words[i] > 1 || part.Offset < 0 {
					t.Fatal("a part of the dictionary overlaps another, or lies before the file")
				}
			}
		}
		for chunk, s := range h.slots {
			if at, ok := h.Locate(uint64(chunk), s.root); ok {
				x.Packed(uint64(chunk), make([]byte, min(at.Length, 1<<16)))
			}
		}
	})
}
