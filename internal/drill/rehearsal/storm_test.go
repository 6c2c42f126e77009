package rehearsal

import (
	"testing"

	"meridian.example/cadastre/internal/drill/history"
)

func TestAStormChangesNoVerdictAndLeavesEveryReplicaServing(t *testing.T) {
	t.Parallel()
	o := generate(t, history.Options{Changes: 130_000, Seed: 5})
	o.Workers, o.WorkerCores, o.Replicas = 3, 1, ReplicasDelivered
	for o.Storm = 1; o.Storm <= 2; o.Storm++ {
		struck := false
		o.Log = onLine(t, "fault: ", func() { struck = true })
		expectRight(t, rehearse(t, o))
		if !struck {
			t.Errorf("storm %d struck nothing", o.Storm)
		}
	}
}
