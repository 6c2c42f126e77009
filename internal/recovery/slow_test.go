package recovery_test

import (
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/progress"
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
	late, settled := s.witnesses[0], make(chan struct{})
	honest := late.witness.Handler()
	late.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/fence") {
			select {
			case <-settled:
			case <-r.Context().Done():
			}
		}
		honest.ServeHTTP(w, r)
	}))
	release := sync.OnceFunc(func() { close(settled) })
	s.options.Log = progress.New(onLine(func(line string) {
		if strings.Contains(line, "witnesses and mirrors have answered") {
			release()
		}
	}))
	outcome := s.recover()
	// On a busy machine it may miss even its grace, but then it is in neither.
	recorded := slices.ContainsFunc(outcome.Record.Answers, func(a trust.Answer) bool { return a.Cosigner == late.name })
	found := outcome.Findings.Witnesses
	if slices.Contains(found.Within, late.name) != recorded || (found.Silent[late.name] == "") != recorded {
		t.Errorf("the record has the answer of %s: %t, but the findings say %+v", late.name, recorded, found)
	}
	s.certified()
}
