package replica

import (
	"strings"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/upkeep"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

func TestNewRulesAreAdoptedOnlyOnceEveryReplicaKnowsThem(t *testing.T) {
	testenv.Slow(t)
	const old = trust.OldestWritableRules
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

func TestAnOutdatedEpochRefusesChangesAndKeepsItsCheckpointFreshUntilOneUpkeep(t *testing.T) {
	for name, found := range map[string]func(*testing.T) *registry{
		"old rules": func(t *testing.T) *registry { return newRegistryUnder(t, 3, trust.OldestWritableRules-1) },
		"old kind":  func(t *testing.T) *registry { return newOldRegistry(t, 3) },
	} {
		t.Run(name, func(t *testing.T) {
			g := found(t)
			change := g.fresh()
			for i := range 3 {
				g.eventually("the refusal names the upkeep", func() bool {
					result := g.submit(i, change)
					if result.Outcome == api.Saved || result.Final {
						t.Fatalf("replica %d: %+v", i+1, result)
					}
					return result.Outcome == api.Refused && strings.Contains(result.Reason, "cadastre operator upkeep --newest-rules")
				})
			}
			// With the disks lost the term leaps. A leader then seals a round with no change in it, which the old kind could never save.
			size := g.at(g.leading()).View().Tree.N
			for i := range 3 {
				g.stop(i)
				g.wipe(i)
			}
			g.start(0)
			g.start(1)
			first := g.at(g.leading()).Status().Cosigned
			g.eventually("the checkpoint is cosigned afresh", func() bool { return g.at(0).Status().Cosigned.After(first) })
			if got := g.at(g.leading()).archive.Log.Size(); got != uint64(size) && !g.chain.Current().Escrows() {
				t.Errorf("the log grew from %d to %d entries", size, got)
			}

			job := g.upkeepJob(func(*trust.Config) {})
			job.NewestRules = true
			if _, err := upkeep.Run(t.Context(), job); err == nil || !strings.Contains(err.Error(), "every replica upgraded and running") {
				t.Fatalf("with a replica down: %v", err)
			}
			g.start(2)
			g.eventually("the third replica serves", func() bool { return g.at(2).View() != nil })
			_, err := upkeep.Run(t.Context(), job)
			check(t, err)
			g.hold(g.save(2, change))
		})
	}
}

// A replica that applied other rules than the epoch's would seal false states if it led.
func TestPeersRefuseAReplicaThatLacksTheEpochsRules(t *testing.T) {
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	old, err := peer.NewClient(g.keys[1], g.peers[0]) // it names no version
	check(t, err)
	defer old.Close()
	for _, path := range []string{newestPath, "/raft/stream"} {
		if _, err := old.Call(t.Context(), path, nil); err == nil || !strings.Contains(err.Error(), "upgrade it") {
			t.Errorf("%s: %v", path, err)
		}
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
