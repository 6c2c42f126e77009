package upkeep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"meridian.example/cadastre/internal/cosigners"
	"meridian.example/cadastre/internal/direct"
	"meridian.example/cadastre/internal/replica/operator"
	"meridian.example/cadastre/internal/witness/cosign"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

func check(now, next *trust.Config, report *operator.Report) error {
	if len(now.Changes(next)) == 0 {
		return errors.New("nothing would change, so nothing was done")
	}
	if err := next.Check(); err != nil {
		return err
	}
	if !slices.Contains(report.LogKeys, next.LogKey) {
		return fmt.Errorf("%s cannot read the log key %s: on every replica, put it in a file named by --log-key", report.Name, next.LogKey)
	}
	return nil
}

// rulesToName returns the newest version of the rules if every replica knows it,
// and otherwise the present one. A replica cannot follow rules that it lacks.
func (j *Job) rulesToName(ctx context.Context) (uint32, error) {
	present := j.Chain.Current().Config.Rules
	if present >= rules.Version {
		return present, nil
	}
	err := j.Replica.AllKnowRules(ctx, rules.Version)
	switch {
	case err == nil:
		return rules.Version, nil
	case j.NewestRules:
		return 0, fmt.Errorf("nothing was done, since version %d of the rules needs every replica upgraded and running: %w", rules.Version, err)
	}
	j.Log.Printf("staying with version %d of the rules, since version %d needs every replica upgraded and running: %v", present, rules.Version, err)
	return present, nil
}

// rollCall checks that quorums of the next epoch's witnesses and mirrors answer,
// with the keys listed for them. An epoch without them could not even be fenced.
//
// It returns the chain with the new URL of each cosigner that answered at one,
// since that cosigner may have left its old URL already.
func (j *Job) rollCall(ctx context.Context, client *cosign.Client, next *trust.Config) (*trust.Chain, error) {
	addresses := j.Chain.Addresses()
	var mirrors []string
	for _, m := range next.Mirrors.Members {
		mirrors = append(mirrors, cmp.Or(addresses.Cosigners[m.Name], m.URL))
	}
	if exposed, err := direct.CheckURLs(ctx, mirrors); len(mirrors)-exposed < next.Mirrors.Quorum {
		return nil, fmt.Errorf("the next epoch would have too few mirrors that can be sent documents:\n%w", err)
	}
	reached := map[string]string{}
	maps.Copy(reached, addresses.Cosigners)
	for _, group := range []trust.Group{next.Witnesses, next.Mirrors} {
		members := slices.Clone(group.Members)
		for i, c := range members {
			members[i].URL = cmp.Or(addresses.Cosigners[c.Name], c.URL)
		}
		poll := cosigners.Statuses(ctx, client, j.Chain, members)
		enough := func() bool { return len(poll.Replies) >= group.Quorum }
		poll.Wait(enough, cosigners.Grace)
		if !enough() {
			return nil, fmt.Errorf("the next epoch would have %d of the %d cosigners that it needs: start the others, or correct their keys and URLs:\n%.2000s",
				len(poll.Replies), group.Quorum, listFaults(poll.Errors))
		}
		for _, c := range members {
			_, answered := poll.Replies[c.Name]
			if present, role := j.Chain.Current().CosignerByKey(c.Key); answered && role != trust.NoRole {
				reached[present.Name] = c.URL
			}
		}
	}
	addresses.Cosigners = reached
	return j.Chain.WithAddresses(addresses), nil
}

func listFaults(byName map[string]error) string {
	var faults []string
	for name, err := range byName {
		faults = append(faults, fmt.Sprintf("%s: %v", name, err))
	}
	slices.Sort(faults)
	return strings.Join(faults, "\n")
}
