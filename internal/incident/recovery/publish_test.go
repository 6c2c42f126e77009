package recovery_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/store/archive/certificates"
)

func TestMirrorsThatAreAllSlowStillGetTheCertificate(t *testing.T) {
	s := start(t, history.Standard)
	for _, n := range s.mirrors {
		honest := *n.handler.Load()
		n.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			// The call is made twice, since the first gets a challenge.
			if r.URL.Path != certificates.AddPath || sleep.For(r.Context(), 1500*time.Millisecond) {
				honest.ServeHTTP(w, r)
			}
		}))
	}
	s.onLog(func(line string) {
		if strings.Contains(line, "no mirror took the certificate") {
			t.Error(line)
		}
	})
	s.recover()
}
