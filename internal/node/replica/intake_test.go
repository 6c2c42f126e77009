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
	reply, body := httptest.NewRecorder(), bytes.NewReader(make([]byte, 1<<20))
	in.serveParcel(reply, httptest.NewRequestWithContext(t.Context(), http.MethodPost, parcelPath, body))
	if body.Len() == 0 || !strings.Contains(reply.Body.String(), witness.ErrCrowdedOut.Error()) {
		t.Errorf("it left %d bytes unread, and said %q", body.Len(), reply.Body)
	}
}
