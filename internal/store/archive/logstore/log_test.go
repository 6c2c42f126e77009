package logstore

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
)

const chunk = segment.ChunkSize

var must = logtest.Must

// open opens a log that may draw on the logs in other directories.
func open(t testing.TB, dir string, others ...string) *Log {
	t.Helper()
	l, err := Open(dir, Options{Logger: slog.New(slog.DiscardHandler), Directories: sync.OnceValue(func() (copies []*Copy) {
		for _, other := range others {
			copies = append(copies, openCopy(t, other))
		}
		return copies
	})})
	must(t, err)
	t.Cleanup(func() { _ = l.Close() })
	return l
}

func openCopy(t testing.TB, dir string) *Copy {
	t.Helper()
	c, err := OpenCopy(dir)
	must(t, err)
	return c
}

// filled returns the directory of a closed log.
func filled(t testing.TB, entries [][]byte) string {
	t.Helper()
	dir := t.TempDir()
	l := open(t, dir)
	must(t, errors.Join(l.Append(entries), l.Close()))
	return dir
}

func clone(t testing.TB, dir string) string {
	t.Helper()
	to := t.TempDir()
	must(t, os.CopyFS(to, os.DirFS(dir)))
	return to
}

// holds checks that src has exactly these entries, and the root of all.
func holds(t testing.TB, src Source, entries [][]byte, root merkle.Hash) {
	t.Helper()
	if src.Size() != uint64(len(entries)) {
		t.Fatalf("the size is %d, want %d", src.Size(), len(entries))
	}
	got, err := src.Read(0, len(entries), new(segment.Buffer))
	must(t, err)
	if !slices.EqualFunc(got, entries, bytes.Equal) {
		t.Fatal("the entries differ")
	}
	if have, err := merkle.Root(src, src.Size()); err != nil || have != root {
		t.Fatalf("the root differs, %v", err)
	}
}

func TestProofsHoldWhileTheLogGrowsAndSeals(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	dir, entries := t.TempDir(), logtest.Mixed(1, 2*chunk+777)
	l, truth := open(t, dir), merkle.NewPyramid(0, 0, leaves(entries), nil)
	must(t, l.Append(entries[:1]))
	var wg sync.WaitGroup
	wg.Go(func() {
		for batch := range slices.Chunk(entries[1:], 1999) {
			if err := l.Append(batch); err != nil {
				t.Error(err)
			}
			l.Sync()
		}
	})
	r := rand.New(rand.NewPCG(1, 1))
	for i := 0; i < 300 || l.Size() < uint64(len(entries)); i++ {
		size := 1 + r.Uint64N(l.Size())
		index := r.Uint64N(size)
		root, _ := merkle.Root(truth, size)
		old, _ := merkle.Root(truth, index+1)
		e, err1 := l.Entry(index)
		inclusion, err2 := l.ProveInclusion(index, size)
		consistency, err3 := tlog.ProveTree(int64(size), int64(index+1), l)
		must(t, errors.Join(err1, err2, err3,
			tlog.CheckRecord(inclusion, int64(size), root, int64(index), tlog.RecordHash(e)),
			tlog.CheckTree(consistency, int64(size), root, int64(index+1), old)))
	}
	wg.Wait()
	root := logtest.Root(entries)
	holds(t, openCopy(t, dir), entries, root)
	must(t, l.Close())
	holds(t, open(t, dir), entries, root)
	if tails, _ := listTails(dir); len(tails) != 1 {
		t.Fatalf("tails %v were left after sealing", tails)
	}
}

func TestDamagedTailShortensTheLogAndNeverChangesIt(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	entries := logtest.Mixed(2, 12)
	good, root := filled(t, entries), logtest.Root(entries)
	file, err := os.ReadFile(filepath.Join(good, tailName(0)))
	must(t, err)
	for at := 0; at < len(file); at += 37 {
		flipped := slices.Clone(file)
		flipped[at] ^= 16
		for _, damaged := range [][]byte{file[:at], flipped, append(slices.Clone(file[:at]), make([]byte, 4096)...)} {
			dir := clone(t, good)
			logtest.Damage(t, filepath.Join(dir, tailName(0)), func([]byte) []byte { return damaged })
			l := open(t, dir)
			if size := l.Size(); size > 0 {
				holds(t, l, entries[:size], logtest.Root(entries[:size]))
			}
			must(t, errors.Join(l.CatchUp(openCopy(t, good), 12, root, nil), l.Close()))
			holds(t, open(t, dir), entries, root)
		}
	}
}

