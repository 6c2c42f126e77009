package mirror

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/archive/logtest"
)

// stall starts a request whose body stops after sent, and returns once the handler has read
// that much. Each reply's status arrives on replies.
func (f *fixture) stall(path string, sent []byte, replies chan<- int) {
	body, sender := io.Pipe()
	f.t.Cleanup(func() { _ = sender.Close() })
	go func() {
		w := deadlineRecorder{httptest.NewRecorder(), func() { _ = sender.CloseWithError(io.ErrNoProgress) }}
		(*f.handler.Load()).ServeHTTP(w, httptest.NewRequest(http.MethodPost, path, body))
		_ = body.Close()
		replies <- w.Code
	}()
	_, _ = sender.Write(sent)
	_, _ = sender.Write(nil) // returns when the handler asks for more
}

func TestStalledUploadsTakeBoundedMemory(t *testing.T) {
	junk := bytes.Repeat(appendSized(nil, make([]byte, 65535)), 255)
	for path, size := range map[string]int{addEntriesPath: len(junk), addCosignedPath: checkpoint.MaxNoteBytes, addCheckpointPath: gate.MaxRequestBytes} {
		t.Run(path[1:], func(t *testing.T) {
			f := setUp(t)
			f.save(logtest.Tiny(0, 0, 600)...)
			sent := append(upload{f.signed().Origin, 0, 600}.append(nil), junk...)[:size]
			fitting := uploadRoom / len(sent)
			replies := make(chan int, fitting+1)
			for range fitting + 1 {
				f.stall(path, sent, replies)
			}
			if status := await(t, replies); status != http.StatusTooManyRequests {
				t.Fatalf("the upload that was dropped got %d", status)
			}
			f.save([]byte("the leader gets through"))
		})
	}
}

func TestStalledReadersTakeBoundedMemory(t *testing.T) {
	f := setUp(t)
	f.save(slices.Repeat([][]byte{make([]byte, 65535)}, 256)...)
	const readers = witness.ReplyRoom/(16<<20) + 1
	dropped := make(chan int, readers)
	for i := range readers {
		w := &stalledReader{httptest.NewRecorder(), make(chan struct{}), t.Context().Done()}
		go func() {
			(*f.handler.Load()).ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/log/tile/entries/000", nil))
			dropped <- i
		}()
	}
	await(t, dropped)
}

func await(t *testing.T, events <-chan int) int {
	t.Helper()
	select {
	case e := <-events:
		return e
	case <-time.After(time.Minute):
		t.Fatal("they are all still held")
		return 0
	}
}

// A deadlineRecorder ends a read as a connection's deadline does.
type deadlineRecorder struct {
	*httptest.ResponseRecorder
	expire func()
}

func (w deadlineRecorder) SetReadDeadline(time.Time) error {
	w.expire()
	return nil
}

// A stalledReader takes no byte of a reply.
type stalledReader struct {
	*httptest.ResponseRecorder
	expired chan struct{}
	ended   <-chan struct{}
}

func (w *stalledReader) Write([]byte) (int, error) {
	select {
	case <-w.expired:
	case <-w.ended:
	}
	return 0, io.ErrClosedPipe
}

func (w *stalledReader) SetWriteDeadline(time.Time) error {
	close(w.expired)
	return nil
}
