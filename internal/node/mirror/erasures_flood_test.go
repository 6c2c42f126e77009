package mirror

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"meridian.example/cadastre/internal/node/witness"
)

func TestStatementsOfErasuresAreParsedOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := &erasureKeeper{parsing: witness.NewTurns(1)}
		wantStatus := func(lines, want int) {
			t.Helper()
			reply, junk := httptest.NewRecorder(), "cadastre erasures v1\n"+strings.Repeat("a\n", lines)
			witness.Handler(k.serveAdd).ServeHTTP(reply, httptest.NewRequestWithContext(t.Context(), http.MethodPost, erasuresPath, strings.NewReader(junk)))
			if reply.Code != want {
				t.Errorf("%d lines got %d, and not %d: %s", lines, reply.Code, want, reply.Body)
			}
		}
		wantStatus(100_000, http.StatusBadRequest)
		_, err := k.parsing.Take(httptest.NewRequest(http.MethodPost, erasuresPath, nil))
		must(t, err)
		wantStatus(100_000, http.StatusTooManyRequests)
		wantStatus(10, http.StatusTooManyRequests)
	})
}
