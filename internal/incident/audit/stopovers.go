package audit

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir/saved"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/replay"
)

// A trustee's disk may hold only the newest entries. While its replay reads older ones it stops over now and then,
// so that a check which is killed, or whose link fails, fetches few of those again.
// The first audit in an operator's directory has only time to lose, and stops over every firstAuditStops.

const firstAuditStops = 2 * time.Minute

func (a *Auditor) stopsOver(from *start) bool {
	isFirst := (a.Purpose.isForReading() || a.Purpose == ForMonitor) && (from.earlier == nil || from.earlier.IsWaypoint)
	return (a.Purpose.isTrustees() || isFirst && a.Pool == nil) && a.Dir != "" && !a.Scan
}

// stopovers returns those that r's replay is to make, or nil.
func (a *Auditor) stopovers(r *Result, from *start) *replay.Stopovers {
	if !a.stopsOver(from) {
		return nil
	}
	dir, base, kept, log := a.Dir, r.shelf, from.kept, a.Log
	draft, reach, end := a.Draft.Digest(), r.Findings.Ruling.Reach(), a.progressEnd(from.base)
	givenUp := findings.GiveUp{Entries: slices.Concat(a.Draft.GiveUp.Entries, provenlog.SpansOf(provenlog.Lost(a.Chain.Records(0)...)))}
	var every time.Duration
	if !a.Purpose.isTrustees() {
		every = cmp.Or(a.StopsEvery, firstAuditStops)
	}
	last := sync.OnceValue(func() uint64 {
		if every > 0 {
			return end - 1
		}
		until := min(end-1, r.Log.KeptFrom())
		if base != nil && until > r.Findings.BaseSize() {
			if _, err := saved.ClaimFolder(dir, base); err != nil {
				log.Printf("WARNING: if this check is stopped it will fetch all again: %v", err)
				return 0
			}
		}
		return until
	})
	return &replay.Stopovers{
		Dir: kept.Dir, Every: every,
		// A link that fails leaves gaps too. The stopover from before those is the one to keep.
		Until: func(gaps replay.Gaps) uint64 {
			if slices.ContainsFunc(gaps, func(gap replay.Gap) bool { return !givenUp.Covers([]stitch.Span{stitch.Span(gap)}) }) {
				return 0
			}
			return last()
		},
		Keep: func(stop replay.Stopover) { kept.KeepStopover(stop, draft, reach) },
	}
}

// resumeAtStopover gives s the one that r's replay can go on from, if there is any.
func (a *Auditor) resumeAtStopover(ctx context.Context, r *Result, s *start) {
	if !a.stopsOver(s) {
		return
	}
	var spared uint64
	if s.earlier != nil && s.earlier.Draft == a.Draft.Digest() {
		spared = s.earlier.Tree.Size
	}
	stop, second := s.kept.LastStopover(spared, func(p *saved.Progress) bool {
		return p.Tree.Size < a.progressEnd(s.base) && p.Replay.Fits(r.input, r.Findings.Ruling) && r.Log.StillLacks(ctx, p.Tree.Size, p.Replay.Gaps, a.inDoubt(p))
	})
	if stop == nil {
		return
	}
	if s.stopover = (replay.Stopover{Result: stop.Replay, Second: second}); s.earlier == nil || s.earlier.Tree.Size < stop.Tree.Size {
		s.earlier = stop
	}
}
