package replica

import (
	"testing"

	"meridian.example/cadastre/internal/replica/upkeep"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

func TestNewRulesAreAdoptedOnlyOnceEveryReplicaKnowsThem(t *testing.T) {
	const old = rules.Version - 1
	g := newRegistryUnder(t, 3, old)
	before := g.save(0, g.fresh())
	g.stop(2)
	run := func(edit func(*trust.Config), insist bool) (*trust.Record, error) {
		job := g.upkeepJob(edit)
		job.Replica, job.NewestRules = g.operator(0, operatorKey), insist
		return upkeep.Run(t.Context(), job)
	}
	if _, err := run(func(*trust.Config) {}, true); err == nil {
		t.Fatal("the rules were adopted without a word from one replica")
	}
	g.save(0, g.fresh()) // nothing was fenced
	record, err := run(func(c *trust.Config) { c.Trustees[0].Name = "renamed" }, false)
	if err != nil || record.Config.Rules != old {
		t.Fatalf("another change, while a replica is down: %+v, %v", record, err)
	}

	g.start(2)
	g.hold(g.save(2, g.fresh()))
	if err := g.operator(0, operatorKey).AllKnowRules(t.Context(), rules.Version+1); err == nil {
		t.Error("the replicas claim to know rules that do not exist yet")
	}
	g.underLoad(0, func() {
		_, err := run(func(*trust.Config) {}, true)
		check(t, err)
	})
	g.hold(before, g.save(2, g.fresh()))
	if got := g.at(2).View().State.Meta().Version; got != rules.Version {
		t.Fatalf("the state is under version %d", got)
	}
}
