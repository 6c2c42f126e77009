package audit

import (
	"context"
	"errors"
	"fmt"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/audit/stitch"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// MissingVerdicts is the cause when an earlier recovery's quarantine is lost.
const MissingVerdicts Cause = "missing-verdicts"

// Quarantine returns the proven verdicts of the latest recovery among records, or
// nil if there was none. adopted is as for provenlog.CheckQuarantine, and job as
// in provenlog.Earlier. A list that job.Scratch holds counts as a source's.
func (c *Copies) Quarantine(ctx context.Context, records []*trust.Record, adopted entry.Hash, job replay.Job) (*verdict.Store, error) {
	held := func(root entry.Hash, entries uint64) *verdict.Store {
		return c.heldQuarantine(ctx, root, entries, job.Scratch)
	}
	return provenlog.Earlier{Records: records, Adopted: adopted, Held: held, Job: job}.Quarantine(ctx)
}

func (c *Copies) heldQuarantine(ctx context.Context, root entry.Hash, entries uint64, scratch string) *verdict.Store {
	for _, cert := range c.given.Certificates {
		if cert.Quarantine.Root() == root {
			return cert.Quarantine.Store()
		}
	}
	for _, path := range c.given.Verdicts {
		if list := archive.LoadQuarantine(path, scratch, root); list.Root() == root {
			return list
		}
	}
	// A directory whose log is ruined may still have the list.
	var locations []string
	for _, location := range c.given.Locations {
		if !archive.IsURL(location) {
			locations = append(locations, location)
		}
	}
	if scratch != "" {
		locations = append(locations, scratch)
	}
	for _, src := range c.open {
		if src.remote {
			locations = append(locations, src.Name())
		}
	}
	list, unread := archive.FindQuarantine(ctx, locations, root, entries, scratch)
	for _, src := range c.open {
		if err := unread[src.Name()]; err != nil {
			src.reads.note(request{what: "verdicts"}, err)
		}
	}
	return list
}

// earlierQuarantine is Copies.Quarantine for an audit, which is refused without it.
func (a *Auditor) earlierQuarantine(ctx context.Context, s *Standing, records []*trust.Record, adopted entry.Hash) (*verdict.Store, error) {
	read := newReading(s.Head.Tree, Lost(records...))
	job := replay.Job{NewReader: read.newReader, Scratch: a.Dir, Workers: a.Workers}
	chain := a.Chain.Records(0)
	if !adopted.IsZero() && provenlog.LastRecovery(chain) < 0 {
		return nil, errors.New(`the ruling has "adopt_quarantine", but this registry has had no recovery: take that key out`)
	}
	list, err := s.Copies.Quarantine(ctx, chain, adopted, job)
	if lost, ok := errors.AsType[*provenlog.LostQuarantine](err); ok {
		return nil, refuseLostQuarantine(lost, SpansOf(read.newHoles()), s.Copies.Unread())
	}
	return list, err
}

func refuseLostQuarantine(lost *provenlog.LostQuarantine, missing []stitch.Span, unread []UnreadSource) *Refusal {
	r := &Refusal{
		Cause: MissingVerdicts, Reason: lost.Error(),
		WayOn: "Run again with that recovery's certificate as --certificate, or with a --source that has its verdicts: a mirror, a replica, its seed or a backup. ",
	}
	if len(missing) > 0 {
		r.Cause = MissingEntries
		r.Reason = fmt.Sprintf("%s are in no source; %s", someSpans(missing), r.Reason)
	}
	if len(unread) > 0 {
		r.WayOn += readFirst(unread)
		return r
	}
	r.WayOn += fmt.Sprintf(`If every copy is lost, the trustees may adopt what the log gives now, which can let an old forgery back in: `+
		`put "adopt_quarantine": "%s" in their ruling, and run again with --ruling. The new record will say so.`, lost.Got)
	return r
}
