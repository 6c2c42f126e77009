package faults

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/promises"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// upgrade moves the nodes to this release one at a time, in any order of roles,
// and then has the registry adopt the newest rules.
func (r *run) upgrade() error {
	chain, _, err := r.lookAround()
	if err != nil {
		return err
	}
	oldRules := chain.Current().Config.Rules < rules.Version
	order := r.some(without(r.cluster.Nodes(), r.cluster.Followers), all)
	for i, n := range order {
		lastOfRole := !slices.ContainsFunc(order[i+1:], func(later *cluster.Node) bool { return later.Role == n.Role })
		if oldRules && lastOfRole && n.Role == cluster.Replica {
			if err := r.adoptRulesTooEarly(n); err != nil {
				return err
			}
		}
		if err := r.upgradeNode(n); err != nil {
			return fmt.Errorf("upgrading %s: %w", n.Name, err)
		}
	}
	if !oldRules {
		return nil
	}
	return r.adoptRules()
}

func (r *run) upgradeNode(n *cluster.Node) error {
	began := r.recorder.Now()
	r.checkAlive([]*cluster.Node{n})
	end := r.cluster.Stop
	if r.random.IntN(3) == 0 {
		end = r.cluster.Kill // Its files are then as a crash of the earlier release left them.
	}
	if err := end(n); err != nil {
		return err
	}
	r.upgraded[n] = true
	if err := errors.Join(r.starter(n)(), r.heal()); err != nil {
		return err
	}
	r.noteFault(began, "upgrade", n.Name)
	if n.Role != cluster.Replica {
		return nil
	}
	// Elections among mixed releases give each of them a turn to lead.
	leader := r.leader()
	if leader != nil {
		r.say("upgrade: %s is new; killing the leader, %s (new: %t)", n.Name, leader[0].Name, r.upgraded[leader[0]])
	}
	if err := r.crash(leader...); err != nil {
		return err
	}
	r.sleep(time.Second + r.upTo(time.Second))
	return errors.Join(r.starter(leader...)(), r.heal())
}

// adoptRulesTooEarly asks for the newest rules while one replica has not been
// upgraded. That must fail, and leave no fence that stops writes.
func (r *run) adoptRulesTooEarly(old *cluster.Node) error {
	if current, err := r.cluster.Binary(r.ctx); err != nil || current == r.UpgradeFrom {
		return err
	}
	r.busy[old] = true // so that the command addresses another
	args, err := r.upkeepArguments("rules-too-early", "--newest-rules")
	clear(r.busy)
	if errors.Is(err, noVictim) {
		return nil
	}
	if err != nil {
		return err
	}
	refusal := r.cadastre(time.Minute, args...)
	r.say("upgrade: asked for new rules before %s was upgraded: %v", old.Name, refusal)
	if refusal == nil {
		r.recorder.Saw(promises.Progress, "the newest rules were adopted while %s ran the earlier release", old.Name)
	}
	return r.heal()
}

func (r *run) adoptRules() error {
	began := r.recorder.Now()
	name, err := r.upkeep("new-rules", "--newest-rules")
	if err != nil {
		return err
	}
	file, err := os.ReadFile(name)
	if err != nil {
		return err
	}
	chain, err := trust.Parse(file)
	if err != nil {
		return err
	}
	adopted := chain.Current().Config.Rules
	if adopted != rules.Version {
		r.recorder.Saw(promises.Progress, "with every node upgraded, an upkeep kept version %d of the rules", adopted)
	}
	r.say("new-rules: version %d, in epoch %d", adopted, chain.Current().Number)
	r.noteFault(began, "new-rules", fmt.Sprintf("version %d", adopted))
	return r.heal()
}