func TestCopyYieldsTheEntriesAfterDamage(t *testing.T) {
	t.Parallel()
	entries := logtest.Mixed(3, 100)
	dir := filled(t, entries)
	logtest.Damage(t, filepath.Join(dir, tailName(0)), func(b []byte) []byte { return slices.Delete(b, len(b)/2, len(b)/2+300) })
	got, _ := openCopy(t, dir).Read(0, 100, new(segment.Buffer))
	for i := range got {
		if (i < 30 || i > 70) && !bytes.Equal(got[i], entries[i]) {
			t.Fatalf("entry %d was lost to a cut in the middle", i)
		}
	}
}

func TestDamagedSegmentIsNeverServedAndIsRepaired(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	entries := logtest.Mixed(4, chunk+10)
	good, root := filled(t, entries), logtest.Root(entries)
	seg := segment.Name(0)
	// Each copy is damaged somewhere else.
	other := clone(t, good)
	logtest.Flip(t, filepath.Join(other, seg), 0.9)
	for name, damage := range map[string]func(dir string){
		"an entry": func(dir string) { logtest.Flip(t, filepath.Join(dir, seg), 0.3) },
		"the start": func(dir string) {
			logtest.Damage(t, filepath.Join(dir, seg), func(b []byte) []byte { clear(b[2000:60000]); return b })
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir, helpers := clone(t, good), []string{other}
			damage(dir)
			alone := open(t, dir)
			got, err := alone.Read(0, chunk, new(segment.Buffer))
			if !errors.Is(err, ErrUnavailable) || alone.Check(t.Context(), 0, nil) == nil {
				t.Fatalf("the damage went unnoticed: %v", err)
			}
			for i, e := range got {
				if e != nil && !bytes.Equal(e, entries[i]) {
					t.Fatalf("entry %d was served wrong", i)
				}
			}
			must(t, alone.Close())
			if name == "the start" {
				helpers = append(helpers, good)
			}
			helped := open(t, dir, helpers...)
			holds(t, helped, entries, root)
			must(t, errors.Join(helped.Check(t.Context(), <-helped.Damaged(), nil), helped.Close()))
			holds(t, openCopy(t, dir), entries, root)
		})
	}
}

func TestWrongStoredHashAloneCostsNoEntry(t *testing.T) {
	t.Parallel()
	entries := logtest.Tiny(0, 0, chunk+1)
	dir := filled(t, entries)
	logtest.Damage(t, filepath.Join(dir, segment.Name(0)), func(b []byte) []byte { b[2000] ^= 1; return b })
	l := open(t, dir)
	holds(t, l, entries, logtest.Root(entries))
	must(t, l.Check(t.Context(), 0, nil))
	if root, err := merkle.Root(openCopy(t, dir), chunk-1); err != nil || root != logtest.Root(entries[:chunk-1]) {
		t.Fatalf("the stored hashes were not repaired: %v", err)
	}
}

func TestBitFlippedInAnOpenTailIsRepaired(t *testing.T) {
	t.Parallel()
	entries := logtest.Mixed(5, 500)
	good := filled(t, entries)
	dir := clone(t, good)
	l := open(t, dir, good)
	_, err := l.tails[0].file.WriteAt([]byte("rot"), l.tails[0].ends[250]+frameLen)
	must(t, errors.Join(err, l.Check(t.Context(), 0, nil), l.Close()))
	holds(t, open(t, dir), entries, logtest.Root(entries))
}

func TestDamagedTreeFileIsRebuiltOnlyIfConfirmed(t *testing.T) {
	t.Parallel()
	entries := logtest.Tiny(0, 0, chunk+5)
	dir := filled(t, entries)
	logtest.Flip(t, filepath.Join(dir, treeName), 0.5)
	both := clone(t, dir)
	holds(t, open(t, dir), entries, logtest.Root(entries))
	logtest.Damage(t, filepath.Join(both, segment.Name(0)), func(b []byte) []byte { b[60] ^= 1; return b }) // the chunk's root
	if size := open(t, both).Size(); size != 0 {
		t.Fatalf("the log believed an unconfirmed hash, and has size %d", size)
	}
}

