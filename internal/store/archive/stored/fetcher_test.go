package stored

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
)

var must = logtest.Must

const chunks = 3

// A sample is one segment and its hints, as files.
type sample struct {
	segment, hints []byte
	roots          [chunks]merkle.Hash
}

var (
	sampleOnce sync.Once
	theSample  sample
)

func hintsOf(chunk uint64) []byte { return bytes.Repeat([]byte{byte(chunk + 1)}, 5000) }

func load(t *testing.T) *sample {
	t.Helper()
	sampleOnce.Do(func() {
		dir := t.TempDir()
		w, err := segment.NewWriter(dir, 0)
		must(t, err)
		for n := range uint64(chunks) {
			entries := logtest.Tiny(0, int(n)*segment.ChunkSize, int(n+1)*segment.ChunkSize)
			for at := 0; at < len(entries); at += segment.BlockSize {
				copy(entries[at:], logtest.Mixed(n*64+uint64(at/segment.BlockSize), 100))
			}
			theSample.roots[n], err = w.Add(n, entries, nil)
			must(t, err)
			w.AddHints(n, hintsOf(n))
		}
		must(t, w.Commit())
		theSample.segment, err = os.ReadFile(filepath.Join(dir, segment.Name(0)))
		must(t, err)
		theSample.hints, err = os.ReadFile(filepath.Join(dir, segment.HintsName(0)))
		must(t, err)
	})
	return &theSample
}

// write returns a directory with those of the two files that are not nil.
func write(t *testing.T, seg, hints []byte) string {
	t.Helper()
	dir := t.TempDir()
	for name, b := range map[string][]byte{segment.Name(0): seg, segment.HintsName(0): hints} {
		if b != nil {
			must(t, os.WriteFile(filepath.Join(dir, name), b, 0o600))
		}
	}
	return dir
}

// damaged returns the segment with some bytes overwritten that far through each chunk.
func (s *sample) damaged(t *testing.T, where float64) []byte {
	t.Helper()
	x, err := directory(write(t, s.segment, nil)).index(t.Context(), 0)
	must(t, err)
	b := bytes.Clone(s.segment)
	for n, root := range s.roots {
		at, _ := x.Locate(uint64(n), root)
		copy(b[int(at.Offset)+int(where*float64(at.Length)):], "not what was logged here")
	}
	return b
}

func serve(t *testing.T, handler http.Handler) *Source {
	t.Helper()
	server := httptest.NewServer(handler)
	t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	return Node(server.URL, server.Client())
}

func (s *sample) fetcher(sources ...*Source) *Fetcher {
	return NewFetcher(sources, func(chunk uint64) (merkle.Hash, bool) { return s.roots[chunk%chunks], chunk < chunks })
}

func isTrue(p *segment.Packed, want entry.Hash) bool {
	entries, err := p.Decode(new(segment.Buffer))
	return err == nil && merkle.RootOf(entries, 0, nil) == merkle.Hash(want)
}

// find returns where a chunk was found, and its hints.
func find(t *testing.T, f *Fetcher, chunk uint64) (found Found, hints []byte) {
	t.Helper()
	if !f.Find(t.Context(), chunk, isTrue, func(got Found) { found, hints = got, bytes.Clone(got.Hints) }) {
		t.Fatalf("chunk %d was not found", chunk)
	}
	return found, hints
}

func TestAbsentOrFalseChunksComeFromTheNextSource(t *testing.T) {
	t.Parallel()
	s := load(t)
	f := s.fetcher(Directory(write(t, nil, nil)), Directory(write(t, s.damaged(t, 0.5), nil)),
		serve(t, http.NotFoundHandler()), serve(t, Handler(write(t, s.segment, nil))))
	f.Expect(t.Context(), 0, chunks+1)
	for _, n := range []uint64{1, 0, 2, 1} {
		found, _ := find(t, f, n)
		if found.Source != 3 || !slices.Equal(found.Doubted, []int{0}) || !slices.Equal(found.Damaged, []int{1}) {
			t.Errorf("chunk %d came from source %d, past %v and damage in %v", n, found.Source, found.Doubted, found.Damaged)
		}
	}
	if f.Offer(t.Context(), chunks, func(*segment.Packed, entry.Hash) bool { return true }) {
		t.Error("a chunk with no known hash was offered")
	}
}

