package provenlog

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/provenlog/owncopy"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
)

func TestStockingUpGoesBackwardsAndFetchesNothingTwice(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	m, own := newMirrors(t, 4*stitch.ChunkSize+10), Sources{OwnCopy: t.TempDir()}
	whole := m.pass(t, m.open(t, Sources{OwnCopy: t.TempDir()}))
	l, asked := m.open(t, own), 0
	want := func(when string, first uint64, isWanted func() bool, chunk uint64, kept ...uint64) {
		t.Helper()
		if reached, missed := l.StockUp(t.Context(), first, isWanted); missed > 0 || reached != chunk*stitch.ChunkSize || !slices.Equal(keptChunks(l), kept) {
			t.Errorf("%s, it went down to entry %d, and chunks %v are kept", when, reached, keptChunks(l))
		}
	}
	want("wanted for one chunk", 0, func() bool { asked++; return asked == 1 }, 3, 3)

	always, disk := func() bool { return true }, keeperAmong(l.Tree.Sources())
	free := disk.Free
	disk.Free = func() uint64 { return 1<<30 + 5000 + (roomForGrowth/stitch.ChunkSize+1)*owncopy.ChunkBytes }
	l.LeaveFree(5000)
	want("on a full disk", 0, always, 3, 3)

	disk.Free = free
	want("asked for part of the second chunk", stitch.ChunkSize+7, always, 1, 1, 2, 3)
	if sent := m.pass(t, m.open(t, own)); sent > whole+2*fixedCost {
		t.Errorf("%d bytes were pulled in all, and one pass takes %d", sent, whole)
	}
}

func TestStockingUpCountsWhatAnOutageKeptFromItAndFetchesThatLater(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	m := newMirrors(t, 2*stitch.ChunkSize+10)
	l := m.open(t, Sources{OwnCopy: t.TempDir()})
	_, missed := l.StockUp(t.Context(), 0, func() bool { m.down.Store(true); return true })
	if missed != 2 {
		t.Errorf("with the mirrors down it missed %d chunks, and has %v", missed, keptChunks(l))
	}
	m.down.Store(false)
	if _, missed = l.StockUp(t.Context(), 0, func() bool { return true }); missed != 0 || !slices.Equal(keptChunks(l), []uint64{0, 1}) {
		t.Errorf("once they were back it missed %d chunks, and has %v", missed, keptChunks(l))
	}
}

func TestStockingUpLeavesTheLinkSomeWorkForEachPartOfTheReplay(t *testing.T) {
	t.Parallel()
	if got, want := stockingOrder([]uint64{15, 16, 17, 31, 32, 33}), []uint64{33, 31, 17, 15, 32, 16}; !slices.Equal(got, want) {
		t.Errorf("it takes %v, want %v", got, want)
	}
}

func TestCopiesThatOpenedBesideAStockUpDoNotFetchItsChunksAgain(t *testing.T) {
	t.Parallel()
	m, own := newMirrors(t, stitch.ChunkSize), Sources{OwnCopy: t.TempDir()}
	earlier := m.open(t, own)
	own.Locations, own.Patient = []string{m.nodes[0].URL}, true
	later := own.OpenAround(t.Context(), nil)
	earlier.StockUp(t.Context(), 0, func() bool { return true })
	m.sent.Store(0)
	later.NoteKeptMeanwhile()
	if sent := m.pass(t, later.Prove(checkpoint.Tree{Size: earlier.Tree.Size(), Root: earlier.Tree.Root()}, nil)); sent > fixedCost {
		t.Errorf("they pulled %d bytes", sent)
	}
}

func TestANodeThatHasSentAFalseChunkIsNotAskedByLaterReadings(t *testing.T) {
	t.Parallel()
	m := newMirrors(t, stitch.ChunkSize)
	var lies atomic.Int64
	liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		reply := httptest.NewRecorder()
		m.ServeHTTP(reply, r)
		if body := reply.Body.Bytes(); strings.HasSuffix(r.URL.Path, ".seg") && len(body) > 100_000 {
			body[len(body)/2]++
			lies.Add(1)
		}
		maps.Copy(w.Header(), reply.Header())
		w.WriteHeader(reply.Code)
		_, _ = w.Write(reply.Body.Bytes())
	}))
	defer liar.Close()
	sources := Sources{Locations: []string{liar.URL}, Liars: new(Liars)}
	for range 4 {
		must(t, m.open(t, sources).ProveRest(t.Context()))
	}
	if lies.Load() != 1 {
		t.Errorf("it sent %d false chunks", lies.Load())
	}
}

func TestALongLogWithASmallStateIsKeptOnASmallDisk(t *testing.T) {
	t.Parallel()
	const entries, year = 600_000_000, 110_000_000
	own := owncopy.Open(t.TempDir())
	own.Free = func() uint64 { return 20e9 }
	if own.HasRoomFor(entries, entries/stitch.ChunkSize) {
		t.Error("nothing is left for a state of unknown size")
	}
	if own.LeaveFree(4.2e9); !own.HasRoomFor(entries, (entries-year)/stitch.ChunkSize) {
		t.Error("a year's entries are not kept")
	}
}

// listedHashes is a log of which only the hashes are known. It counts those that it gives.
type listedHashes struct {
	chunks []merkle.Hash
	given  int
}

func (l *listedHashes) Size() uint64 { return uint64(len(l.chunks))*segment.ChunkSize + 5 }

func (l *listedHashes) Hashes(level int, first uint64, count int) ([]merkle.Hash, error) {
	l.given += count
	return slices.Clone(merkle.NewPyramid(segment.ChunkLevel, 0, l.chunks, nil).Row(level)[first:][:count]), nil
}

func TestALogIsAskedOnlyForTheChunkHashesThatAreNew(t *testing.T) {
	t.Parallel()
	var hashes []merkle.Hash
	for i := range 4*segment.TileSize + 9 {
		hashes = append(hashes, merkle.Leaf([]byte{byte(i), byte(i >> 8)}))
	}
	for _, c := range []struct{ owned, differsAt, most int }{
		{owned: len(hashes), differsAt: len(hashes) - 1, most: 4 + 9},
		{owned: 600, differsAt: 1000, most: 2 + len(hashes) - 512},
		{owned: len(hashes), differsAt: 300, most: 4 + len(hashes) - 256},
		{owned: 0, differsAt: 0, most: len(hashes)},
	} {
		log := &listedHashes{chunks: slices.Clone(hashes)}
		log.chunks[c.differsAt][0]++
		got, err := chunkHashes(log, func(_ int, n uint64) (merkle.Hash, bool) { return hashes[n], n < uint64(c.owned) })
		if err != nil || !slices.Equal(got, log.chunks) || log.given > c.most {
			t.Errorf("%+v: %d hashes were asked for, and the log's own came back: %v, %v", c, log.given, slices.Equal(got, log.chunks), err)
		}
	}
}
