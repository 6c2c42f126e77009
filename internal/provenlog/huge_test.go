package provenlog

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
)

// openAsHuge opens copies for which a chunk of over so many bytes is huge.
func openAsHuge(t testing.TB, bytes int, lost merkle.Holes, dirs ...string) *Copies {
	t.Helper()
	copies := Sources{Locations: dirs}.OpenAround(t.Context(), lost)
	for _, src := range copies.Opened {
		src.mostBytes = bytes
	}
	return copies
}

func junk(seed byte, count, size int) (entries [][]byte) {
	random := rand.NewChaCha8([32]byte{seed})
	for range count {
		e := make([]byte, size)
		_, _ = random.Read(e)
		entries = append(entries, e)
	}
	return entries
}

func logOf(t testing.TB, entries [][]byte, lost merkle.Holes) string {
	t.Helper()
	a, err := archive.Open(t.TempDir(), archive.Options{})
	must(t, err)
	must(t, errors.Join(a.Log.AppendAround(entries, lost), a.Close()))
	return a.Dir
}

func headOf(entries [][]byte) checkpoint.Tree {
	return checkpoint.Tree{Size: uint64(len(entries)), Root: merkle.RootOf(entries, 0, nil)}
}

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // for pools
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// readEach returns a log's first entries, which lie in one chunk.
func readEach(t *testing.T, l *Log, count int) (all [][]byte, err error) {
	t.Helper()
	err = l.NewWholeReader().Each(t.Context(), 0, uint64(count), func(_ uint64, entries [][]byte) error {
		all = append(all, entries...)
		return nil
	})
	return all, err
}

// It is not parallel, since it measures the heap.
func TestAHugeChunkIsNeverHeldWhole(t *testing.T) {
	testenv.Slow(t)
	const size = 2048
	for _, count := range []int{8 * stitch.RunSize, 16 * stitch.RunSize} {
		entries := junk(0, count, size)
		head := headOf(entries)
		early, late := slices.Clone(entries), slices.Clone(entries)
		early[5], late[count-5] = []byte("forged"), []byte("forged")
		for name, dirs := range map[string][]string{
			"whole":  {logOf(t, junk(1, count, size), nil), logOf(t, entries, nil)},
			"pieced": {logOf(t, early, nil), logOf(t, late, nil)},
		} {
			l := openAsHuge(t, 1<<20, nil, dirs...).Prove(head, nil)
			l.Tree.NewReader().Chunk(0) // The search keeps hashes, and no entries.
			before, most, read := liveHeap(), 0, 0
			must(t, l.NewWholeReader().Each(t.Context(), 0, uint64(count), func(first uint64, got [][]byte) error {
				most = max(most, liveHeap()-before)
				read += len(got)
				if !slices.EqualFunc(got, entries[first:][:len(got)], slices.Equal) {
					t.Errorf("%s: the entries from %d on differ", name, first)
				}
				return nil
			}))
			if read != count || most > 3*stitch.RunSize*size {
				t.Errorf("%s: %d entries of %d took %d bytes at once", name, read, count, most)
			}
		}
	}
}

// It is not parallel, since it measures the heap.
func TestOneEntryOfAHugeChunkTakesLittleMemory(t *testing.T) {
	const count, size = 8200, 4096
	entries := junk(0, count, size)
	head, dir := headOf(entries), logOf(t, entries, nil)
	before := liveHeap()
	l := openAsHuge(t, 1<<20, nil, dir).Prove(head, nil)
	first, err := l.NewWholeReader()(t.Context(), 0, 1)
	must(t, err)
	reader := l.Tree.NewReader()
	if !slices.Equal(reader.Entry(count-1), entries[count-1]) {
		t.Error("the last entry differs")
	}
	held := liveHeap() - before
	runtime.KeepAlive([]any{l, first, entries, reader})
	if held > count*size/2 {
		t.Errorf("one entry of a chunk of %d bytes takes %d", count*size, held)
	}
}

// heldForHugeCopies is the memory that a proven log keeps of three copies of a chunk whose reads were cut short.
func heldForHugeCopies(t testing.TB, head checkpoint.Tree, dir string) int {
	before := liveHeap()
	l := openAsHuge(t, cappedBytes/3, nil, dir, dir, dir).Prove(head, nil)
	if l == nil {
		t.Fatal("the log is not proven")
	}
	defer runtime.KeepAlive(l)
	return liveHeap() - before
}

// It is not parallel, since it measures the heap.
func TestReadsThatWereCutShortAreNotKept(t *testing.T) {
	testenv.Slow(t)
	entries := junk(0, 1000, 64_000)
	if held := heldForHugeCopies(t, headOf(entries), logOf(t, entries, nil)); held > cappedBytes/16 {
		t.Errorf("it keeps %d MiB", held>>20)
	}
	runtime.KeepAlive(entries)
}