func TestCopiesThatAreAllDamagedAreMixed(t *testing.T) {
	t.Parallel()
	s := load(t)
	// The first has false tile hashes too, which are no guide to its blocks.
	first := s.damaged(t, 0.3)
	x, err := directory(write(t, first, nil)).index(t.Context(), 0)
	must(t, err)
	at, _ := x.Locate(0, s.roots[0])
	first[at.Offset]++
	f := s.fetcher(Directory(write(t, first, nil)), serve(t, Handler(write(t, s.damaged(t, 0.7), nil))))
	for n := range uint64(chunks) {
		if found, _ := find(t, f, n); found.Source != -1 || !slices.Equal(found.Damaged, []int{0, 1}) {
			t.Errorf("chunk %d came from source %d, with %v damaged", n, found.Source, found.Damaged)
		}
	}
	alike := s.fetcher(Directory(write(t, s.damaged(t, 0.3), nil)), Directory(write(t, s.damaged(t, 0.3), nil)))
	if alike.Offer(t.Context(), 0, isTrue) {
		t.Error("a chunk was made of two copies with the same damage")
	}
}

func TestManyDamagedCopiesCostOneProofAndFewReads(t *testing.T) {
	t.Parallel()
	s := load(t)
	var sources []*Source
	for _, where := range []float64{0.3, 0.3, 0.3, 0.3, 0.3, 0.7, 0.5, 0.7} {
		sources = append(sources, Directory(write(t, s.damaged(t, where), nil)))
	}
	f := s.fetcher(sources...)
	if found, _ := find(t, f, 0); found.Source != -1 || len(found.Damaged) != len(sources) {
		t.Errorf("the first chunk came from source %d, with %v damaged", found.Source, found.Damaged)
	}
	for n := uint64(1); n < chunks; n++ {
		var found Found
		proofs := 0
		prove := func(p *segment.Packed, want entry.Hash) bool { proofs++; return isTrue(p, want) }
		ok := f.Find(t.Context(), n, prove, func(got Found) { found = got })
		if !ok || proofs != 1 || !slices.Equal(found.Damaged, []int{0, 5}) || len(found.Doubted) > 0 {
			t.Errorf("chunk %d took %d proofs, and sources %v and %v; found: %v", n, proofs, found.Damaged, found.Doubted, ok)
		}
	}
}

func TestDamageThatTheHelpersShareCostsNoProofInVain(t *testing.T) {
	t.Parallel()
	s := load(t)
	shared := s.damaged(t, 0.5)
	alsoAt := func(where float64) *Source {
		b := s.damaged(t, where)
		for i := range b {
			b[i] ^= shared[i] ^ s.segment[i]
		}
		return Directory(write(t, b, nil))
	}
	f, proofs := s.fetcher(alsoAt(0.3), alsoAt(0.7), Directory(write(t, s.damaged(t, 0.3), nil))), 0
	for n := range uint64(chunks) {
		f.checksLeft.Store(checksAfterDamage)
		f.helpers.Store(&[]int{0, 1})
		if !f.Offer(t.Context(), n, func(p *segment.Packed, want entry.Hash) bool { proofs++; return isTrue(p, want) }) {
			t.Fatalf("chunk %d was not found", n)
		}
	}
	if proofs != chunks {
		t.Errorf("%d chunks took %d proofs", chunks, proofs)
	}
}

