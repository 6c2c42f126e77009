package logstore

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
)

func TestSealingAppendsToItsSegmentWhateverACrashOrALinkLeft(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	entries := logtest.Tiny(1, 0, 2*chunk+5)
	start, root := filled(t, entries[:chunk+5]), logtest.Root(entries)
	pathIn := func(dir string) string { return filepath.Join(dir, segment.Name(0)) }
	read := func(path string) []byte {
		b, err := os.ReadFile(path)
		must(t, err)
		return b
	}
	// seal adds the second chunk, and reports whether the segment is still the same file.
	seal := func(dir string) bool {
		f, before, err := segment.OpenRegular(pathIn(dir))
		must(t, err)
		defer f.Close() // or else a new file could get its identity
		l := open(t, dir)
		must(t, errors.Join(l.Append(entries[chunk+5:]), l.Seal(), l.Close()))
		holds(t, openCopy(t, dir), entries, root)
		after, err := os.Stat(pathIn(dir))
		return err == nil && os.SameFile(before, after)
	}

	plain := clone(t, start)
	if !seal(plain) {
		t.Error("the segment was written anew")
	}
	before, after := read(pathIn(start)), read(pathIn(plain))

	const inSecondSlot = 100
	added := after[len(before):]
	for name, image := range map[string][]byte{
		"a chunk cut short":       slices.Concat(before, added[:len(added)-9]),
		"only a chunk's end":      slices.Concat(before, make([]byte, len(added)-9), added[len(added)-9:]),
		"a slot's start":          slices.Concat(after[:inSecondSlot], before[inSecondSlot:], added),
		"a slot's end":            slices.Concat(before[:inSecondSlot], after[inSecondSlot:]),
		"a chunk not yet counted": after,
	} {
		crashed := clone(t, start)
		must(t, os.WriteFile(pathIn(crashed), image, 0o600))
		if seal(crashed); !bytes.Equal(read(pathIn(crashed)), after) {
			t.Errorf("after a crash that left %s, the segment is another", name)
		}
	}

	linked, link := clone(t, start), filepath.Join(t.TempDir(), "link")
	must(t, os.Link(pathIn(linked), link))
	if seal(linked); !bytes.Equal(read(link), before) {
		t.Error("a copy by hard link changed")
	}
}
