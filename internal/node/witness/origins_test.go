package witness

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestPagesMayReadOnlyWhatAnyoneMay(t *testing.T) {
	for pattern, cost := range map[string]Cost{"GET /epochs": Slight, "GET /metrics": Computes, "GET /index": Signed, "POST /fence": TakesTurns} {
		method, path, _ := strings.Cut(pattern, " ")
		reply := httptest.NewRecorder()
		NewPort(UploadRoom, Table{{pattern, cost, http.NotFoundHandler()}}).ServeHTTP(reply, httptest.NewRequestWithContext(t.Context(), method, path, nil))
		if isOpen := reply.Header().Get("Access-Control-Allow-Origin") == "*"; isOpen != (path == "/epochs") {
			t.Errorf("%s is open to pages: %t", pattern, isOpen)
		}
	}
}
