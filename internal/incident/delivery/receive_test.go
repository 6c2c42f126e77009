package delivery

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
)

func TestAWaitingReplicaDoesNotReadAnOversizedRequestToItsEnd(t *testing.T) {
	r := Receiver{Seed: filepath.Join(t.TempDir(), "seed"), LogKey: logKey, Logger: quiet}
	for _, path := range []string{readyPath, piecePath, completePath} {
		body := bytes.NewReader(make([]byte, 2*mostPacked))
		r.routes().ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, path+"?number=0", body))
		if body.Len() == 0 {
			t.Errorf("%s read it all before it answered", path)
		}
	}
}
