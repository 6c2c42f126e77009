package basekeep

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/stored"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/internal/store/basestore/basetest"
	"meridian.example/cadastre/internal/testenv"
	tt "meridian.example/cadastre/internal/trusttest"
)

func TestAMirrorServesTheBareChunksOfItsRecentBases(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	const chunk = segment.ChunkSize
	n, dir := newNode(t, tt.Found(t, tt.Escrowing(4, 3)), "mirror"), t.TempDir()
	n.mirror.Segments = segment.NewDir(dir)
	entries := slices.Concat(logtest.Mixed(1, 4000), logtest.Tiny(0, 4000, chunk))
	w, err := segment.NewWriter(dir, 0)
	n.must(err)
	for number := range uint64(3) {
		_, err := w.Add(number, entries, nil)
		n.must(err)
	}
	n.must(w.Commit())
	for i, e := range entries {
		if c, err := entry.ParseChange(e); err == nil {
			for i := range c.Signatures {
				clear(c.Signatures[i].Value[:])
			}
			entries[i] = c.Bytes()
		}
	}
	hash := merkle.RootOf(entries, 0, nil)

	// Chunk 0 lies before every start, the base has no hash for chunk 1, and the log lacks chunk 3.
	n.give(chunk + 5)
	later := basetest.Make(t, basestore.Folder(t.TempDir()), 4*chunk, 0)
	later.Bare = []entry.Hash{entry.Hash(hash), {}, entry.Hash(hash), entry.Hash(hash)}
	n.must(errors.Join(n.AddVouches(t.Context(), basetest.Vouch(n.chain.Load(), later.ID(), 0, 1, 2)), n.PutBase(t.Context(), later)))
	n.must(n.keepBare(t.Context(), n.bareSegments()))
	node := stored.Node(n.URL+basestore.BarePath, n.Client)
	fetcher := stored.NewFetcher([]*stored.Source{node}, func(uint64) (merkle.Hash, bool) { return hash, true })
	for number := range later.Tree.Size / bases.ChunkSize {
		isServed := fetcher.Offer(t.Context(), number, func(p *segment.Packed, _ entry.Hash) bool {
			got, err := p.Decode(new(segment.Buffer))
			return err == nil && slices.EqualFunc(got, entries, bytes.Equal)
		})
		if isServed != (number == 2) {
			t.Errorf("chunk %d is served: %t", number, isServed)
		}
	}

	n.give((4 + mostBare) * chunk)
	n.must(n.keepBare(t.Context(), n.bareSegments()))
	if left, _ := os.ReadDir(n.folder.BareDir()); len(left) > 0 {
		t.Errorf("the chunks of an old base are kept: %v", left)
	}
}
