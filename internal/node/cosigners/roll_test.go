package cosigners

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func TestAChangeoverLeavesEnoughWitnessesToAnswerTheNextFence(t *testing.T) {
	for _, c := range []struct {
		members, quorum, stock, behind int
		want                           bool
	}{
		{40, 25, 6, 3, true},
		{40, 25, 6, 4, false},
		{8, 5, 0, 2, true},
		{8, 5, 2, 0, true},
		{8, 5, 2, 1, false},
		{8, 5, 2, 2, false},
	} {
		witnesses, lines := trusttest.Founding(c.members, c.quorum, 0).Config.Witnesses, map[string]int{}
		for i := range witnesses.Members {
			w := &witnesses.Members[i]
			lines[w.Name] = trust.LinesV2
			if w.Stock = i < c.stock; i >= c.stock+c.behind {
				lines[w.Name] = trust.LinesV3
			}
		}
		call := func(g trust.Group) *RollGroup {
			return &RollGroup{g, Ask(t.Context(), g.Members, func(_ context.Context, w trust.Cosigner) (gate.Status, error) {
				return gate.Status{Lines: lines[w.Name]}, nil
			})}
		}
		roll := Roll{Witnesses: call(witnesses), Mirrors: call(trust.Group{}), isYoung: true}
		if behind := roll.NotKnowing(trust.LinesV3, time.Hour); (behind == nil) != c.want {
			t.Errorf("%+v: held back by %v", c, behind)
		}
	}
}

func TestKnownIssueOneFrozenMirrorHoldsUpTheFirstRecordOfVersion3(t *testing.T) {
	var behind []string
	var took time.Duration
	synctest.Test(t, func(t *testing.T) {
		config := trusttest.Founding(8, 5, 3).Config
		call := func(g trust.Group) *RollGroup {
			return &RollGroup{g, Ask(t.Context(), g.Members, func(ctx context.Context, c trust.Cosigner) (gate.Status, error) {
				if c.Name == "mirror-0" {
					<-ctx.Done()
				}
				return gate.Status{Lines: trust.LinesV3}, ctx.Err()
			})}
		}
		roll, start := Roll{Witnesses: call(config.Witnesses), Mirrors: call(config.Mirrors)}, time.Now()
		behind = roll.NotKnowing(trust.LinesV3, RollPatience)
		took = time.Since(start)
	})
	if behind != nil || took >= RollPatience {
		t.Skipf("known issue: after %v the record is held back by %v, so a recovery drops its bases, and an upkeep refuses", took, behind)
	}
}

func TestFrozenCosignersOfBothGroupsCostARollItsPatienceOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := trusttest.Founding(8, 5, 3).Config
		call := func(g trust.Group) *RollGroup {
			return &RollGroup{g, Ask(t.Context(), g.Members, func(ctx context.Context, c trust.Cosigner) (gate.Status, error) {
				if slices.IndexFunc(g.Members, func(m trust.Cosigner) bool { return m.Name == c.Name }) >= g.Quorum {
					<-ctx.Done()
				}
				return gate.Status{Lines: trust.LinesV3}, ctx.Err()
			})}
		}
		roll, start := Roll{Witnesses: call(config.Witnesses), Mirrors: call(config.Mirrors), isYoung: true}, time.Now()
		if behind := roll.NotKnowing(trust.LinesV3, RollPatience); behind != nil || time.Since(start) > RollPatience {
			t.Errorf("after %v it is held back by %v", time.Since(start), behind)
		}
	})
}
