package densekeep

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/base/fetch/fetchtest"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/internal/store/basestore/basetest"
	"meridian.example/cadastre/internal/store/densewire"
)

type testChunk struct {
	entries [][]byte
	root    merkle.Hash
}

// someChunks are three that differ.
var someChunks = sync.OnceValue(func() (chunks []testChunk) {
	for branch := range byte(3) {
		entries := logtest.Tiny(branch, 0, segment.ChunkSize)
		chunks = append(chunks, testChunk{entries, logtest.Root(entries)})
	}
	return chunks
})

// A testMirror is the log, the bases and the disk that a keeper sees.
type testMirror struct {
	logstore.Source
	*Keeper
	t      *testing.T
	chunks []testChunk
	holes  merkle.Holes
	bases  []*bases.Base
	pieces basestore.Folder
	// storedBytes has those of the chunks whose stored form is small.
	storedBytes map[uint64]int
	// disk is what the cache and the free space have between them.
	disk atomic.Uint64
	// reads counts the chunks that were read, and beforeRead is called for each.
	reads      atomic.Int64
	beforeRead func()
	// rotten has the second chunk read wrongly.
	rotten atomic.Bool
}

// newMirror has two chunks, and a base near the start.
func newMirror(t *testing.T) *testMirror {
	m := &testMirror{t: t, chunks: slices.Clone(someChunks()[:2]), pieces: basestore.Folder(t.TempDir())}
	m.disk.Store(1 << 40)
	m.bases = append(m.bases, basetest.Make(t, m.pieces, 5, 0))
	m.start(filepath.Join(t.TempDir(), "dense"))
	return m
}

func (m *testMirror) start(dir string) {
	m.Keeper = New(dir, Mirror{
		Log: m, Logger: slog.New(slog.DiscardHandler), Piece: m.pieces.Piece,
		ChunkBytes: func(n uint64, _ merkle.Hash) int { return cmp.Or(m.storedBytes[n], math.MaxInt) },
		PieceBytes: func(bases.Piece) int { return math.MaxInt },
		Bases:      func() []*bases.Base { return slices.Clone(m.bases) },
		Free:       func() uint64 { return uint64(max(0, int64(m.disk.Load()-m.onDisk()))) },
	})
}

func (m *testMirror) onDisk() (bytes uint64) {
	for name := range m.dir.names() {
		if info, err := os.Stat(m.dir.path(name)); err == nil && !strings.Contains(name, manifestSuffix) {
			bytes += uint64(info.Size())
		}
	}
	return bytes
}

func (m *testMirror) Size() uint64                              { return uint64(len(m.chunks))*segment.ChunkSize + 7 }
func (m *testMirror) Holes() merkle.Holes                       { return m.holes }
func (m *testMirror) Hash(_ int, n uint64) (merkle.Hash, error) { return m.chunks[n].root, nil }

func (m *testMirror) Read(first uint64, _ int, _ *segment.Buffer) ([][]byte, error) {
	if m.reads.Add(1); m.beforeRead != nil {
		m.beforeRead()
	}
	if first > 0 && m.rotten.Load() {
		return someChunks()[2].entries, nil
	}
	return m.chunks[first/segment.ChunkSize].entries, nil
}

// settle steps until there is nothing to do, and returns how many chunks that read.
func (m *testMirror) settle() int64 {
	m.t.Helper()
	m.reads.Store(0)
	for steps := 0; m.step(m.t.Context()); steps++ {
		if steps > 10 {
			m.t.Fatal("the keeper does not come to rest")
		}
	}
	if m.Pending() != 0 || m.Bytes() != m.onDisk() {
		m.t.Errorf("at rest %d groups are pending, %d bytes are served, and %d are on disk", m.Pending(), m.Bytes(), m.onDisk())
	}
	return m.reads.Load()
}

func (m *testMirror) handler() http.Handler { return witness.NewPort(1<<20, m.Routes()) }

// want checks, with a reader's client, which chunks the mirror gives, and whether it gives the first base's state.
func (m *testMirror) want(when string, state bool, chunks ...int) {
	m.t.Helper()
	ctx, client := m.t.Context(), densewire.NewClient(m.t.TempDir())
	client.Add("http://mirror.example", fetch.NewRoute(fetch.Share(ctx), fetchtest.New(10e6).Client(m.handler())))
	var given []int
	for n, c := range m.chunks {
		if client.Chunk(ctx, uint64(n), c.root, func([][]byte) {}) {
			given = append(given, n)
		}
	}
	hasState := client.Piece(ctx, 0, densewire.ListOfBase(m.bases[0].ID()), m.bases[0].PiecesOf(bases.State)[0]) != nil
	if !slices.Equal(given, chunks) || hasState != state {
		m.t.Errorf("%s, it gives the chunks %v, and the state: %v", when, given, hasState)
	}
}

