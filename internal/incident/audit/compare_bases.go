package audit

import (
	"context"
	"time"

	"meridian.example/cadastre/internal/incident/basecheck"
	"meridian.example/cadastre/internal/incident/publishing"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/trust"
)

// The operator believes no base, and so can expose a false one. An audit compares them all. A recovery compares only the
// one at which its trustees will start, and once writes are stopped, only if that takes no other replay.

// How long the mirrors get to show their vouches: with time to spare, and while an intruder may be writing.
const patientForVouches, hurriedForVouches = 5 * time.Second, time.Second

// graceForVouches is far within both, or one mirror that hangs would keep the others from being heard.
const graceForVouches = 100 * time.Millisecond

// beginComparing returns nil for an audit that compares no bases. The ruling must be resolved.
func (a *Auditor) beginComparing(ctx context.Context, r *Result) (_ *basecheck.Check, stop func()) {
	if a.Bases != nil || a.Purpose.isTrustees() || a.Purpose == ForQuestion {
		return nil, func() {}
	}
	f := r.Findings
	c := &basecheck.Check{Chain: a.Chain, Head: r.Head.Tree, End: f.Ruling.Reach(), Finder: basecheck.NewFinder(a.Chain, a.Dir, a.Sources), Dir: a.Dir, Log: a.Log}
	if f.AtRisk != nil { // From there on a true base may be on the branch that is given up.
		c.End = min(c.End, f.AtRisk.First)
	}
	if c.End = min(c.End, a.Draft.ReachBesidesRuling()); a.Purpose == BeforeFence || a.Purpose == ForRecovery {
		c.InUse = new(f.Ruling)
	}
	c.Recall()
	mirrors := publishing.Mirrors{Chain: a.Chain, Skip: a.Sources.SkipMirrors, Grace: graceForVouches}
	return c, c.Ask(ctx, func(ctx context.Context) []*trust.Vouch {
		vouches, _ := mirrors.Vouches(ctx) // Those that answered will do.
		return vouches
	})
}

// patienceForVouches is for an audit that is worth holding up for them.
func (a *Auditor) patienceForVouches() time.Duration {
	if a.checksAllSeals() {
		return patientForVouches
	}
	return hurriedForVouches
}

// basesToCompare are for the replay to make on its way. Only one from the first entry waits to hear of them.
func (a *Auditor) basesToCompare(c *basecheck.Check, resumes bool) *replay.Bases {
	if c == nil || a.Pool != nil {
		return nil
	}
	if c.Hear(0); !resumes {
		c.Hear(a.patienceForVouches())
	}
	return c.OnTheWay()
}

// finishComparing gives the findings their Bases.
func (a *Auditor) finishComparing(ctx context.Context, c *basecheck.Check, r *Result) error {
	if c == nil {
		return nil
	}
	f := r.Findings
	c.End = min(c.End, f.Ruling.Reach(), f.FirstMissing())
	// Workers make no bases, and whoever uses them has no time for a replay here.
	if c.Hear(0); (a.checksAllSeals() && !f.Trial || a.Purpose == BeforeFence) && a.Pool == nil {
		c.Hear(a.patienceForVouches())
		log, again := r.input, r.Log.Again()
		log.Stored, log.NewReader = again.Stored(), again.NewReader
		prior := replay.Prior{From: r.Replay, Fallback: r.options.From, Waypoints: r.waypoints(ctx)}
		if err := c.MakeRest(ctx, log, replay.Options{Pending: f.Ruling, Prior: prior}); err != nil {
			return err
		}
	}
	if f.Bases = c.Outcome(ctx); len(f.Bases.False) > 0 {
		c.Finder.Keep() // or a mirror could make the next audit forget it
	}
	for _, b := range f.Bases.False {
		a.Log.Printf("WARNING: %s. %s", b, b.WayOn())
	}
	return nil
}
