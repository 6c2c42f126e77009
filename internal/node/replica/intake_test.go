package replica

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/node/witness"
)

func TestAParcelForWhichThereIsNoRoomIsDropped(t *testing.T) {
	in := &intake{arriving: witness.NewUploads(1 << 10)}
	for path, serve := range map[string]http.HandlerFunc{parcelPath: in.serveParcel, submitPath: in.serveSubmit} {
		reply, body := httptest.NewRecorder(), bytes.NewReader(make([]byte, 1<<20))
		serve(reply, httptest.NewRequestWithContext(t.Context(), http.MethodPost, path, body))
		if body.Len() == 0 || !strings.Contains(reply.Body.String(), witness.ErrCrowdedOut.Error()) {
			t.Errorf("%s left %d bytes unread, and said %q", path, body.Len(), reply.Body)
		}
	}
}
