package cosigners

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/sleep"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func TestAFenceIsWaitedForOnlyWhileAnAnswerCouldMoveTheHead(t *testing.T) {
	const prompt, slow = time.Millisecond, 100 * time.Millisecond
	type reply struct {
		after time.Duration
		size  uint64
	}
	// Four of five witnesses are a quorum. Those not named give size 7 promptly.
	for name, c := range map[string]struct {
		replies       map[string]reply
		took          time.Duration
		first, atLast int
	}{
		"a quorum agrees":            {map[string]reply{"witness-0": {slow, 5}}, prompt, 5, 6},
		"and the other hangs":        {map[string]reply{"witness-0": {time.Hour, 5}}, prompt, 5, 5},
		"a slow answer may shorten":  {map[string]reply{"witness-0": {slow, 7}, "witness-1": {prompt, 9}}, slow, 6, 6},
		"so may one that never does": {map[string]reply{"witness-0": {time.Hour, 7}, "witness-1": {prompt, 9}}, prompt + Grace, 5, 5},
		"a mirror is slow":           {map[string]reply{"mirror-0": {slow, 7}}, slow, 6, 6},
	} {
		t.Run(name, func(t *testing.T) {
			epoch := trusttest.Found(t, trusttest.Founding(5, 4, 1)).Current()
			synctest.Test(t, func(t *testing.T) {
				start := time.Now()
				f := &Fencing{epoch: epoch, have: map[string]trust.Answer{}}
				f.poll = Ask(t.Context(), epoch.Config.Cosigners(), func(ctx context.Context, w trust.Cosigner) (trust.Answer, error) {
					r, named := c.replies[w.Name]
					if !named {
						r = reply{prompt, 7}
					}
					sleep.For(ctx, r.after)
					return trust.Answer{Cosigner: w.Name, Tree: checkpoint.Tree{Size: r.size}}, ctx.Err()
				})
				heard := f.HearHead()
				if took := time.Since(start); took != c.took || len(heard.Last) != c.first {
					t.Errorf("%d answers after %v, want %d after %v", len(heard.Last), took, c.first, c.took)
				}
				if heard.Rest != nil {
					heard = heard.Rest()
				}
				if len(heard.Last) != c.atLast || len(f.Answers()) != c.atLast {
					t.Errorf("%d answers in the end, want %d", len(heard.Last), c.atLast)
				}
			})
		})
	}
}
