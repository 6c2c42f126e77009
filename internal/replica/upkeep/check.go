package upkeep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/replica/operator"
	"meridian.example/cadastre/internal/witness/cosign"
	"meridian.example/cadastre/internal/witness/gate"
	"meridian.example/cadastre/trust"
)

func check(now, next *trust.Config, report *operator.Report) error {
	if len(now.Changes(next)) == 0 {
		return errors.New("nothing would change, so nothing was done")
	}
	if err := next.Check(); err != nil {
		return err
	}
	if now.Rules != next.Rules {
		return fmt.Errorf("this release has only version %d of the rules", now.Rules)
	}
	if !slices.Contains(report.LogKeys, next.LogKey) {
		return fmt.Errorf("%s cannot read the log key %s: on every replica, put it in a file named by --log-key", report.Name, next.LogKey)
	}
	return nil
}

// rollCall checks that quorums of the next epoch's witnesses and mirrors answer,
// with the keys listed for them. An epoch without them could not even be fenced.
func (j *Job) rollCall(ctx context.Context, next *trust.Config) error {
	client, moved := cosign.NewClient(nil), j.Chain.Addresses().Cosigners
	defer client.Close()
	for _, group := range []trust.Group{next.Witnesses, next.Mirrors} {
		poll := audit.Ask(ctx, group.Members, func(ctx context.Context, c trust.Cosigner) (gate.Status, error) {
			c.URL = cmp.Or(moved[c.Name], c.URL)
			return client.Status(ctx, c, j.Chain)
		})
		if poll.Wait(func() bool { return len(poll.Replies) >= group.Quorum }, 0); len(poll.Replies) < group.Quorum {
			var faults []string
			for name, err := range poll.Errors {
				faults = append(faults, fmt.Sprintf("%s: %v", name, err))
			}
			slices.Sort(faults)
			return fmt.Errorf("the next epoch would have %d of the %d cosigners that it needs: start the others, or correct their keys and URLs:\n%.2000s",
				len(poll.Replies), group.Quorum, strings.Join(faults, "\n"))
		}
	}
	return nil
}
