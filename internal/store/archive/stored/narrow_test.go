package stored

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/base/fetch/fetchtest"
	"meridian.example/cadastre/internal/store/archive/segment"
)

func TestANarrowLinkCarriesEachChunkOnceAndNoSourceIsBlamed(t *testing.T) {
	t.Parallel()
	s := load(t)
	dir := write(t, s.segment, nil)
	synctest.Test(t, func(t *testing.T) {
		ctx, narrow := fetch.Share(t.Context()), fetchtest.New(192<<10)
		narrow.Spares = func(req *http.Request) bool { return !isForChunks(req) }
		var sources []*Source
		for i := range 3 {
			sources = append(sources, Node(fmt.Sprintf("http://mirror%d.example", i), fetch.NewRoute(ctx, narrow.Client(Handler(dir)))))
		}
		// Several fetchers stand for a log of many chunks.
		const rounds = 4
		var wg sync.WaitGroup
		for range rounds {
			f := s.fetcher(sources...)
			for n := range uint64(chunks) {
				wg.Go(func() {
					if !f.Offer(ctx, n, func(*segment.Packed, entry.Hash) bool { return true }) {
						t.Errorf("chunk %d was not found", n)
					}
				})
			}
		}
		wg.Wait()
		if pulled := narrow.Bytes.Load(); pulled > rounds*int64(len(s.segment))*11/10 {
			t.Errorf("%d bytes were pulled for %d", pulled, rounds*len(s.segment))
		}
		for i, src := range sources {
			if standing, _ := src.rank(); standing != distant {
				t.Errorf("mirror %d is passed over", i)
			}
		}
	})
}

// cutOff ends each reply of chunks after so many bytes, as a server's limit on time does on a narrow link.
func cutOff(next http.Handler, bytes int) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		whole := httptest.NewRecorder()
		next.ServeHTTP(whole, r)
		if isForChunks(r) {
			whole.Body.Truncate(min(bytes, whole.Body.Len()))
		}
		w.WriteHeader(whole.Code)
		_, _ = whole.Body.WriteTo(w)
	})
}

func isForChunks(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, segment.Name(0)) }

func TestAReplyThatBreaksOffGoesOnFromTheSameByte(t *testing.T) {
	t.Parallel()
	s := load(t)
	dir := write(t, s.segment, nil)
	for _, oneByOne := range []bool{false, true} {
		for bytes, wantFound := range map[int]bool{300 << 10: true, 2000: false} {
			synctest.Test(t, func(t *testing.T) {
				ctx, narrow := fetch.Share(t.Context()), fetchtest.New(1<<20)
				narrow.Spares = func(r *http.Request) bool { return !isForChunks(r) }
				f := s.fetcher(Node("http://mirror.example", fetch.NewRoute(ctx, narrow.Client(cutOff(Handler(dir), bytes)))))
				f.OneByOne = oneByOne
				held := false
				found := f.Find(ctx, 0, s.hasBlocks, func(found Found) { held = f.Holds(ctx, 0, 0, found.Packed) })
				if pulled := narrow.Bytes.Load(); found != wantFound || held != wantFound || pulled > 2*int64(len(s.segment))/chunks*11/10 {
					t.Errorf("one by one: %t; cut at %d bytes: found: %t, held: %t, for %d bytes", oneByOne, bytes, found, held, pulled)
				}
			})
		}
	}
}

func TestAReadThatLostItsRaceEndsBeforeTheChunkIsUsed(t *testing.T) {
	t.Parallel()
	s := load(t)
	dir := write(t, s.segment, nil)
	synctest.Test(t, func(t *testing.T) {
		ctx, narrow := fetch.Share(t.Context()), fetchtest.New(192<<10)
		narrow.Spares = func(r *http.Request) bool { return !isForChunks(r) }
		node := func(url string) *Source { return Node(url, fetch.NewRoute(ctx, narrow.Client(Handler(dir)))) }
		f := s.fetcher(node("http://first.example"), node("http://second.example"))
		f.OneByOne = true
		found := f.Find(ctx, 0, s.hasBlocks, func(Found) {
			synctest.Wait()
			before := narrow.Bytes.Load()
			time.Sleep(time.Minute) // as a scan compares the other copies
			if more := narrow.Bytes.Load() - before; more > 0 {
				t.Errorf("%d more bytes came", more)
			}
		})
		if !found {
			t.Error("the chunk was not found")
		}
	})
}

// hasBlocks is isTrue for a fake clock. Decoders are pooled, and one that was made in a bubble cannot leave it.
func (s *sample) hasBlocks(p *segment.Packed, _ entry.Hash) bool {
	return len(p.Blocks) > 0 && bytes.Contains(s.segment, p.Blocks)
}
