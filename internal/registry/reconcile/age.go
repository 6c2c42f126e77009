package reconcile

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// An old dump would bring ended routes and former customers back, and one that is only a few days old loses too little
// to be stopped for that. A delegated file has the end of its period, and an RPSL dump has its importer.Age.

// An age compares the dates in the files with those that the registry has followed.
type age struct {
	// periodEnd is a row's date, or "" if it is not known. undoneRow is the latest date that a row loses.
	periodEnd, undoneRow string
	dump, kept           importer.Ages
	// keeper is the holder that stands for the old database, or zero.
	keeper entry.HolderID
	// isUnknown means that the registry may have followed a dump with dates, and has not kept them.
	isUnknown bool
	// tomorrow is the last date that counts. A later one is a slip, which any dump may correct.
	tomorrow time.Time
}

func newAge(s *state.State, files *importer.Result, d *dump, now time.Time) age {
	a := age{periodEnd: files.Report.PeriodEnd, dump: d.ages, tomorrow: now.Add(24 * time.Hour)}
	for _, id := range s.HoldersByHandle(fields.OldDatabaseHandle) {
		if holder, _ := s.Holder(id); holder.OtherRegistry() == fields.OldDatabase {
			a.keeper = id
			a.kept, _ = importer.ParseAges(holder.Fields.Get(fields.DumpDates))
		}
	}
	for _, kept := range a.kept {
		if kept.Reached.After(a.tomorrow) {
			a.kept = nil
		}
	}
	a.isUnknown = len(a.kept) == 0 && len(a.dump) > 0 && (!a.keeper.IsZero() || mayHaveFollowedDates(s))
	return a
}

// mayHaveFollowedDates reports whether a registry has an object with a date, or one of those that are stored without.
func mayHaveFollowedDates(s *state.State) bool {
	isDated := func(stored rules.Table) bool { return stored.Get("last-modified")+stored.Get("changed") != "" }
	for _, family := range number.Families {
		for range inforce.Overlapping(s, family.All()) {
			return true
		}
		for name, rec := range s.Records(family.All()) {
			for p := range rec.Pieces(name) {
				if p.Cell.Live() && isDated(p.Cell.Open().Fields) {
					return true
				}
			}
		}
	}
	for _, holder := range s.Holders() {
		if isDated(holder.Fields) {
			return true
		}
	}
	return false
}

func (a *age) noteUndoneRow(day string) {
	if day <= a.tomorrow.Format("20060102") {
		a.undoneRow = max(a.undoneRow, day)
	}
}

// next returns the ages to keep. The latest date stays even for a class that the dump leaves out, does not date, or takes back.
func (a *age) next() importer.Ages {
	next := importer.Ages{}
	maps.Copy(next, a.dump)
	for class, kept := range a.kept {
		if followed := next[class]; kept.Reached.After(followed.Reached) {
			followed.Reached = kept.Reached
			next[class] = followed
		}
	}
	return next
}

// recordAge has the registry keep the dump's age, before all other steps. A run with no others needs none.
// If the founding made no keeper, its enrolment waits for a run with the registrar's key.
func (h *holders) recordAge() {
	t := h.t
	a, last := &t.plan.age, len(t.steps)
	next := a.next()
	switch {
	case last == 0 || next.String() == a.kept.String():
		return
	case a.keeper.IsZero():
		_, _ = t.try(h.enrolment(next.Holder())) // CheckAge asks in every run until this is saved
	default:
		t.do(&entry.SetFields{Holder: a.keeper, Fields: entry.Fields{}.With(fields.DumpDates, next.String())})
	}
	t.steps = slices.Concat(t.steps[last:], t.steps[:last])
}

// CheckAge refuses files that may be older than what the registry has followed.
func (p *Plan) CheckAge() error {
	const advice = "Use the newest files; to follow these, give --accept-loss " + LossNewer
	a := p.age
	switch {
	case a.periodEnd != "" && a.undoneRow > a.periodEnd:
		return fmt.Errorf("nothing was sent, since the dump's period ends on %s, and it would undo a row of %s. %s", a.periodEnd, a.undoneRow, advice)
	case len(p.Steps) == 0:
		return nil
	case a.isUnknown:
		return fmt.Errorf("nothing was sent, since the registry has not kept the dates of the last dump, and an older one would bring ended routes back. "+
			"Check that these are the newest files, and run once with the registrar's --key and --accept-loss %s", LossNewer)
	}
	for _, class := range slices.Sorted(maps.Keys(a.dump)) {
		dump, kept := a.dump[class], a.kept[class]
		newest := dump.Newest.Format(time.RFC3339)
		switch {
		case dump.Newest.After(kept.Reached):
		case !dump.Newest.Equal(kept.Newest):
			return fmt.Errorf("nothing was sent, since the newest object in the file of %s objects is of %s, and the registry has followed a dump of %s, or a later one. "+
				"Unless its newest object has been deleted, this dump is an old one. %s", class, newest, kept.Reached.Format(time.RFC3339), advice)
		case dump.Older > kept.Older:
			return fmt.Errorf("nothing was sent, since the file of %s objects has %d more object(s) from before %s than the last one had, and none from after. "+
				"So it may be from before they were deleted. %s", class, dump.Older-kept.Older, newest, advice)
		}
	}
	return nil
}
