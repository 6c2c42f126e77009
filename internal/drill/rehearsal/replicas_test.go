package rehearsal

import (
	"testing"

	"meridian.example/cadastre/internal/drill/history"
)

func TestReplicasThatStartBeforeTheRecoveryServeItsState(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "512MiB") // or each would take 2 GiB in advance
	o := generate(t, history.Options{Changes: history.MinChanges, Seed: 1})
	for _, o.Replicas = range []string{ReplicasWaiting, ReplicasDelivered} {
		expectRight(t, rehearse(t, o))
	}
}
