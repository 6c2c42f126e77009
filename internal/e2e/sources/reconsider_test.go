package sources

import (
	"errors"
	"testing"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/ruling"
)

func TestAnUnsignedDraftAdoptsNoListOnceTheTrueOneTurnsUp(t *testing.T) {
	t.Parallel()
	r, _, second := twoRecoveries(t)
	sources := from(r.copy())
	draft := r.adoption(sources.Locations[0])
	r.dir = t.TempDir()
	if _, _, err := r.recover(sources, ruling.Draft{}); err == nil { // which leaves the signed fence order
		t.Fatal("it recovered without the verdicts")
	}
	o := recovery.Options{Setup: r.auditor(sources).Setup, Ruling: &draft, LogKey: key("log-4"), Pool: setup("registrar-4")}
	for _, adopts := range []bool{true, false} {
		outcome, err := recoverKeeping(t.Context(), o)
		if _, waits := errors.AsType[*ceremony.Waiting](err); !waits || outcome.Record.Adopted.IsZero() == adopts {
			t.Fatalf("it was to adopt a list (%v), and wait for the trustees: %v", adopts, err)
		}
		o.Ruling, o.Sources.Certificates = nil, []*certificate.Certificate{second}
	}
}
