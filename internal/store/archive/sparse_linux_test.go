package archive

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
)

// occupied returns the bytes of disk that the files under dir take.
func occupied(t *testing.T, dir string) (bytes int64) {
	t.Helper()
	must(t, filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			bytes += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return err
	}))
	return bytes
}

func TestHolesInASeedsFilesTakeNoDisk(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	const hole = 64 << 20
	seed, keys := history(t)
	must(t, errors.Join(seed.Close(), os.WriteFile(StatePath(seed.Dir), []byte("a state"), 0o600)))
	must(t, filepath.Walk(seed.Dir, func(path string, info fs.FileInfo, err error) error {
		if err != nil || info.IsDir() {
			return err
		}
		must(t, os.Truncate(path, hole))
		dir, atStart := t.TempDir(), int64(0)
		if a, err := Open(dir, Options{Trust: founded(t), Seed: seed.Dir, Logger: seed.opts.Logger}); err == nil {
			if !holds(a, keys[0]) {
				t.Errorf("with a hole in %s, the seed's document is not taken", info.Name())
			}
			atStart = occupied(t, dir)
			must(t, errors.Join(a.FetchAbsent(t.Context()), a.Close()))
		}
		if took := max(atStart, occupied(t, dir)); took > hole/8 {
			t.Errorf("with a hole in %s, the node takes %d bytes", info.Name(), took)
		}
		return os.Truncate(path, info.Size())
	}))
}

func TestASeedsDocumentsThatMayBeHolesOrLieBeyondItsLogAreLeft(t *testing.T) {
	t.Parallel()
	seed, keys := history(t)
	zeros, small := make(entry.Document, 1<<20), entry.NewDocument([]byte("small"))
	junk := []document.Document{
		{Key: document.Key{Index: 20, Hash: zeros.Hash()}, Data: zeros},
		{Key: document.Key{Index: seed.Log.Size(), Hash: small.Hash()}, Data: small},
		{Key: document.Key{Index: 9 * segment.Size, Hash: small.Hash()}, Data: small},
	}
	must(t, errors.Join(seed.Documents.Put(junk...), seed.Close()))
	a := open(t, t.TempDir(), Options{Seed: seed.Dir})
	for _, d := range junk {
		if holds(a, d.Key) {
			t.Errorf("%v was taken", d.Key)
		}
	}
	if !holds(a, keys[0]) {
		t.Error("a named document was left")
	}
}

func TestADocumentOfZerosIsFetchedFromTheSeedIfAnEntryNamesIt(t *testing.T) {
	t.Parallel()
	zeros := entry.NewDocument(make([]byte, 1<<20))
	k := document.Key{Hash: zeros.Hash()}
	entries := [][]byte{(&entry.Change{Op: &entry.AddEvidence{Range: number.IPv4.All(), Document: k.Hash}}).Bytes()}
	seed := t.TempDir()
	must(t, WriteSeed(seed, Seed{
		Skeleton: logstore.Skeleton{Tail: entries}, Records: founded(t).Files(), Checkpoint: cosigned(founded(t), treeOf(entries)),
		Documents: []document.Document{{Key: k, Data: zeros}},
	}))
	a := open(t, t.TempDir(), Options{Seed: seed})
	maintain(t, a, a.Complete)
	if !holds(a, k) {
		t.Error("the archive is complete without it")
	}
}
