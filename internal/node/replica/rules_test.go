package replica

import (
	"fmt"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/upkeep"
	"meridian.example/cadastre/internal/node/peer"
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

// Release 0.4.0 would apply version 3 in place of any later one, and seal false states if it led.
func TestPeersRefuseAReplicaThatLacksTheEpochsRules(t *testing.T) {
	for _, version := range []uint32{3, 4} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			g := newRegistryUnder(t, 3, version)
			g.hold(g.save(0, g.fresh()))
			old, err := peer.NewClient(g.keys[1], g.peers[0]) // as in that release, it names no version
			check(t, err)
			defer old.Close()
			for _, path := range []string{newestPath, "/raft/stream"} {
				_, err := old.Call(t.Context(), path, nil)
				if refused := err != nil && strings.Contains(err.Error(), "upgrade it"); refused != (version == 4) {
					t.Errorf("%s: %v", path, err)
				}
			}
		})
	}
}

func TestNoUpkeepLowersTheVersionOfTheRules(t *testing.T) {
	g := newRegistry(t, 1)
	g.hold(g.save(0, g.fresh()))
	sound := g.fenceForRotation()
	lower := *sound
	lower.Config.Rules--
	if _, err := ceremony.NewReview(&lower, g.chain); err == nil || !strings.Contains(err.Error(), "go back") {
		t.Errorf("a trustee's review ended with %v", err)
	}
	lower.Signatures = nil
	lower.Sign(trusteeKey)
	_, err := g.chain.Extend(&lower) // An earlier release may have stored such a chain.
	check(t, err)
	c := g.operator(0, operatorKey)
	g.eventually("the leader refuses the record", func() bool {
		err := c.Upkeep(t.Context(), &lower)
		if err == nil {
			t.Fatal("the epoch has opened")
		}
		return strings.Contains(err.Error(), "go back")
	})
	g.open(sound)
}
