package recovery_test

import (
	"errors"
	"runtime"
	"testing"

	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/recheck"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/ruling"
)

// tooLittleMemory is less than any test process has in use.
func tooLittleMemory() uint64 {
	runtime.GC() // which measures that
	return 1 << 10
}

func TestAMachineWithTooLittleMemoryFencesNothing(t *testing.T) {
	s := start(t, history.Standard)
	s.options.Ruling, s.options.Memory = nil, tooLittleMemory()
	if err := s.fencesNothing("GOMEMLIMIT"); !errors.Is(err, audit.ErrMemory) {
		t.Error(err)
	}
}

func TestARecoveryThatHasFencedIsNotStoppedByItsLimit(t *testing.T) {
	s := start(t, history.Standard)
	s.options.FenceAnyway, s.options.Memory = true, tooLittleMemory()
	if outcome, err := recovery.Run(s.Context(), s.options); err != nil || outcome.Verified == nil {
		t.Errorf("%d witnesses are fenced, and it ended with: %v", s.fenced(), err)
	}
}

func TestATrusteeWithTooLittleMemoryDoesNotWaitForTheRecord(t *testing.T) {
	s := start(t, history.Standard)
	a := &audit.Auditor{Setup: s.options.Setup}
	a.Memory = tooLittleMemory()
	standby := &recheck.Standby{Auditor: a, Draft: func() (ruling.Draft, error) { return ruling.Draft{}, nil }}
	if err := standby.Follow(t.Context(), t.Context()); !errors.Is(err, audit.ErrMemory) {
		t.Errorf("it ended with: %v", err)
	}
}
