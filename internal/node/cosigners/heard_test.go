package cosigners

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/sleep"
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

// A run that goes on with saved answers has its head at once. It still needs the
// witnesses, to date changes, and the mirrors, to read them.
func TestSavedAnswersDoNotMakeSlowCosignersCountAsDown(t *testing.T) {
	epoch := trusttest.Found(t, trusttest.Founding(5, 4, 1)).Current()
	all := trust.Group{Members: epoch.Config.Cosigners()}
	answer := func(c trust.Cosigner) trust.Answer {
		return trust.Answer{Cosigner: c.Name, Tree: checkpoint.Tree{Size: 7}}
	}
	for name, c := range map[string]struct {
		hear         func(*Fencing) Heard
		closed       bool
		mirrorsDelay time.Duration
	}{
		"for the head":        {(*Fencing).HearHead, false, 4 * Grace},
		"with a quick mirror": {(*Fencing).HearHead, false, 0},
		"with a record":       {(*Fencing).HearHead, true, 4 * Grace},
		"for a quorum":        {func(f *Fencing) Heard { return f.Hear(false) }, false, 4 * Grace},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := &Fencing{Closed: c.closed, epoch: epoch, have: map[string]trust.Answer{}}
				for _, w := range epoch.Config.Witnesses.Members[:4] {
					f.have[w.Name] = answer(w)
				}
				f.poll = Ask(t.Context(), all.Members, func(ctx context.Context, w trust.Cosigner) (trust.Answer, error) {
					switch w.Name {
					case "witness-0":
						sleep.For(ctx, time.Hour)
					case "mirror-0":
						sleep.For(ctx, c.mirrorsDelay)
					default:
						sleep.For(ctx, 3*Grace)
					}
					return answer(w), ctx.Err()
				})
				heard := c.hear(f)
				if up := heard.Up(all); len(up) != 5 {
					t.Errorf("%d of the 5 that replied count as up; silent: %v", len(up), heard.Silent)
				}
				if answers := len(f.Answers()); c.closed && answers != 4 {
					t.Errorf("a record with 4 answers now has %d", answers)
				}
			})
		})
	}
}