func (m *testMirror) codedChunk() string {
	forms, err := densewire.ParseList(m.served.Load().lists[densewire.ListOfChunk(0)])
	logtest.Must(m.t, err)
	return forms[0].Coded.Name()
}

func TestMirrorsMakeTheSameFilesAndARestartMakesNoneAgain(t *testing.T) {
	t.Parallel()
	m, other := newMirror(t), newMirror(t)
	if m.Pending() == 0 {
		t.Error("before its first look it says that nothing is pending")
	}
	m.settle()
	m.want("at first", true, 0, 1)
	other.bases, other.pieces, other.chunks = m.bases, m.pieces, m.chunks[:1]
	other.start(string(other.dir))
	other.settle()
	other.chunks = m.chunks
	if other.settle(); !maps.Equal(m.dir.names(), other.dir.names()) {
		t.Errorf("a mirror that saw the log grow has %v, and not %v", other.dir.names(), m.dir.names())
	}
	if m.start(string(m.dir)); m.settle() != 0 {
		t.Error("a restart read the log again")
	}
	m.want("after a restart", true, 0, 1)
}

func TestDamageToTheCacheIsMended(t *testing.T) {
	t.Parallel()
	m := newMirror(t)
	m.settle()
	whole := m.dir.names()
	for name, damage := range map[string]func(){
		"all was deleted":    func() { logtest.Must(t, os.RemoveAll(string(m.dir))) },
		"a file was deleted": func() { logtest.Must(t, os.Remove(m.dir.path(m.codedChunk()))) },
		"a file rotted": func() {
			logtest.Flip(t, m.dir.path(m.codedChunk()), 0.5)
			m.check(t.Context())
		},
		"a manifest rotted": func() {
			logtest.Flip(t, m.dir.path(m.mirror.plan(m.Size())[0].name+manifestSuffix), 0.5)
			m.start(string(m.dir))
		},
		"it was killed while it wrote": func() {
			half, err := durable.Create(m.dir.path(m.codedChunk()), 0o644)
			logtest.Must(t, err)
			logtest.Must(t, errors.Join(half.Close(), os.Remove(m.dir.path(m.mirror.plan(m.Size())[1].name+manifestSuffix))))
			m.start(string(m.dir))
		},
	} {
		damage()
		if m.settle(); !maps.Equal(m.dir.names(), whole) {
			t.Errorf("after %s it has %v, and not %v", name, m.dir.names(), whole)
		}
		m.want("after "+name, true, 0, 1)
	}
}

func TestTheCacheFollowsALogThatIsCutOrGivenUp(t *testing.T) {
	t.Parallel()
	m := newMirror(t)
	m.settle()
	old := m.codedChunk()
	m.chunks[0] = someChunks()[2]
	if m.settle(); m.dir.names()[old] {
		t.Error("a chunk of the dead branch is kept")
	}
	m.want("on another branch", true, 0, 1)
	m.holes = merkle.Holes{{Level: 0, N: 3}}
	m.settle()
	m.want("with a hole", true, 1)
	m.bases = nil
	if m.settle(); len(m.dir.names()) > 0 {
		t.Errorf("with no base it keeps %v", m.dir.names())
	}
}

func TestTheCacheGivesItsRoomBackOldestFirst(t *testing.T) {
	t.Parallel()
	m := newMirror(t)
	m.disk.Store(leaveFree)
	if m.settle() != 0 || len(m.dir.names()) > 0 {
		t.Errorf("on a full disk it read the log, or made %v", m.dir.names())
	}
	m.disk.Store(1 << 40)
	m.settle()
	m.disk.Store(leaveFree + m.Bytes() - 1)
	m.settle()
	m.want("a byte short", true)
	if m.settle() != 0 {
		t.Error("it codes again what it has no room for")
	}
	m.disk.Store(1 << 40)
	m.beforeRead = func() {
		if m.reads.Load() == 1 {
			m.disk.Store(leaveFree - 1)
		}
	}
	if m.settle() != 1 || len(m.dir.names()) > 0 {
		t.Errorf("when the disk filled meanwhile it went on, or kept %v", m.dir.names())
	}
}

func TestAGroupThatFailsHoldsUpNoOtherAndIsTriedLater(t *testing.T) {
	m := newMirror(t)
	m.settle() // which makes any shared coder outside the fake clock
	m.want("at first", true, 0, 1)
	synctest.Test(t, func(t *testing.T) {
		m.t = t
		m.rotten.Store(true)
		m.start(t.TempDir())
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go m.Run(ctx)
		m.reads.Store(0)
		time.Sleep(retryAfter - planEvery/2)
		if m.want("with a damaged chunk", true); m.reads.Load() != 2 || m.Pending() != 0 {
			t.Errorf("it read %d chunks, and has %d groups pending", m.reads.Load(), m.Pending())
		}
		m.rotten.Store(false)
		time.Sleep(2 * planEvery)
		m.want("once that is mended", true, 0, 1)
	})
}

