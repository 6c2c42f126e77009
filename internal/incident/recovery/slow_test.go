package recovery_test

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/trust"
)

// onLine calls a function for each line of progress.
type onLine func(string)

func (f onLine) Write(line []byte) (int, error) {
	f(string(line))
	return len(line), nil
}

func TestTheFindingsAndTheRecordAgreeOnAnAnswerThatComesAfterTheHead(t *testing.T) {
	s := start(t, history.Standard)
	// The grace is as long as the quorum took, so this leaves a busy machine room.
	const quorumTakes = 2 * time.Second
	late, settled := s.witnesses[0], make(chan struct{})
	asked := sync.OnceValue(time.Now)
	var inTime atomic.Bool
	for _, n := range s.witnesses {
		if n.witness == nil {
			continue
		}
		honest := n.witness.Handler()
		n.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !strings.HasSuffix(r.URL.Path, "/fence") {
				honest.ServeHTTP(w, r)
				return
			}
			began := asked()
			answer := httptest.NewRecorder()
			honest.ServeHTTP(answer, r)
			sleep.For(r.Context(), quorumTakes-time.Since(began))
			if n == late {
				select {
				case <-settled:
				case <-r.Context().Done():
				}
				inTime.Store(time.Since(began) < quorumTakes*3/2)
			}
			w.WriteHeader(answer.Code)
			_, _ = answer.Body.WriteTo(w) // the record shows whether it arrived
		}))
	}
	release := sync.OnceFunc(func() { close(settled) })
	s.options.Log = progress.New(onLine(func(line string) {
		if strings.Contains(line, "witnesses and mirrors have answered") {
			release()
		}
	}))
	outcome := s.recover()
	recorded := slices.ContainsFunc(outcome.Record.Answers, func(a trust.Answer) bool { return a.Cosigner == late.name })
	if inTime.Load() && !recorded {
		t.Errorf("%s answered within its grace, and is not in the record", late.name)
	}
	found := outcome.Findings.Witnesses
	if slices.Contains(found.Within, late.name) != recorded || (found.Silent[late.name] == "") != recorded {
		t.Errorf("the record has the answer of %s: %t, but the findings say %+v", late.name, recorded, found)
	}
	s.certified()
}