func TestAWholeCopyIsNotTakenForAMixture(t *testing.T) {
	t.Parallel()
	s := load(t)
	f := s.fetcher(Directory(write(t, s.damaged(t, 0.3), nil)), Directory(write(t, s.segment, nil)), Directory(write(t, s.damaged(t, 0.7), nil)))
	f.checksLeft.Store(checksAfterDamage)
	if found, _ := find(t, f, 0); found.Source != 1 || !slices.Equal(found.Damaged, []int{0}) || len(found.Doubted) > 0 {
		t.Errorf("found %+v", found)
	}
}

func TestHintsComeFromAnySourceThatHasThem(t *testing.T) {
	t.Parallel()
	s := load(t)
	stale := t.TempDir()
	must(t, segment.PutHints(stale, segment.Hints{Chunk: 1, Root: merkle.Hash{1}, Bytes: []byte("of another branch")}))
	f := s.fetcher(Directory(write(t, s.segment, s.hints[:len(s.hints)/2])), Directory(stale), Directory(write(t, nil, s.hints)))
	for n := range uint64(chunks) {
		if found, hints := find(t, f, n); found.Source != 0 || !bytes.Equal(hints, hintsOf(n)) {
			t.Errorf("chunk %d came from source %d with %d bytes of hints", n, found.Source, len(hints))
		}
	}
}

func TestFalseHintsAreFollowedByAnotherSources(t *testing.T) {
	t.Parallel()
	s := load(t)
	lies := bytes.Clone(s.hints)
	clear(lies[segment.HintsTableLen:])
	f := s.fetcher(Directory(write(t, s.segment, lies)), Directory(write(t, s.segment, s.hints)))
	for n := range uint64(chunks) {
		f.Offer(t.Context(), n, func(p *segment.Packed, _ entry.Hash) bool {
			p.HintsFailed = !bytes.Equal(p.Hints, hintsOf(n))
			if p.HintsFailed != (n == 0) {
				t.Errorf("the hints of chunk %d are false: %v", n, p.HintsFailed)
			}
			return true
		})
	}
}

func TestHostileFilesCostOnlyTime(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	s := load(t)
	random := rand.New(rand.NewPCG(1, 2))
	spoil := func(b []byte, within int) []byte {
		b = bytes.Clone(b)
		for range 1 + random.IntN(12) {
			b[random.IntN(within)] = byte(random.IntN(3) * random.IntN(128))
		}
		return b[:len(b)-random.IntN(2)*random.IntN(len(b))]
	}
	whole := write(t, s.segment, nil)
	for round := range 40 {
		const slots = 27 + chunks*56
		dir := write(t, spoil(s.segment, slots), spoil(s.hints, 17+chunks*40))
		hostile, honest := Directory(dir), Directory(whole)
		if round%2 == 1 {
			hostile, honest = serve(t, Handler(dir)), serve(t, Handler(whole))
		}
		find(t, s.fetcher(hostile, honest), uint64(round%chunks))
	}
}

func TestANodeThatDragsDripsOrFloodsIsPassedOver(t *testing.T) {
	t.Parallel()
	s := load(t)
	honest := Handler(write(t, s.segment, s.hints))
	faults := map[string]func(http.ResponseWriter, *http.Request){
		"stalls": func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
		"drips": func(w http.ResponseWriter, r *http.Request) {
			_, _ = w.Write([]byte{0})
			_ = http.NewResponseController(w).Flush()
			<-r.Context().Done()
		},
		"floods": func(w http.ResponseWriter, _ *http.Request) {
			for err := error(nil); err == nil; {
				_, err = w.Write(make([]byte, 1<<16))
			}
		},
		"fails": func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) },
	}
	for name, fault := range faults {
		for _, suffix := range []string{".index", ".seg", ".hints"} {
			t.Run(name+suffix, func(t *testing.T) {
				t.Parallel()
				var asked atomic.Int32
				f := s.fetcher(serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if !strings.HasSuffix(r.URL.Path, suffix) {
						honest.ServeHTTP(w, r)
						return
					}
					asked.Add(1)
					fault(w, r)
				})), serve(t, honest))
				start, allowed := time.Now(), int32(1)
				faulty, sound := f.sources[0], f.sources[1]
				for n := range uint64(chunks) {
					usual := sound.usualTime()
					find(t, f, n)
					took := usual + 8*(sound.usualTime()-usual) // the average moves by an eighth
					standing, _ := faulty.rank()
					rested := time.Since(start) >= firstRest
					// A flood for an index gets no rest. That node too must be asked only once.
					if standing < resting && !rested && suffix != ".hints" && name+suffix != "floods.index" {
						t.Errorf("after chunk %d it is not passed over", n)
					}
					// On a starved machine the honest node drags, and is rightly raced, or the other's rest ends.
					if n > 0 && (took >= nodeDrags/2 || rested) {
						allowed++
					}
				}
				// Hints do not hold up a chunk, so a node that keeps them back is asked again.
				if asked.Load() > allowed && suffix != ".hints" {
					t.Errorf("it was asked %d times", asked.Load())
				}
			})
		}
	}
}

