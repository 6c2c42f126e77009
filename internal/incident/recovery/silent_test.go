package recovery_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/recovery"
)

func TestARecoveryThatHoldsItsFencesAnswersDoesNotWaitOutASilentWitness(t *testing.T) {
	s := start(t, history.Standard)
	trustees := s.options.Signatures.AtHand
	s.onLog(func(line string) {
		if strings.Contains(line, "writes stop now") {
			trustees[0] = trustees[1] // which leaves the record a signature short
		}
	})
	first := trustees[0]
	_, err := recovery.Run(t.Context(), s.options)
	if _, waits := errors.AsType[*ceremony.Waiting](err); !waits {
		t.Fatalf("got %v", err)
	}
	trustees[0] = first
	s.witnesses[0].serve(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		select {
		case <-r.Context().Done():
		case <-t.Context().Done():
		}
	}))
	s.onLog(func(line string) {
		if strings.Contains(line, "may not be the newest") {
			t.Errorf("it waited until the question timed out: %s", line)
		}
	})
	s.recover()
}