func TestThePlanIsTheNewestFirstAndBounded(t *testing.T) {
	t.Parallel()
	const stride = densewire.StrideChunks
	m := newMirror(t)
	m.chunks = make([]testChunk, 20*stride+segment.Chunks+3)
	for _, c := range []struct{ bases, want []uint64 }{ // in chunks
		{[]uint64{20*stride + 1}, []uint64{20*stride + segment.Chunks, 20*stride + 1, 20*stride + 1}},
		{[]uint64{18*stride + 9, 19 * stride}, []uint64{20*stride + segment.Chunks, 20 * stride, 19 * stride, 19 * stride, 18*stride + 9, 18*stride + 9}},
		{[]uint64{1, 2}, []uint64{20*stride + segment.Chunks, 20 * stride, 19 * stride, 18 * stride, 17 * stride, 16 * stride, 15 * stride, 14 * stride, 13 * stride, 12 * stride, 2}},
	} {
		m.bases = nil
		for _, chunks := range c.bases {
			m.bases = append(m.bases, &bases.Base{Tree: checkpoint.Tree{Size: chunks * segment.ChunkSize}, Pieces: []bases.Piece{{Kind: bases.State}}})
		}
		var firsts []uint64
		for _, g := range m.mirror.plan(m.Size()) {
			firsts = append(firsts, g.first/segment.ChunkSize)
		}
		if !slices.Equal(firsts, c.want) {
			t.Errorf("with bases at %v the groups begin at %v, and not %v", c.bases, firsts, c.want)
		}
	}
}

func TestStrangersGetOnlyWhatIsListedAndCauseNoCoding(t *testing.T) {
	t.Parallel()
	m := newMirror(t)
	m.settle()
	m.reads.Store(0)
	logtest.Must(t, m.dir.write("other", []byte("x")))
	for path, want := range map[string]int{
		densewire.FilesPath + m.codedChunk():                    http.StatusOK,
		densewire.FilesPath + m.codedChunk() + "?from=1":        http.StatusOK,
		densewire.FilesPath + m.codedChunk() + "?from=-1":       http.StatusBadRequest,
		densewire.FilesPath + m.codedChunk() + "?from=99999999": http.StatusBadRequest,
		densewire.FilesPath + "other":                           http.StatusNotFound,
		densewire.FilesPath + "..%2Fdense%2Fother":              http.StatusNotFound,
		densewire.ListsPath + "log-1":                           http.StatusNotFound,
		densewire.Path + "0/lists/log-0":                        http.StatusNotFound,
	} {
		w := httptest.NewRecorder()
		if m.handler().ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil)); w.Code != want || m.reads.Load() != 0 {
			t.Errorf("%s got %d, and not %d, and %d chunks were read", path, w.Code, want, m.reads.Load())
		}
	}
}

func TestALogThatGrowsQuicklyDoesNotKeepTheKeeperFromOlderGroups(t *testing.T) {
	t.Parallel()
	m := newMirror(t)
	m.bases[0].Tree.Size = 0 // so that the log comes first
	for steps := 0; m.step(t.Context()); steps++ {
		if m.chunks = append(m.chunks, someChunks()[2]); steps > 2 {
			t.Fatal("the keeper does not come to rest")
		}
	}
	m.chunks = m.chunks[:2]
	m.want("at rest", true, 0, 1)
}

func TestWhatGainsNothingIsLeftToTheStoredForm(t *testing.T) {
	t.Parallel()
	m := newMirror(t)
	m.settle()
	forms, err := densewire.ParseList(m.served.Load().lists[densewire.ListOfChunk(0)])
	logtest.Must(t, err)
	m.storedBytes = map[uint64]int{0: int(forms[0].Coded.Length)}
	m.start(t.TempDir())
	m.settle()
	m.want("with one chunk as small already", true, 1)
	m.storedBytes[1] = int(forms[1].Coded.Length + forms[1].Prelude.Length)
	m.start(t.TempDir())
	m.settle()
	if m.want("with a prelude that takes all the gain", true); m.settle() != 0 {
		t.Error("it tries again")
	}
}

func TestASweepTakesAnotherVersionsFilesAndNobodyElses(t *testing.T) {
	t.Parallel()
	m := newMirror(t)
	m.bases = nil
	for _, name := range []string{"notes.txt", "log-0-ab.manifest0", densewire.FileOf(nil).Name()} {
		logtest.Must(t, m.dir.write(name, nil))
	}
	if m.settle(); !maps.Equal(m.dir.names(), map[string]bool{"notes.txt": true}) {
		t.Errorf("it left %v", m.dir.names())
	}
}
