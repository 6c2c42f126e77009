package audit

import (
	"fmt"
	"slices"

	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/audit/stitch"
	"meridian.example/cadastre/internal/merkle"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

// earlier is the latest recovery before the one in hand. What it quarantined
// must stay quarantined.
type earlier struct {
	// records end with that recovery's, and are empty if there was none.
	records []*trust.Record
	// quarantine is nil if no source holds the list that the record commits to.
	quarantine *verdict.Store
}

// findEarlier looks for that recovery's verdicts. scratch is as in replay.Job.
func (s Sources) findEarlier(records []*trust.Record, scratch string) earlier {
	for len(records) > 0 && records[len(records)-1].Kind != trust.Recovery {
		records = records[:len(records)-1]
	}
	e := earlier{records: records}
	if len(records) == 0 {
		return e
	}
	root := records[len(records)-1].QuarantineRoot
	take := func(list *verdict.Store) {
		if list.Root() == root {
			e.quarantine = list
		}
	}
	take(verdict.NewStore(scratch))
	for _, c := range s.Certificates {
		take(c.Quarantine.Store())
	}
	paths := slices.Clone(s.Verdicts)
	for _, location := range s.Locations {
		if !archive.IsURL(location) {
			paths = append(paths, archive.QuarantinePath(location))
		}
	}
	for _, path := range paths {
		if e.quarantine == nil {
			take(archive.LoadQuarantine(path, scratch, root))
		}
	}
	return e
}

// check refuses a replay that had to recompute the quarantine without entries
// that the recovery had. It could let an old forgery back in.
func (e earlier) check(holes ...merkle.Holes) *Refusal {
	if len(e.records) == 0 || e.quarantine != nil {
		return nil
	}
	record, lostThen := e.records[len(e.records)-1], Lost(e.records...)
	all := merkle.Outermost(holes...)
	i := slices.IndexFunc(all, func(h merkle.Subtree) bool { return h.First() < record.Head.Size && !slices.Contains(lostThen, h) })
	if i < 0 {
		return nil
	}
	return &Refusal{
		Cause: MissingEntries,
		Reason: fmt.Sprintf("%s are in no source, so what the recovery of epoch %d quarantined cannot be worked out again",
			stitch.SpanOf(all[i]), record.Epoch),
		WayOn: "Run again with that recovery's certificate as --certificate, or with a copy that holds those entries.",
	}
}
