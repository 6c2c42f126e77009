package replica

import (
	"encoding/json"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/replica/upkeep"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// earlierPause is the command's body in release 0.7.0, where a pause ended with its epoch.
func earlierPause(epoch uint64) []byte {
	body, _ := json.Marshal(api.Pause{Epoch: epoch, Reason: "an alarm"})
	return body
}

func TestPauseOfAnEarlierReleaseOutlastsAnUpkeepButIsNotRevived(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	g.save(0, g.fresh())
	for i := range 3 {
		check(t, g.at(i).applyPause(earlierPause(1)))
	}
	next := testKey("next log key")
	g.logKeys.Store(&[]*sig.PrivateKey{logKey, next})
	_, err := upkeep.Run(t.Context(), g.upkeepJob(func(c *trust.Config) { c.LogKey = next.Public() }))
	check(t, err)
	g.eventually("the epoch is served", func() bool { return g.at(0).View().Epoch == 2 })
	if p := g.at(0).paused(2); p == nil || p.Reason != "an alarm" {
		t.Fatalf("after the upkeep the pause is %v", p)
	}
	check(t, g.at(0).applyPause(earlierPause(1))) // as when a Raft log from before an upkeep of 0.7.0 is read again
	if p := g.at(0).paused(2); p != nil {
		t.Fatalf("a pause that had ended is back: %v", p)
	}
}

func TestASnapshotWithoutAPauseEndsAnEarlierOne(t *testing.T) {
	m := machine{new(Replica)}
	pause := &api.Pause{Epoch: 3, Reason: "an alarm"}
	if err := m.Restore(t.Context(), appendList(nil, [][]byte{pauseCommand(pause)})); err != nil {
		t.Fatal(err)
	}
	if got := m.paused(3); got == nil || got.Reason != pause.Reason || m.paused(4) == nil {
		t.Fatalf("epoch 3 has the pause %v, and epoch 4 %v", got, m.paused(4))
	}
	if err := m.Restore(t.Context(), appendList(nil, nil)); err != nil || m.paused(3) != nil {
		t.Errorf("the pause %v is left, with the error %v", m.paused(3), err)
	}
}
