package audit

import (
	"context"
	"errors"
	"fmt"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// MissingVerdicts is the cause when an earlier recovery's quarantine is lost.
const MissingVerdicts Cause = "missing-verdicts"

// earlierQuarantine is Copies.Quarantine for an audit, which is refused without it.
func (a *Auditor) earlierQuarantine(ctx context.Context, s *Standing, records []*trust.Record, adopted entry.Hash) (*verdict.Store, error) {
	read := provenlog.NewLog(s.Head.Tree, provenlog.Lost(records...))
	job := replay.Job{
		IgnoreExpiries: true,
		Stored:         read.Stored(),
		Fleet:          a.Pool.For(read),
		NewReader:      read.NewReader,
		Scratch:        a.Dir,
		Workers:        a.Workers,
	}
	chain := a.Chain.Records(0)
	if !adopted.IsZero() && provenlog.LastRecovery(chain) < 0 {
		return nil, errors.New(`the ruling has "adopt_quarantine", but this registry has had no recovery: take that key out`)
	}
	list, err := s.Copies.Quarantine(ctx, chain, adopted, job)
	if lost, ok := errors.AsType[*provenlog.LostQuarantine](err); ok {
		return nil, refuseLostQuarantine(lost, provenlog.SpansOf(read.NewHoles()), s.Copies.Unread())
	}
	return list, err
}

func refuseLostQuarantine(lost *provenlog.LostQuarantine, missing []stitch.Span, unread []provenlog.Failure) *Refusal {
	r := &Refusal{
		Cause: MissingVerdicts, Reason: lost.Error(),
		WayOn: "Run again with that recovery's certificate as --certificate, or with a --source that has its verdicts: a mirror, a replica, its seed or a backup. ",
	}
	if len(missing) > 0 {
		r.Cause = MissingEntries
		r.Reason = fmt.Sprintf("%s are in no source; %s", firstFewSpans(missing), r.Reason)
	}
	if len(unread) > 0 {
		r.WayOn += readFirst(unread)
		return r
	}
	r.WayOn += fmt.Sprintf(`If every copy is lost, the trustees may adopt what the log gives now, which can let an old forgery back in: `+
		`put "adopt_quarantine": "%s" in their ruling, and run again with --ruling. The new record will say so.`, lost.Got)
	return r
}
