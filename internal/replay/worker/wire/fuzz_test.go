package wire

import (
	"testing"

	"meridian.example/cadastre/internal/replay/stage"
)

func FuzzAMessageHasNoMoreItemsThanBytes(f *testing.F) {
	chunk := &stage.Chunk{Seals: []stage.Seal{{Index: 3}}, Bad: []stage.BadSignature{{Index: 1}}}
	names, parts := PackOrdered([]*stage.Chunk{chunk})
	f.Add(parts[0], names)
	f.Fuzz(func(t *testing.T, message, names []byte) {
		// What was read before an error took memory too, so errors are passed over.
		var c stage.Chunk
		_ = ReadOrdered(message, names, &c)
		var batches Batches
		_ = batches.Read(message)
		skips, _ := ReadSkips(nil, message)
		notes := 0
		for range stage.Notes(message).All {
			notes++
		}
		if most := max(len(c.Seals), len(c.Documents), len(c.Routines.List), len(batches.Chunks), len(batches.seals), len(skips), notes); most > len(message) {
			t.Errorf("%d bytes gave %d items", len(message), most)
		}
	})
}
