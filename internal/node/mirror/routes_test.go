package mirror

import (
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/testenv"
)

// A countedReader takes no byte of a reply, and counts those that are held for it until it is dropped.
type countedReader struct {
	*httptest.ResponseRecorder
	size    atomic.Int64
	dropped atomic.Bool
	settled func()
	ended   <-chan struct{}
}

func (w *countedReader) Write(p []byte) (int, error) {
	w.size.Store(int64(len(p)))
	w.settled()
	if !w.dropped.Load() {
		<-w.ended
	}
	return 0, io.ErrClosedPipe
}

func (w *countedReader) SetWriteDeadline(at time.Time) error {
	w.dropped.Store(!at.After(time.Now()))
	return nil
}

func TestNoRouteHoldsMuchOrKeepsTheLeaderOut(t *testing.T) {
	testenv.Slow(t)
	const flood = 30
	f := setUp(t)
	f.save(slices.Repeat([][]byte{make([]byte, 20<<10)}, 256)...)
	fill := strings.NewReplacer("{origin}", witness.OriginHash(f.signed().Origin), "{epoch}", "1", "{digest}", "0",
		"/tile/entries/", "/tile/entries/000", "/tile/", "/tile/0/000")
	for _, route := range slices.Concat(f.mirror.tables(archive.NewGuard(nil))...) {
		method, path, named := strings.Cut(fill.Replace(route.Pattern), " ")
		if !named {
			method, path = http.MethodGet, method
		}
		var readers []*countedReader
		var calls sync.WaitGroup
		settled, ended := make(chan int, flood), make(chan struct{})
		for range flood {
			if method == http.MethodPost {
				f.stall(path, []byte{1}, make(chan int, 1))
			}
			w := &countedReader{ResponseRecorder: httptest.NewRecorder(), settled: sync.OnceFunc(func() { settled <- 0 }), ended: ended}
			readers = append(readers, w)
			calls.Go(func() {
				defer w.settled()
				(*f.handler.Load()).ServeHTTP(w, httptest.NewRequest(method, path, strings.NewReader("junk")))
			})
		}
		for range flood {
			await(t, settled)
		}
		var held int64
		for _, w := range readers {
			if !w.dropped.Load() {
				held += w.size.Load()
			}
		}
		if held > witness.ReplyRoom {
			t.Errorf("%s holds %d bytes for callers who do not read", route.Pattern, held)
		}
		f.save([]byte("the leader gets through"))
		close(ended)
		calls.Wait()
	}
}
