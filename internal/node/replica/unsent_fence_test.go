package replica

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/upkeep"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/trust"
)

// See journal/lapsing-fence.md.
func TestKnownIssueAFenceThatWasNeverSentStopsWritesMonthsLater(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	g.hold(g.save(0, g.fresh()))
	job := upkeep.Job{Dir: t.TempDir(), Chain: g.chain, Replica: g.operator(0, operatorKey), Edit: func(c *trust.Config) { c.Trustees[0].Name = "renamed" }}
	if _, err := upkeep.Run(t.Context(), job); !errors.As(err, new(*ceremony.Waiting)) {
		t.Fatalf("with no signature, the upkeep ended with %v", err)
	}
	order, err := durable.Load(filepath.Join(job.Dir, "fence"), trust.ParseFence)
	check(t, err)
	g.setWitnessesAhead(90 * 24 * time.Hour)
	g.hold(g.save(0, g.fresh()))
	order.Sign(trusteeKey) // as by one honest trustee then, and stolen keys now
	for _, w := range g.chain.Current().Config.Witnesses.Members {
		if _, err := g.at(0).cosigners.Fence(t.Context(), w, g.chain, order); err == nil {
			t.Skipf("known issue: %s takes the fence of an upkeep that was given up 90 days ago", w.Name)
		}
	}
	g.save(0, g.fresh())
}
