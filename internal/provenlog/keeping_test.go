package provenlog

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/provenlog/owncopy"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
)

// mirrors are three nodes with one log, which count the bytes that they send.
type mirrors struct {
	archive *archive.Archive
	entries [][]byte
	nodes   []*httptest.Server
	sent    atomic.Int64
	// bundles counts the requests for tiles of entries.
	bundles atomic.Int64
	// down has them drop each connection.
	down atomic.Bool
}

// fixedCost is the hashes and the last tile of each of three mirrors, with room to spare.
const fixedCost = 60_000

func newMirrors(t *testing.T, size int) *mirrors {
	t.Helper()
	a, err := archive.Open(t.TempDir(), archive.Options{})
	must(t, err)
	m := &mirrors{archive: a}
	t.Cleanup(func() { must(t, m.archive.Close()) })
	m.grow(t, size)
	for range 3 {
		node := httptest.NewServer(m)
		t.Cleanup(node.Close)
		m.nodes = append(m.nodes, node)
	}
	return m
}

// grow appends entries, and seals the whole chunks.
func (m *mirrors) grow(t *testing.T, size int) {
	t.Helper()
	more := logtest.Tiny(0, len(m.entries), size)
	for at := 0; at < len(more); at += segment.BlockSize {
		copy(more[at:], logtest.Mixed(uint64((len(m.entries)+at)/segment.BlockSize), 100))
	}
	m.entries = append(m.entries, more...)
	must(t, errors.Join(m.archive.Log.Append(more), m.archive.Close()))
	var err error
	m.archive, err = archive.Open(m.archive.Dir, archive.Options{})
	must(t, err)
}

func (m *mirrors) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if m.down.Load() {
		panic(http.ErrAbortHandler)
	}
	if strings.Contains(r.URL.Path, "/tile/entries/") {
		m.bundles.Add(1)
	}
	m.archive.Handler(nil).ServeHTTP(countingWriter{w, &m.sent}, r)
}

type countingWriter struct {
	http.ResponseWriter
	count *atomic.Int64
}

func (w countingWriter) Write(b []byte) (int, error) {
	w.count.Add(int64(len(b)))
	return w.ResponseWriter.Write(b)
}

func (m *mirrors) open(t *testing.T, s Sources) *Log {
	t.Helper()
	for _, node := range m.nodes {
		s.Locations = append(s.Locations, node.URL)
	}
	s.Patient = true
	return s.OpenAround(t.Context(), nil).Prove(checkpoint.Tree{Size: uint64(len(m.entries)), Root: merkle.RootOf(m.entries, 0, nil)}, nil)
}

// pass proves the whole log, compares its entries, and returns what the mirrors have sent since the last pass.
func (m *mirrors) pass(t *testing.T, l *Log) int64 {
	t.Helper()
	must(t, l.ProveRest(t.Context()))
	for n := range l.Tree.Chunks() {
		c := l.Tree.NewReader().Chunk(n)
		if !slices.EqualFunc(c.Entries, m.entries[c.First:c.End], bytes.Equal) || len(l.NewHoles()) > 0 {
			t.Fatalf("chunk %d was not read true", n)
		}
	}
	return m.sent.Swap(0)
}

func keptChunks(l *Log) (kept []uint64) {
	for n := range l.Tree.Chunks() {
		if l.Kept(n) {
			kept = append(kept, n)
		}
	}
	return kept
}

func TestLaterPassesAndQuestionsReadTheOwnCopy(t *testing.T) {
	t.Parallel()
	m, own := newMirrors(t, 2*stitch.ChunkSize+30_000), Sources{OwnCopy: filepath.Join(t.TempDir(), "copy")}
	first := m.open(t, own)
	m.pass(t, first)
	if sent := m.pass(t, first.Again()); sent != 0 {
		t.Errorf("a second pass in one process pulled %d bytes", sent)
	}
	later := m.open(t, own)
	indexes := []uint64{140_000, 7, 70_000, 7, 1 << 40, 300}
	for i, e := range later.Tree.EntriesAt(indexes) {
		if beyond := indexes[i] == 1<<40; beyond && e != nil || !beyond && !bytes.Equal(e, m.entries[indexes[i]]) {
			t.Errorf("entry %d is wrong", indexes[i])
		}
	}
	if sent := m.pass(t, later); sent > fixedCost {
		t.Errorf("a later process pulled %d bytes", sent)
	}
	for _, node := range m.nodes {
		node.Close()
	}
	m.pass(t, m.open(t, own))
	m.pass(t, m.open(t, Sources{Locations: []string{own.OwnCopy}})) // as a seed's replica would read it
}

