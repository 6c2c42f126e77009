package recovery

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/audit/report"
	"meridian.example/cadastre/internal/cosigners"
	"meridian.example/cadastre/trust"
)

// decideBeforeFence asks for the decision on irregular changes while writes still go
// on, if an audit has already met some. Only an audit can tell whether the options
// decide them all, and whether that takes a line which the cosigners must know.
func (r *recovery) decideBeforeFence(ctx context.Context) error {
	a := r.Auditor
	a.Draft, a.NoSeals = audit.Draft{}, true
	if r.Ruling != nil {
		a.Draft = *r.Ruling
	}
	needsLine := a.Draft.VoidIrregular != nil
	if a.KnowsOfIrregular() && a.Irregular != audit.Keep {
		r.Log.Printf("an audit has met irregular changes: checking, before the fence, that they are decided")
		result, err := a.Run(ctx)
		if err != nil {
			return err
		}
		f := result.Findings
		if f.Refusal != nil && slices.Contains([]audit.Cause{audit.UndecidedIrregular, audit.UnmatchedRuling, audit.RevivedForgeries}, f.Refusal.Cause) {
			r.Findings = f
			f.Refusal.WayOn += " Nothing has been fenced."
			if err := report.Write(r.Dir, f); err != nil {
				r.Log.Printf("no report: %v", err)
			}
			return f.Refusal
		}
		needsLine = f.Ruling.VoidIrregular != nil
	}
	if needsLine {
		return r.checkCosignersKnowLines(ctx)
	}
	return nil
}

// checkCosignersKnowLines refuses if those who run an earlier release could keep a
// record with the lines about irregular changes from opening its epoch.
func (r *recovery) checkCosignersKnowLines(ctx context.Context) error {
	config := r.Chain.Current().Config
	poll := cosigners.Statuses(ctx, r.Client, r.Chain, config.Cosigners())
	knowing := func(g trust.Group) (count int, old []string) {
		for _, m := range g.Members {
			status, answered := poll.Replies[m.Name]
			if answered && status.Lines < trust.LinesIrregular {
				old = append(old, m.Name)
			} else if answered || m.Stock { // a stock witness reads no record
				count++
			}
		}
		return count, old
	}
	groups := []trust.Group{config.Witnesses, config.Mirrors}
	lacking := func(g trust.Group) bool {
		count, _ := knowing(g)
		return count < g.Quorum
	}
	poll.Wait(func() bool { return !slices.ContainsFunc(groups, lacking) }, 0)
	for _, g := range groups {
		// If too few answer at all, the fence or the opening says so.
		if _, old := knowing(g); lacking(g) && len(old) > 0 {
			return &audit.Refusal{
				Cause:  audit.OldCosigners,
				Reason: fmt.Sprintf("voiding so many irregular changes takes a kind of ruling that these cannot read, and too few others can: %s", strings.Join(old, ", ")),
				WayOn:  "Have them upgraded, one at a time, and run again. Or keep the changes with --irregular keep, and void them in a later recovery.",
			}
		}
	}
	return ctx.Err()
}

// noteIrregular makes the record say how many irregular changes it keeps.
func (r *recovery) noteIrregular(ctx context.Context, record *trust.Record, kept int) error {
	if kept == 0 && record.Ruling.VoidIrregular == nil {
		return nil
	}
	err := r.checkCosignersKnowLines(ctx)
	if err != nil && record.Ruling.VoidIrregular == nil && ctx.Err() == nil {
		// The line only informs, and is not worth keeping writes stopped for.
		r.Log.Printf("WARNING: the record keeps %d irregular changes and cannot say so, since too many cosigners run an earlier release: tell the trustees", kept)
		return nil
	}
	record.KeptIrregular = uint64(kept)
	return err
}
