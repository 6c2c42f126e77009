package segment

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"

	"meridian.example/cadastre/internal/store/archive/logtest"
)

var twoChunks = sync.OnceValue(func() [][]byte { return logtest.Mixed(1, 2*ChunkSize) })

// write adds one chunk to segment 0, keeping those before it.
func write(t testing.TB, dir string, chunk uint64, entries [][]byte) {
	t.Helper()
	w, err := NewWriter(dir, 0)
	logtest.Must(t, err)
	defer w.Abort()
	logtest.Must(t, w.Keep(chunk))
	_, err = w.Add(chunk, entries, nil)
	logtest.Must(t, errors.Join(err, w.Commit()))
}

func same(a, b []byte) bool { return bytes.Equal(a, b) && (a == nil) == (b == nil) }

// survivors counts the entries of a chunk that read back true.
func survivors(d *Dir, chunk uint64, want [][]byte, buf *Buffer) (n int) {
	out := buf.Reset(ChunkSize)
	_ = d.Read(chunk*ChunkSize, out, buf)
	for i := range out {
		if same(out[i], want[i]) {
			n++
		}
	}
	return n
}

func TestNoEntryChangesOnTheWayThrough(t *testing.T) {
	dir, entries := t.TempDir(), slices.Clone(twoChunks())
	entries[7], entries[8], entries[9] = nil, []byte{}, bytes.Repeat([]byte{1}, MaxEntry)
	for i := range 300 { // A block that compresses too well to be believed.
		entries[BlockSize+i] = make([]byte, MaxEntry)
	}
	write(t, dir, 0, entries[:ChunkSize])
	d, buf := NewDir(dir), new(Buffer)
	if err := d.Read(ChunkSize, buf.Reset(1), buf); !errors.Is(err, ErrAbsent) {
		t.Fatalf("a chunk not yet written: %v", err)
	}
	write(t, dir, 1, entries[ChunkSize:])
	for chunk := range uint64(2) {
		if n := survivors(d, chunk, entries[chunk*ChunkSize:], buf); n != ChunkSize {
			t.Fatalf("chunk %d: %d entries changed", chunk, ChunkSize-n)
		}
	}
	first := uint64(ChunkSize + BlockSize - 3)
	logtest.Must(t, d.Read(first, buf.Reset(9), buf))
	roots, _, err := d.Roots(0)
	if !slices.EqualFunc(buf.Entries(), entries[first:][:9], same) || err != nil || roots[1] != logtest.Root(entries[ChunkSize:]) {
		t.Fatalf("a read across blocks or the stored root is wrong, %v", err)
	}
}

func TestDamageStaysLocal(t *testing.T) {
	dir, entries := t.TempDir(), twoChunks()
	write(t, dir, 0, entries[:ChunkSize])
	write(t, dir, 1, entries[ChunkSize:])
	file, err := os.ReadFile(path(dir, 0))
	logtest.Must(t, err)
	slots, err := parseHeader(file, uint64(len(file)))
	logtest.Must(t, err)
	r, buf := rand.New(rand.NewPCG(1, 2)), new(Buffer)
	for range 12 {
		at := int(slots[1].blocks()) + r.IntN(len(file)-int(slots[1].blocks()))
		logtest.Damage(t, path(dir, 0), func([]byte) []byte { b := slices.Clone(file); b[at] ^= 1 << r.IntN(8); return b })
		if n := survivors(NewDir(dir), 1, entries[ChunkSize:], buf); n < ChunkSize-BlockSize {
			t.Fatalf("a bit flipped at %d spoiled %d entries", at, ChunkSize-n)
		}
	}
	logtest.Damage(t, path(dir, 0), func([]byte) []byte { return file[:slots[1].offset+slots[1].length/2] })
	if a, b := survivors(NewDir(dir), 0, entries, buf), survivors(NewDir(dir), 1, entries[ChunkSize:], buf); a != ChunkSize || b < ChunkSize/3 {
		t.Fatalf("a cut in the second chunk left %d and %d entries", a, b)
	}
}