func TestAnInterruptedPassGoesOnWhereItStopped(t *testing.T) {
	t.Parallel()
	m, own := newMirrors(t, 3*stitch.ChunkSize), Sources{OwnCopy: t.TempDir()}
	whole := m.pass(t, m.open(t, Sources{OwnCopy: t.TempDir()}))
	must(t, m.open(t, own).prove(t.Context(), []uint64{2, 0}))
	logtest.Damage(t, filepath.Join(archive.LogDir(own.OwnCopy), segment.Name(0)), func(b []byte) []byte {
		return append(b, "the start of a chunk that the header never named"...)
	})
	m.sent.Store(0)
	l := m.open(t, own)
	if kept := keptChunks(l); !slices.Equal(kept, []uint64{0, 2}) {
		t.Errorf("the copy has the chunks %v", kept)
	}
	if sent := m.pass(t, l); sent > whole/2 {
		t.Errorf("one chunk of three took %d bytes, and all take %d", sent, whole)
	}
}

func TestNewEntriesCostOnlyThemselves(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	m, own := newMirrors(t, stitch.ChunkSize+60_000), Sources{OwnCopy: t.TempDir()}
	m.pass(t, m.open(t, own))
	for _, added := range []int{2000, 5000, 1} { // the second completes a chunk
		m.grow(t, len(m.entries)+added)
		m.bundles.Store(0)
		l := m.open(t, own)
		for source := range m.nodes {
			if d := l.Tree.Departure(source); d.Agreed != l.Tree.Size() {
				t.Errorf("mirror %d departs at %d", source, d.Agreed)
			}
		}
		sent := m.pass(t, l)
		if bundles := m.bundles.Load(); bundles > int64(added/segment.TileSize+6) || sent > int64(fixedCost+20*added) {
			t.Errorf("%d new entries took %d tiles and %d bytes", added, bundles, sent)
		}
	}
}

func TestDamageToTheOwnCopyIsFetchedOnceMore(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	m := newMirrors(t, 2*stitch.ChunkSize+3000)
	zero := func(from, to float64) func([]byte) []byte {
		return func(b []byte) []byte {
			clear(b[int(from*float64(len(b))):int(to*float64(len(b)))])
			return b
		}
	}
	harms := map[string]func([]byte) []byte{
		"its start": zero(0, 0.001), "its dictionary": zero(0.005, 0.01), "its middle": zero(0.7, 0.71),
		"half its length": func(b []byte) []byte { return b[:len(b)/2] },
	}
	for _, file := range []string{segment.Name(0), "0000002.tail", "tree"} {
		for lost, harm := range harms {
			own := Sources{OwnCopy: t.TempDir()}
			m.pass(t, m.open(t, own))
			logtest.Damage(t, filepath.Join(archive.LogDir(own.OwnCopy), file), harm)
			m.pass(t, m.open(t, own))
			if sent := m.pass(t, m.open(t, own)); sent > fixedCost {
				t.Errorf("%s lost %s, and the second pass after that pulled %d bytes", file, lost, sent)
			}
		}
	}
}

func TestRehashingMendsTheOwnCopyOrNamesTheLoss(t *testing.T) {
	t.Parallel()
	m, own := newMirrors(t, stitch.ChunkSize+1), Sources{OwnCopy: t.TempDir()}
	m.pass(t, m.open(t, own))
	rehash := func() []stitch.Span {
		lost, err := m.open(t, own).RehashKept(t.Context(), []uint64{0})
		must(t, err)
		return lost
	}
	file := filepath.Join(archive.LogDir(own.OwnCopy), segment.Name(0))
	logtest.Flip(t, file, 0.9)
	mended := rehash()
	m.nodes = nil
	if lost := rehash(); len(mended)+len(lost) > 0 {
		t.Errorf("with the mirrors %v were lost, and then without them %v", mended, lost)
	}
	logtest.Flip(t, file, 0.9)
	if len(rehash()) == 0 {
		t.Error("damage that nobody can mend was not reported")
	}
	// The next recovery must meet the hole before it drafts its record.
	next := m.open(t, own)
	if must(t, next.ProveUnkept(t.Context())); len(next.NewHoles()) == 0 || SpansOf(next.NewHoles())[0].Len() == stitch.ChunkSize {
		t.Errorf("a later audit finds the holes %v", SpansOf(next.NewHoles()))
	}
}

func TestDirectoriesAreCopiedOnlyOnRequest(t *testing.T) {
	t.Parallel()
	m, dir := newMirrors(t, stitch.ChunkSize+10), filepath.Join(t.TempDir(), "copy")
	m.pass(t, m.open(t, Sources{Locations: []string{m.archive.Dir}, OwnCopy: dir}))
	if _, err := os.Stat(dir); err == nil {
		t.Error("a pass from a directory wrote a copy")
	}
	m.pass(t, m.open(t, Sources{Locations: []string{m.archive.Dir}, OwnCopy: dir, CopyLocal: CopyAll}))
	m.nodes = nil
	m.pass(t, m.open(t, Sources{OwnCopy: dir}))
}

