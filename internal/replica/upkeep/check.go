package upkeep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/cosigners"
	"meridian.example/cadastre/internal/direct"
	"meridian.example/cadastre/internal/found"
	"meridian.example/cadastre/internal/replica/operator"
	"meridian.example/cadastre/internal/witness/cosign"
	"meridian.example/cadastre/internal/witness/gate"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

func (j *Job) check(next *trust.Config, report *operator.Report) error {
	if err := found.CheckUndoesNothing(next, j.RosterEpoch, j.Chain); err != nil {
		return err
	}
	if len(j.Chain.Current().Record.Config.Changes(next)) == 0 {
		return errors.New("nothing would change, so nothing was done")
	}
	if err := j.Chain.CheckNextConfig(next, entry.Setup{}, rules.Ruling{}); err != nil {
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
	moved := addresses.Outlasting(&j.Chain.Current().Record.Config, next).Cosigners
	var mirrors []string
	for _, m := range next.Mirrors.Members {
		mirrors = append(mirrors, cmp.Or(moved[m.Name], m.URL))
	}
	if exposed, err := direct.CheckURLs(ctx, mirrors); len(mirrors)-exposed < next.Mirrors.Quorum {
		return nil, fmt.Errorf("the next epoch would have too few mirrors that can be sent documents:\n%w", err)
	}
	reached := map[string]string{}
	maps.Copy(reached, addresses.Cosigners)
	for _, group := range []*trust.Group{&next.Witnesses, &next.Mirrors} {
		members := slices.Clone(group.Members)
		for i, c := range members {
			members[i].URL = cmp.Or(moved[c.Name], c.URL)
		}
		poll := cosigners.Ask(ctx, members, func(ctx context.Context, c trust.Cosigner) (gate.Status, error) {
			status, err := cosigners.StatusBeforeFence(ctx, client, j.Chain, c)
			if err == nil && group == &next.Mirrors {
				err = checkIsMirror(ctx, c)
			}
			return status, err
		})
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

// checkIsMirror tells a mirror from a witness, whose status looks the same.
// A mirror refuses documents to a stranger, and a witness has no such path.
func checkIsMirror(ctx context.Context, c trust.Cosigner) error {
	_, err := archive.NewRemote(c.URL, nil, nil).Get(ctx, archive.DocumentsPath, 1<<12)
	if reply, ok := errors.AsType[*archive.StatusError](err); ok && reply.Code == http.StatusNotFound {
		return fmt.Errorf("%s is a witness, and keeps no copy of the log", c.URL)
	}
	return nil
}

func listFaults(byName map[string]error) string {
	var faults []string
	for name, err := range byName {
		faults = append(faults, fmt.Sprintf("%s: %v", name, err))
	}
	slices.Sort(faults)
	return strings.Join(faults, "\n")
}