func TestAbsurdLengthsAllocateLittle(t *testing.T) {
	dir := t.TempDir()
	write(t, dir, 0, logtest.Tiny(0, 0, ChunkSize))
	file, err := os.ReadFile(path(dir, 0))
	logtest.Must(t, err)
	slots, _ := parseHeader(file, uint64(len(file)))
	var before, after runtime.MemStats
	for _, start := range []uint64{uint64(len(magic)) + 8, slots[0].table(), slots[0].blocks()} {
		for at := start; at < start+24; at += 2 {
			for _, absurd := range [][]byte{{0xff, 0xff, 0xff, 0xff}, {0, 0x0f, 0xff, 0xff}, {0xff, 0xff, 0xff, 0x1f}} {
				logtest.Damage(t, path(dir, 0), func([]byte) []byte { b := slices.Clone(file); copy(b[at:], absurd); return b })
				runtime.ReadMemStats(&before)
				var buf Buffer
				_ = NewDir(dir).Read(0, buf.Reset(2*BlockSize), &buf)
				if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 8<<20 {
					t.Fatalf("%x at %d made the reader allocate %d bytes", absurd, at, after.TotalAlloc-before.TotalAlloc)
				}
			}
		}
	}
}

func TestPipeOrOtherVersionIsRefused(t *testing.T) {
	dir := t.TempDir()
	write(t, dir, 0, logtest.Tiny(0, 0, ChunkSize))
	logtest.Damage(t, path(dir, 0), func(b []byte) []byte { b[len(magic)-2] = '2'; return b })
	logtest.Must(t, syscall.Mkfifo(path(dir, 1), 0o600))
	for n := range uint64(2) {
		if _, err := NewDir(dir).Tiles(n * Chunks); err == nil {
			t.Errorf("segment %d was read", n)
		}
	}
}

func TestFullDictionaryLosesNothing(t *testing.T) {
	e, entries := newBlockEncoder(), twoChunks()[:BlockSize]
	e.words.data = make([]byte, (maxWords-5)*wordLen, maxWords*wordLen)
	buf := &Buffer{stored: e.encode(nil, entries)}
	logtest.Must(t, decodeBlock(buf, e.words.data, 0, buf.Reset(BlockSize)))
	if !slices.EqualFunc(buf.Entries(), entries, same) || e.words.count() != maxWords {
		t.Fatalf("entries changed, or the dictionary has %d words", e.words.count())
	}
}

func FuzzAnyEntrySurvives(f *testing.F) {
	for pair := range slices.Chunk(logtest.Mixed(2, 60), 2) {
		f.Add(pair[0], pair[1])
	}
	f.Fuzz(func(t *testing.T, a, b []byte) {
		entries := [][]byte{a[:min(len(a), MaxEntry)], b[:min(len(b), MaxEntry)]}
		entries = append(entries, entries...)
		e := newBlockEncoder()
		buf := &Buffer{stored: e.encode(nil, entries)}
		if err := decodeBlock(buf, e.words.data, 0, buf.Reset(len(entries))); err != nil || !slices.EqualFunc(buf.Entries(), entries, same) {
			t.Fatalf("got %x, %v", buf.Entries(), err)
		}
	})
}

func FuzzHostileBlock(f *testing.F) {
	e := newBlockEncoder()
	for _, n := range []int{3, 12, 100} {
		f.Add(e.encode(nil, logtest.Mixed(uint64(n), n)))
	}
	f.Fuzz(func(t *testing.T, stored []byte) {
		buf := &Buffer{stored: stored}
		_ = decodeBlock(buf, e.words.data, 1, buf.Reset(100))
		if total := len(slices.Concat(buf.Entries()...)); uint64(total) > maxDecoded(len(stored)) {
			t.Fatalf("%d bytes became %d", len(stored), total)
		}
	})
}

func FuzzHostileHeader(f *testing.F) {
	f.Add(appendHeader(nil, 0, &[Chunks]slot{{offset: uint64(headerLen), length: 9000, wordCount: 2}}), uint32(20000))
	f.Fuzz(func(t *testing.T, header []byte, size uint32) {
		slots, _ := parseHeader(header, uint64(size))
		for _, s := range slots {
			if s.offset != 0 && (s.blocks() > uint64(size) || s.offset+s.length > uint64(size) || uint64(s.firstWord+s.wordCount)*wordLen > uint64(size)) {
				t.Fatalf("%+v passed in a file of %d bytes", s, size)
			}
		}
	})
}

func BenchmarkChunk(b *testing.B) {
	dir, entries := b.TempDir(), twoChunks()[:ChunkSize]
	write(b, dir, 0, entries)
	d, buf := NewDir(dir), new(Buffer)
	for name, work := range map[string]func(){
		"write": func() { write(b, dir, 0, entries) },
		"read":  func() { logtest.Must(b, d.Read(0, buf.Reset(ChunkSize), buf)) },
		"hash":  func() { HashTiles(entries, 0, nil) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				work()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*ChunkSize), "ns/entry")
		})
	}
}
