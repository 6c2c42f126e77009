package replica

import (
	"testing"

	"meridian.example/cadastre/api"
)

func TestASnapshotWithoutAPauseEndsAnEarlierOne(t *testing.T) {
	m := machine{new(Replica)}
	pause := &api.Pause{Epoch: 3, Reason: "an alarm"}
	if err := m.Restore(t.Context(), appendList(nil, [][]byte{pauseCommand(pause)})); err != nil {
		t.Fatal(err)
	}
	if got := m.paused(3); got == nil || got.Reason != pause.Reason || m.paused(4) != nil {
		t.Fatalf("epoch 3 has the pause %v, and epoch 4 %v", got, m.paused(4))
	}
	if err := m.Restore(t.Context(), appendList(nil, nil)); err != nil || m.paused(3) != nil {
		t.Errorf("the pause %v is left, with the error %v", m.paused(3), err)
	}
}