func TestAChunkThatASourceFailedToGiveIsNotCopiedInTheBackground(t *testing.T) {
	t.Parallel()
	whole, head, _ := twoChunks(t)
	s := Sources{Locations: []string{damagedAt(t, whole, 0.8), whole}, OwnCopy: filepath.Join(t.TempDir(), "copy"), CopyLocal: CopyIfIdle}
	first := s.OpenAround(t.Context(), nil).Prove(head, nil)
	must(t, first.ProveRest(t.Context()))
	first.AwaitKept()
	later := s.OpenAround(t.Context(), nil).Prove(head, nil)
	must(t, later.ProveUnkept(t.Context()))
	if kept := keptChunks(later); !slices.Equal(kept, []uint64{0}) || len(later.Failed(0)) == 0 {
		t.Errorf("chunks %v are kept, and a later pass finds damage at %v", kept, later.Failed(0))
	}
	if root, _ := later.ChunkHash(0); !keeperAmong(later.Tree.Sources()).Holds(later.Tree.ChunkSpan(0), root) {
		t.Error("the kept chunk is not true")
	}
}

func TestASmallDiskKeepsTheNewestChunks(t *testing.T) {
	t.Parallel()
	m := newMirrors(t, 3*stitch.ChunkSize+10)
	for room, want := range [][]uint64{nil, {3}, {2, 3}} {
		l := m.open(t, Sources{OwnCopy: t.TempDir()})
		own := keeperAmong(l.Tree.Sources())
		own.Free = func() uint64 { return 1 << 40 }
		slack := 1<<40 - own.Room(l.Tree.Size())
		own.Free = func() uint64 { return slack + uint64(room-len(keptChunks(l)))*owncopy.ChunkBytes }
		for n := range l.Tree.Chunks() {
			must(t, l.prove(t.Context(), []uint64{n}))
		}
		if m.pass(t, l); !slices.Equal(keptChunks(l), want) {
			t.Errorf("with room for %d chunks, %v were kept", room, keptChunks(l))
		}
	}
}

func TestATrueChunkThatIsDeclinedIsNotFetchedAgain(t *testing.T) {
	t.Parallel()
	m := newMirrors(t, stitch.ChunkSize)
	once := m.pass(t, m.open(t, Sources{OwnCopy: t.TempDir()}))
	l := m.open(t, Sources{OwnCopy: t.TempDir()})
	if l.Stored().Offer(t.Context(), 0, func(*segment.Packed, entry.Hash) bool { return false }) {
		t.Error("a chunk that was declined counts as taken")
	}
	if sent := m.pass(t, l); sent >= once*19/10 {
		t.Errorf("%d bytes were pulled for %d", sent, once)
	}
}

func TestALongReadSaysWhatItWillDownload(t *testing.T) {
	t.Parallel()
	m, own := newMirrors(t, 3*stitch.ChunkSize), Sources{OwnCopy: t.TempDir()}
	said := func(limit uint64) string {
		var out strings.Builder
		l := m.open(t, own)
		l.Progress, keeperAmong(l.Tree.Sources()).Limit = progress.New(&out), limit
		must(t, l.ProveRest(t.Context()))
		return out.String()
	}
	if text := said(1000); !strings.Contains(text, "has room for only 1.0 kB more") {
		t.Errorf("with no room it said %q", text)
	}
	if text := said(1 << 30); !strings.Contains(text, " MB into "+own.OwnCopy) {
		t.Errorf("with room it said %q", text)
	}
	if text := said(1 << 30); strings.Contains(text, "download") {
		t.Errorf("with a whole copy it said %q", text)
	}
}

func TestAScanSaysThatItDownloadsEveryCopy(t *testing.T) {
	t.Parallel()
	var out strings.Builder
	m := newMirrors(t, 3*stitch.ChunkSize)
	l := m.open(t, Sources{})
	l.Progress, l.ScanTo = progress.New(&out), slices.Repeat([]uint64{l.Tree.Size()}, len(m.nodes))
	must(t, l.ProveRest(t.Context()))
	if text := out.String(); !strings.Contains(text, " MB in all") {
		t.Errorf("it said %q", text)
	}
}

func TestWhatAMonitorHasFollowedIsNotFetchedAgain(t *testing.T) {
	t.Parallel()
	m, own := newMirrors(t, 50_000), Sources{OwnCopy: t.TempDir()}
	m.pass(t, m.open(t, own))
	m.grow(t, 2*stitch.ChunkSize+40_000)
	extender := owncopy.NewExtender(own.OwnCopy)
	extender.Extend(60_000, m.entries[60_000:61_000]) // which the copy does not reach
	for first := 49_000; first < len(m.entries); first += 7000 {
		extender.Extend(uint64(first), m.entries[first:min(first+7000, len(m.entries))])
	}
	l := m.open(t, own)
	if kept, sent := keptChunks(l), m.pass(t, l); len(kept) != 3 || sent > fixedCost {
		t.Errorf("the chunks %v were kept, and %d bytes were pulled", kept, sent)
	}
}
