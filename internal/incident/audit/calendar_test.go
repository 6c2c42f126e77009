package audit

import (
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/incident/incidenttest"
)

func TestAFencedRecoveryDoesNotWaitOutWitnessesForItsCalendar(t *testing.T) {
	witnesses := incidenttest.Retaining(t, incidenttest.Forty(t), incidenttest.Alike([]incidenttest.Sighting{{Epoch: 1, Size: 1, Second: 0}}), incidenttest.Hang(16, new(atomic.Int32))).SnapshotsFrom(0)
	if hearForCalendar(t.Context(), witnesses, true).Outstanding < 16 {
		t.Error("it waited until those that hang were given up")
	}
}
