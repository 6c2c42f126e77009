package replica

import (
	"os"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/upkeep"
	"meridian.example/cadastre/trust"
)

func TestAReleaseThatLacksTheRulesCannotOpenAReplicasDirectory(t *testing.T) {
	g := newRegistryUnder(t, 3, 3)
	leader := g.leading()
	// This is the check that release 0.4.0 makes.
	refused := func() bool {
		stamp, err := os.ReadFile(filepath.Join(g.data(leader), "archive"))
		check(t, err)
		return durable.OtherStamp(stamp, durable.Stamp("cadastre archive 1"))
	}
	g.hold(g.save(g.leading(), g.fresh()))
	if refused() {
		t.Fatal("the replica cannot go back, though its rules are the old ones")
	}
	job := g.upkeepJob(func(*trust.Config) {})
	job.Replica, job.NewestRules = g.operator(0, operatorKey), true
	_, err := upkeep.Run(t.Context(), job)
	check(t, err)
	g.hold(g.save(leader, g.fresh()))
	g.kill(leader)
	if !refused() {
		t.Error("release 0.4.0 would serve from it, by the wrong rules")
	}
	g.start(leader)
	g.hold(g.save(g.leading(), g.fresh()))
}