func BenchmarkProveAChunkOfLargeJunk(b *testing.B) {
	entries := junk(0, 4000, 64_000)
	head, dir := headOf(entries), logOf(b, entries, nil)
	for b.Loop() {
		b.ReportMetric(float64(heldForHugeCopies(b, head, dir)>>20), "MiB-kept")
	}
}

func TestHugeCopiesGiveWhatSmallOnesDo(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		entries := junk(byte(seed), 4500+random.IntN(2000), 600)
		head := headOf(entries)
		var lost merkle.Holes
		if seed%3 == 0 {
			lost = merkle.Holes{{Level: 3, N: 65, Hash: merkle.RootOf(entries[520:528], 520, nil)}}
		}
		var dirs []string
		inAll := random.IntN(len(entries))
		for range 1 + random.IntN(3) {
			own := slices.Clone(entries)
			for range random.IntN(3) {
				own[random.IntN(len(own))] = []byte("forged")
			}
			if seed%4 == 1 {
				own[inAll] = []byte("forged")
			}
			lost.Clear(own, 0)
			dirs = append(dirs, logOf(t, own, lost))
		}
		copies := openAsHuge(t, 1, lost, dirs...)
		small, huge := prove(t, head, lost, dirs...), copies.Prove(head, lost)
		if small == nil || huge == nil {
			if small != huge {
				t.Errorf("seed %d: only one of the two is proven", seed)
			}
			continue
		}
		want, got := small.Tree.NewReader().Chunk(0), huge.Tree.NewReader().Chunk(0)
		filled, err := got.Unheld.Fill(got.Entries, 0)
		must(t, err)
		if !slices.EqualFunc(filled, want.Entries, slices.Equal) || !slices.Equal(got.Holes, want.Holes) || got.Source != want.Source {
			t.Errorf("seed %d: source %d with holes %v, and not %d with %v", seed, got.Source, got.Holes, want.Source, want.Holes)
		}
	}
}

// A fickle log alters an entry in every read of one run but the first few.
type fickle struct {
	logstore.Source
	honest *int
}

func (f fickle) Read(first uint64, count int, buf *segment.Buffer) ([][]byte, error) {
	entries, err := f.Source.Read(first, count, buf)
	if first == stitch.RunSize {
		*f.honest--
		if *f.honest < 0 {
			entries[0] = []byte("forged")
		}
	}
	return entries, err
}

func TestAHugeCopyThatChangesAfterItWasHashedGivesNothingFalse(t *testing.T) {
	t.Parallel()
	entries := junk(0, 5000, 600)
	dirs := []string{logOf(t, entries, nil), logOf(t, entries, nil)}
	for honest := range 4 {
		copies := openAsHuge(t, 1, nil, dirs...)
		copies.Opened[0].Log = fickle{copies.Opened[0].Log, &honest}
		got, err := readEach(t, copies.Prove(headOf(entries), nil), len(entries))
		if err != nil || !slices.EqualFunc(got, entries, slices.Equal) {
			t.Errorf("the entries differ: %v", err)
		}
	}
}

func TestAHugeCopyThatChangesLeavesAnErrorAndNoHole(t *testing.T) {
	t.Parallel()
	entries, honest := junk(0, 5000, 600), 1<<20
	copies := openAsHuge(t, 1, nil, logOf(t, entries, nil))
	copies.Opened[0].Log = fickle{copies.Opened[0].Log, &honest}
	l := copies.Prove(headOf(entries), nil)
	read := l.NewReader()
	_, err := read(t.Context(), 0, 5000)
	must(t, err)
	honest = 0
	if got, err := read(t.Context(), stitch.RunSize, 5000-stitch.RunSize); err == nil {
		t.Errorf("it gave %d entries and no error", len(got))
	}
}

func TestAScanBisectsACopyWhoseLastChunkIsHuge(t *testing.T) {
	t.Parallel()
	const count, size, at = 6000, 1000, 4500
	entries := junk(0, count, size)
	whole := logOf(t, entries, nil)
	flipped := spoil(t, whole, "0000000.tail", func(b []byte) { b[bytes.Index(b, entries[at])] ^= 1 })
	forged := logOf(t, slices.Concat(entries[:at], junk(1, count-at, size)), nil)
	copies := openAsHuge(t, count*size/4, nil, whole, flipped, forged)
	tree := copies.Prove(headOf(entries), nil).Tree
	for source, want := range []stitch.Departure{
		{Agreed: count, Exact: true},
		{Agreed: count, Exact: true, Damaged: []stitch.Span{{End: count}}},
		{Agreed: at, Exact: true, Rewritten: true},
	} {
		got := tree.PatientDeparture(source)
		got.Probes = 0
		if !reflect.DeepEqual(got, want) {
			t.Errorf("source %d: got %+v, want %+v", source, got, want)
		}
	}
	if unread := copies.Unread(); len(unread) > 0 {
		t.Errorf("unread: %v", unread)
	}
}
