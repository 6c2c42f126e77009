package segment_test

import (
	"bytes"
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
)

func TestABareChunkLacksOnlyItsSignatures(t *testing.T) {
	t.Parallel()
	whole := slices.Concat(logtest.Mixed(3, 3000), logtest.Tiny(0, 3000, segment.ChunkSize))
	bare, signatures := slices.Clone(whole), 0
	var blanker segment.Blanker
	for i, e := range whole {
		if c, err := entry.ParseChange(e); err == nil {
			for i := range c.Signatures {
				clear(c.Signatures[i].Value[:])
			}
			bare[i], signatures = c.Bytes(), signatures+len(c.Signatures)
		}
		blanked := bytes.Clone(e)
		if blanker.Blank(blanked); !bytes.Equal(blanked, bare[i]) {
			t.Fatalf("entry %d becomes %x, and not %x", i, blanked, bare[i])
		}
	}
	store := func(newWriter func(string, uint64) (*segment.Writer, error), entries [][]byte) (p segment.Packed, root [32]byte) {
		dir := t.TempDir()
		w, err := newWriter(dir, 0)
		logtest.Must(t, err)
		hash, err := w.Add(0, entries, nil)
		logtest.Must(t, err)
		logtest.Must(t, w.Commit())
		logtest.Must(t, segment.NewDir(dir).Pack(0, hash, &p))
		return p, hash
	}
	signed, _ := store(segment.NewWriter, whole)
	stripped, want := store(segment.NewBareWriter, bare)
	if got, err := new(segment.Walker).BareHash(&signed); err != nil || got != want {
		t.Errorf("its bare hash is %x, and not %x: %v", got, want, err)
	}
	if spared := len(signed.Blocks) - len(stripped.Blocks); spared < 60*signatures {
		t.Errorf("without %d signatures it takes only %d bytes less", signatures, spared)
	}
}
