package upkeep

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/incident/board"
	"meridian.example/cadastre/internal/incident/preflight"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/replica/operator"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/registry/found"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

func (j *Job) check(next *trust.Config, report *operator.Report) error {
	if err := found.CheckUndoesNothing(next, j.RosterEpoch, j.Chain); err != nil {
		return err
	}
	if err := cmp.Or(j.Chain.CheckNextConfig(next, entry.Setup{}, rules.Ruling{}), next.CheckMirrors()); err != nil {
		return err
	}
	if !slices.Contains(report.LogKeys, next.LogKey) {
		return fmt.Errorf("%s cannot read the log key %s: on every replica, put it in a file named by --log-key", report.Name, next.LogKey)
	}
	return nil
}

// try refuses a proposal that the trustees could not read, or whose record the nodes could not.
func (j *Job) try(p *board.Proposal) error {
	if j.proposes() {
		if err := p.CheckReadable(); err != nil {
			return err
		}
	}
	return preflight.Try(j.Chain, p, j.Log)
}

// rulesToName returns the newest version of the rules if every replica knows it,
// and otherwise the oldest that keeps the present rules and takes writes. A replica cannot follow rules that it lacks.
func (j *Job) rulesToName(ctx context.Context) (uint32, error) {
	present := j.Chain.Current().Config.Rules
	if present >= rules.Version {
		return present, nil
	}
	err := j.Replica.AllKnowRules(ctx, rules.Version)
	switch {
	case err == nil:
		j.Log.Printf("epoch %d: it adopts version %d of the rules for good. Followers, monitors, auditors and workers of releases that lack that version will STOP, "+
			"as will such a trustee's check of a recovery. Their backups would lack documents, and their mirrors would miss erasures: upgrade them all before the trustees sign the fence", j.Chain.Current().Number+1, rules.Version)
		return rules.Version, nil
	case j.NewestRules:
		return 0, fmt.Errorf("no record was drafted, since version %d of the rules needs every replica upgraded and running: %w", rules.Version, err)
	}
	named := max(present, trust.OldestWritableRules) // which every release that may still run knows
	j.Log.Printf("naming version %d of the rules, since version %d needs every replica upgraded and running: %v", named, rules.Version, err)
	if risk := rules.Outdated(uint64(named)); risk != "" {
		j.Log.Printf("the rules remain at %s", risk)
	}
	return named, nil
}

// rollCall checks that quorums of the next epoch's witnesses and mirrors answer,
// with the keys listed for them. An epoch without them could not even be fenced.
//
// It returns the chain with the new URL of each cosigner that answered at one,
// since that cosigner may have left its old URL already.
func (j *Job) rollCall(ctx context.Context, client *cosign.Client, next *trust.Config) (*trust.Chain, *cosigners.Roll, error) {
	addresses := j.Chain.Addresses()
	moved := addresses.Outlasting(&j.Chain.Current().Record.Config, next).Cosigners
	var mirrors []string
	for _, m := range next.Mirrors.Members {
		mirrors = append(mirrors, cmp.Or(moved[m.Name], m.URL))
	}
	if exposed, err := direct.CheckURLs(ctx, mirrors); len(mirrors)-exposed < next.Mirrors.Quorum {
		return nil, nil, fmt.Errorf("the next epoch would have too few mirrors that can be sent documents:\n%w", err)
	}
	reached := map[string]string{}
	maps.Copy(reached, addresses.Cosigners)
	roll := cosigners.CallRoll(ctx, client, j.Chain, next, 0)
	for _, group := range []*cosigners.RollGroup{roll.Witnesses, roll.Mirrors} {
		if err := group.AwaitQuorum(cosigners.Grace); err != nil {
			return nil, nil, fmt.Errorf("start more cosigners, or correct their keys and URLs, since %w", err)
		}
		for _, c := range group.Members {
			_, answered := group.Replies[c.Name]
			if present, role := j.Chain.Current().CosignerByKey(c.Key); answered && role != trust.NoRole {
				reached[present.Name] = c.URL
			}
		}
	}
	addresses.Cosigners = reached
	return j.Chain.WithAddresses(addresses), roll, nil
}
