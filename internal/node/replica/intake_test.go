package replica

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/node/witness"
)

func TestAParcelForWhichThereIsNoRoomIsDropped(t *testing.T) {
	in := &intake{arriving: witness.NewUploads(1 << 10)}
	reply, body := httptest.NewRecorder(), bytes.NewReader(make([]byte, 1<<20))
	in.serveParcel(reply, httptest.NewRequestWithContext(t.Context(), http.MethodPost, parcelPath, body))
	if body.Len() == 0 || !strings.Contains(reply.Body.String(), witness.ErrCrowdedOut.Error()) {
		t.Errorf("it left %d bytes unread, and said %q", body.Len(), reply.Body)
	}
}

// unreadAnswers blocks a writer of answers, as a full socket does.
type unreadAnswers struct {
	*httptest.ResponseRecorder
	closed <-chan struct{}
}

func (w unreadAnswers) Write(b []byte) (int, error) {
	if w.Code != http.StatusOK {
		return len(b), nil
	}
	<-w.closed
	return 0, io.ErrClosedPipe
}

func TestParcelsWhoseRepliesAreUnreadFillOnlyTheirSendersRoom(t *testing.T) {
	wire := parcelOf(t, api.MaxBulkChanges/10, 1000)
	p, err := readParcel(bytes.NewReader(wire), 1)
	check(t, err)
	fitting := senderRoom / p.memory
	synctest.Test(t, func(t *testing.T) {
		in := &intake{leader: new(atomic.Pointer[leader]), arriving: witness.NewUploads(parcelRoom)}
		var open atomic.Int64
		for range 2 { // The room comes back.
			closed := make(chan struct{})
			for range fitting + 5 {
				go func() {
					open.Add(1)
					defer open.Add(-1)
					in.serveParcel(unreadAnswers{httptest.NewRecorder(), closed}, httptest.NewRequestWithContext(t.Context(), http.MethodPost, parcelPath, bytes.NewReader(wire)))
				}()
				synctest.Wait()
			}
			if open.Load() != fitting {
				t.Errorf("%d parcels are kept, and %d fit", open.Load(), fitting)
			}
			close(closed)
			synctest.Wait()
		}
	})
}