func TestExpectedChunksAreAskedOfAllNodesBeforeTheyAreWanted(t *testing.T) {
	t.Parallel()
	s := load(t)
	honest := Handler(write(t, s.segment, nil))
	asked, answer := make(chan int, 64), make(chan struct{})
	var nodes []*Source
	for i := range 2 {
		nodes = append(nodes, serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, ".index") {
				asked <- i
				<-answer
			}
			honest.ServeHTTP(w, r)
		})))
	}
	f := NewFetcher(nodes, func(chunk uint64) (merkle.Hash, bool) { return s.roots[chunk%segment.Chunks], true })
	gone, cancel := context.WithCancel(t.Context())
	f.Expect(gone, 0, 1)
	first := <-asked
	f.Expect(gone, segment.Chunks, segment.Chunks+1)
	if second := <-asked; first == second {
		t.Errorf("both segments were asked of node %d", first)
	}
	cancel()
	close(answer)
	find(t, f, 0) // though whoever expected it has gone
}

func TestAFrugalFetcherReadsAheadOnlyForItsLink(t *testing.T) {
	f := NewFetcher(nil, func(uint64) (merkle.Hash, bool) { return merkle.Hash{}, false }).Frugal()
	f.distant.Store(true)
	if f.Expect(t.Context(), 0, 1000); f.ahead == 0 || f.ahead > aheadForTheLink {
		t.Errorf("it reads %d chunks ahead", f.ahead)
	}
}

func TestOnlySegmentsAndHintsAreServed(t *testing.T) {
	t.Parallel()
	s := load(t)
	dir := write(t, s.segment, nil)
	must(t, os.WriteFile(filepath.Join(dir, "key"), []byte("a private key, which is long enough"), 0o600))
	must(t, os.Symlink("key", filepath.Join(dir, segment.HintsName(0))))
	for resource, want := range map[string]int{
		"000000.seg?at=5&length=10":                   http.StatusOK,
		"000000.index":                                http.StatusOK,
		"000000.seg":                                  http.StatusBadRequest,
		"000000.seg?at=-1&length=10":                  http.StatusBadRequest,
		"000000.seg?at=0&length=99999999":             http.StatusBadRequest,
		"000000.seg?at=4611686018427387903&length=10": http.StatusNotFound,
		"000001.seg?at=0&length=10":                   http.StatusNotFound,
		"000000.hints?at=0&length=10":                 http.StatusNotFound,
		"key?at=0&length=10":                          http.StatusNotFound,
		"000000.seg/../key?at=0&length=10":            http.StatusNotFound,
	} {
		reply := httptest.NewRecorder()
		Handler(dir).ServeHTTP(reply, httptest.NewRequestWithContext(t.Context(), http.MethodGet, Path+resource, nil))
		if reply.Code != want {
			t.Errorf("%s gave %d: %.40q", resource, reply.Code, reply.Body)
		}
	}
}