func TestTruncatedBranchDoesNotComeBack(t *testing.T) {
	t.Parallel()
	dead := logtest.Tiny(0, 0, 2*chunk+9)
	original := filled(t, dead)
	for _, size := range []int{0, 300, chunk, 2*chunk + 3} {
		dir := clone(t, original)
		l := open(t, dir)
		_, err := l.ProveInclusion(290, chunk) // fills the caches
		live := slices.Concat(dead[:size], logtest.Tiny(1, size, size+chunk/2*min(size, 2)+4))
		must(t, errors.Join(err, l.Truncate(uint64(size)), l.Append(live[size:]), l.Seal()))
		root := logtest.Root(live)
		holds(t, l, live, root)
		must(t, l.Close())
		holds(t, openCopy(t, dir), live, root)
	}
}

func TestAppendDoesNotReachAHardLinkedCopy(t *testing.T) {
	t.Parallel()
	entries := logtest.Tiny(0, 0, 20)
	original, dir := filled(t, entries[:10]), t.TempDir()
	must(t, os.Link(filepath.Join(original, tailName(0)), filepath.Join(dir, tailName(0))))
	l := open(t, dir)
	must(t, l.Append(entries[10:]))
	holds(t, l, entries, logtest.Root(entries))
	holds(t, openCopy(t, original), entries[:10], logtest.Root(entries[:10]))
}

func TestOversizedEntryChangesNothing(t *testing.T) {
	l := open(t, t.TempDir())
	if err := l.Append([][]byte{{1}, make([]byte, segment.MaxEntry+1)}); err == nil || l.Size() != 0 {
		t.Fatalf("size %d, %v", l.Size(), err)
	}
}

func FuzzTail(f *testing.F) {
	f.Add(appendFrame(appendFrame(make([]byte, tailHeaderLen), 0, []byte("one")), 1, nil))
	f.Fuzz(func(t *testing.T, file []byte) {
		last := -1
		must(t, scanTail(inMemory{bytes.NewReader(file)}, 0, func(fr frame) {
			if fr.position <= last || !bytes.HasPrefix(file[fr.offset+frameLen:], fr.entry) {
				t.Fatalf("frame %+v after position %d", fr, last)
			}
			last = fr.position
		}))
	})
}

func FuzzTree(f *testing.F) {
	f.Add(AppendHoles(make([]byte, 8), merkle.Holes{{Level: 3, N: 1}}))
	f.Fuzz(func(t *testing.T, body []byte) {
		chunks, holes, err := parseTree(appendSum(append([]byte(treeMagic), body...)))
		if err == nil && (8+32*len(chunks)+holeLen*len(holes) != len(body) || !holes.Valid(MaxSize)) {
			t.Fatalf("%d chunks and %v", len(chunks), holes)
		}
	})
}

func TestManyTinyTailsDoNotFillAReadersMemory(t *testing.T) {
	entries := logtest.Tiny(0, 0, 100)
	dir := filled(t, entries)
	for chunk := uint64(1); chunk <= 200; chunk++ {
		header, err := os.ReadFile(filepath.Join(dir, tailName(0)))
		logtest.Must(t, err)
		lastOnly := appendFrame(header[:tailHeaderLen], (chunk+1)*segment.ChunkSize-1, []byte{1})
		logtest.Must(t, os.WriteFile(filepath.Join(dir, tailName(chunk)), lastOnly, 0o644))
	}
	slots := 0
	c := openCopy(t, dir)
	for _, tail := range c.tails {
		slots += len(tail.entries)
	}
	if slots > 10*segment.ChunkSize {
		t.Errorf("300 entries on disk take %d places in memory", slots)
	}
	if got, err := c.Read(0, len(entries), new(segment.Buffer)); err != nil || !slices.EqualFunc(got, entries, bytes.Equal) {
		t.Errorf("the true tail was not read: %v", err)
	}
}
