package cosigners

import (
	"context"
	"slices"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// Dropped returns those of an earlier epoch's members whom chain's newest record does not list.
func Dropped(chain *trust.Chain, members []trust.Cosigner) []trust.Cosigner {
	return slices.DeleteFunc(slices.Clone(members), func(c trust.Cosigner) bool {
		_, role := chain.Current().CosignerByKey(c.Key)
		return role != trust.NoRole
	})
}

// Tell gives chain's newest record to some cosigners, and returns those that
// took it. Once one has, it waits little for the others.
func Tell(ctx context.Context, client *cosign.Client, chain *trust.Chain, whom []trust.Cosigner) []trust.Cosigner {
	poll := Ask(ctx, whom, func(ctx context.Context, c trust.Cosigner) (bool, error) {
		return true, client.OpenEpoch(ctx, c, chain)
	})
	poll.Wait(func() bool { return len(poll.Replies) > 0 }, Grace)
	return slices.DeleteFunc(slices.Clone(whom), func(c trust.Cosigner) bool { return !poll.Replies[c.Name] })
}

// Dismiss gives chain's newest record to every witness and mirror that it drops, whom no
// leader will call again. Without it they point nobody to the new epoch, and a mirror
// gives that epoch's nodes no document. It returns the mirrors that took it, and calls warn for the others.
//
// The epoch must be open, since they answer no further fence of the one before.
func Dismiss(ctx context.Context, client *cosign.Client, chain *trust.Chain, warn func(format string, args ...any)) []trust.Cosigner {
	closed := chain.Epoch(chain.Current().Number - 1).Config
	Tell(ctx, client, chain, Dropped(chain, closed.Witnesses.Members))
	mirrors := Dropped(chain, closed.Mirrors.Members)
	told := Tell(ctx, client, chain, mirrors)
	for _, m := range mirrors {
		if !slices.Contains(told, m) {
			warn("the replaced mirror %s has not taken the new record, so the new nodes cannot fetch its documents: if they lack any, run the same command again once it is up", m.Name)
		}
	}
	return told
}

// The pause between two reminders grows with the time since the epoch opened.
const firstReminder, rarestReminder = 2 * time.Second, 5 * time.Minute

// Remind goes on where Dismiss ends, until ctx does. A dropped cosigner that was away, or is restored from an old disk,
// asks only others as ignorant, so it would show a closed epoch as the newest and take its keys for good.
// opened returns the chain up to the newest epoch that is known to have opened.
func Remind(ctx context.Context, client *cosign.Client, opened func() *trust.Chain) {
	var epoch uint64
	var since, due time.Time
	for sleep.For(ctx, firstReminder) {
		chain := opened()
		if chain.Current().Number != epoch {
			epoch, since = chain.Current().Number, time.Now()
		} else if time.Now().Before(due) {
			continue
		}
		poll := Ask(ctx, everDropped(chain), func(ctx context.Context, c trust.Cosigner) (bool, error) {
			status, err := client.Status(ctx, c, chain)
			if err != nil || status.Epoch >= chain.Current().Number {
				return false, err
			}
			return true, client.OpenEpoch(ctx, c, chain)
		})
		poll.Wait(func() bool { return false }, 0)
		due = time.Now().Add(min(time.Since(since)/8, rarestReminder))
	}
}

// everDropped returns the cosigners of earlier epochs that chain's newest record does not list, each at its last URL.
func everDropped(chain *trust.Chain) (dropped []trust.Cosigner) {
	seen := map[sig.PublicKey]bool{}
	for _, e := range slices.Backward(chain.Epochs()) {
		for _, c := range e.Config.Cosigners() {
			if !seen[c.Key] && e != chain.Current() {
				dropped = append(dropped, c)
			}
			seen[c.Key] = true
		}
	}
	return dropped
}
