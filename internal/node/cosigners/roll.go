package cosigners

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/trust"
)

// A Roll is the call to the witnesses and mirrors of the next epoch. It comes before
// the fence, which cannot be lifted if it then turns out that the epoch cannot open.
type Roll struct {
	Witnesses, Mirrors *RollGroup
	// isYoung says that the registry was founded under rules that came at most one release before version 3 of the record.
	// A founding has no edge, and so cannot be of that version itself.
	isYoung bool
}

// A RollGroup is one group's part of a Roll. Its members have the URLs at which they were called.
type RollGroup struct {
	trust.Group
	*Poll[gate.Status]
}

var errOldRelease = errors.New("its release cannot read")

// CallRoll asks the cosigners of next, the config that is to follow the chain's newest epoch.
// A mirror counts only if it knows version verdictRules of the rules, without which it would refuse the record's verdicts.
func CallRoll(ctx context.Context, client *cosign.Client, chain *trust.Chain, next *trust.Config, verdictRules uint64) *Roll {
	now := chain.Current().Record
	moved := chain.Addresses().Outlasting(&now.Config, next).Cosigners
	call := func(group trust.Group, areMirrors bool) *RollGroup {
		group.Members = slices.Clone(group.Members)
		for i, c := range group.Members {
			group.Members[i].URL = cmp.Or(moved[c.Name], c.URL)
		}
		return &RollGroup{group, Ask(ctx, group.Members, func(ctx context.Context, c trust.Cosigner) (gate.Status, error) {
			status, err := StatusBeforeFence(ctx, client, chain, c)
			_, role := chain.Current().CosignerByKey(c.Key)
			switch {
			case err == nil && status.Lines < max(trust.LinesV2, now.Version()):
				err = fmt.Errorf("%w the next record: upgrade it", errOldRelease)
			case err == nil && areMirrors && status.Rules < verdictRules:
				err = fmt.Errorf("%w this recovery's verdicts, which need version %d of the rules: upgrade it", errOldRelease, verdictRules)
			case err == nil && areMirrors && role != trust.Mirror:
				err = checkIsMirror(ctx, c)
			}
			return status, err
		})}
	}
	return &Roll{call(next.Witnesses, false), call(next.Mirrors, true), chain.Epoch(1).Record.Config.Rules >= rules.PutVersion}
}

// checkIsMirror tells a mirror from a witness, whose status looks the same.
// A mirror refuses documents to a stranger, and a witness has no such path.
func checkIsMirror(ctx context.Context, c trust.Cosigner) error {
	_, err := archive.NewRemote(c.URL, nil, nil).Get(ctx, archive.DocumentsPath, 1<<12)
	if reply, ok := errors.AsType[*fetch.StatusError](err); ok && reply.Code == http.StatusNotFound {
		return fmt.Errorf("%s is a witness, and keeps no copy of the log", c.URL)
	}
	return nil
}

// AwaitQuorum fails unless a quorum answers, with the keys listed for them. The others get the grace.
func (g *RollGroup) AwaitQuorum(grace time.Duration) error {
	enough := func() bool { return len(g.Replies) >= g.Quorum }
	if g.Wait(enough, grace); enough() {
		return nil
	}
	var faults []string
	for name, err := range g.Errors {
		faults = append(faults, fmt.Sprintf("%s: %v", name, err))
	}
	slices.Sort(faults)
	return fmt.Errorf("the next epoch would have %d of the %d cosigners that it needs:\n%.2000s", len(g.Replies), g.Quorum, strings.Join(faults, "\n"))
}

// mostBehind is how many witnesses may be left behind by the change to a later version of the record. Each is
// one outage fewer that the registry can bear. A small roster keeps at least one witness to spare.
const mostBehind = 3

// RollPatience is how long slow cosigners get to say that they are upgraded. Writes go on meanwhile.
const RollPatience = 10 * time.Second

// NotKnowing is NotConfirming for a recovery, which cannot wait for those that are down. A young registry has had
// no old programs to wait for, so there the silent count as upgraded if a quorum answers, and all that do are.
func (r *Roll) NotKnowing(lines int, patience time.Duration) []string {
	deadline := time.Now().Add(patience)
	behind := r.notConfirmingBy(lines, deadline)
	if behind != nil && r.isYoung && r.Mirrors.allAnswersKnow(lines, deadline) && r.Witnesses.allAnswersKnow(lines, deadline) {
		return nil
	}
	return behind
}

// NotConfirming returns nil if every mirror, and all but a few witnesses, say within the patience that they read
// records with these trust.Lines. Otherwise it names those that keep the registry from changing over.
func (r *Roll) NotConfirming(lines int, patience time.Duration) []string {
	return r.notConfirmingBy(lines, time.Now().Add(patience))
}

func (r *Roll) notConfirmingBy(lines int, deadline time.Time) []string {
	spare := -r.Witnesses.Quorum
	for _, w := range r.Witnesses.Members {
		if !w.Stock { // which could not answer the next fence
			spare++
		}
	}
	return slices.Concat(r.Mirrors.behind(lines, 0, deadline), r.Witnesses.behind(lines, max(0, min(mostBehind, spare-1)), deadline))
}

// allAnswersKnow reports whether a quorum answers, and each that does reads those lines.
func (g *RollGroup) allAnswersKnow(lines int, deadline time.Time) bool {
	enough := func() bool { return len(g.Replies) >= g.Quorum }
	if g.waitUntil(enough, deadline); !enough() {
		return false
	}
	grace := min(max(Grace, time.Since(g.start)), time.Until(deadline))
	g.waitUntil(func() bool { return false }, time.Now().Add(grace))
	return !slices.ContainsFunc(g.Members, func(c trust.Cosigner) bool {
		status, answered := g.Replies[c.Name]
		return !c.Stock && (answered && status.Lines < lines || errors.Is(g.Errors[c.Name], errOldRelease))
	})
}

// behind names the members that are not known to read those lines, if they are more than allowed. A stock witness reads no record.
func (g *RollGroup) behind(lines, allowed int, deadline time.Time) []string {
	list := func() (names, certain []string) {
		for _, c := range g.Members {
			if !c.Stock && g.Replies[c.Name].Lines < lines {
				names = append(names, c.Name)
				if g.HasEnded(c.Name) {
					certain = append(certain, c.Name)
				}
			}
		}
		return names, certain
	}
	decided := func() bool {
		names, certain := list()
		return len(names) <= allowed || len(certain) > allowed
	}
	g.waitUntil(decided, deadline)
	switch names, certain := list(); {
	case len(certain) > allowed: // the others were not waited for, and may be fine
		return certain
	case len(names) > allowed:
		return names
	}
	return nil
}
