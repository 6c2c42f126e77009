package recovery_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/rules"
)

func TestARecoveryDoesNotCertifyASaleThatWitnessesFailedToDate(t *testing.T) {
	s, in, _ := breakIn(t)
	sale := &entry.Transfer{From: s.Probe.Holder, To: entry.Pool, Range: s.Probe.Stolen, Expires: 1}
	must(in.Log(sale, keys(s.Key(history.VictimKey), s.Key("first registrar"))))
	s.save(in)
	var mute atomic.Bool
	mute.Store(true)
	for _, w := range s.witnesses {
		honest := *w.handler.Load()
		w.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if mute.Load() && strings.HasSuffix(r.URL.Path, "/retained") {
				panic(http.ErrAbortHandler)
			}
			honest.ServeHTTP(w, r)
		}))
	}
	s.options = s.attempt("second")
	_, _ = s.refused(audit.NoQuorum)
	mute.Store(false)
	if _, f := s.refused(audit.UndecidedIrregular); f.Irregulars.Kinds[rules.Lapsed] != 1 {
		t.Errorf("the irregular changes are %+v", f.Irregulars)
	}
}
