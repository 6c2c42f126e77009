package reconcile

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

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
	// isUnknown means that the registry may have followed a dump with dates, and has not kept them.
	isUnknown bool
	// unmatched is a class whose files cannot be compared with the last ones.
	unmatched string
	// tomorrow is the last date that counts. A later one is a slip, which any dump may correct.
	tomorrow time.Time
}

func newAge(s *state.State, files *importer.Result, d *dump, k keeper, now time.Time) age {
	a := age{periodEnd: files.Report.PeriodEnd, dump: d.given.Ages, kept: maps.Clone(k.kept.Ages), tomorrow: now.Add(24 * time.Hour)}
	isSlip := func(_ string, kept importer.Age) bool { return kept.Reached.After(a.tomorrow) }
	hasObjects := func(all importer.Ages) bool {
		return slices.ContainsFunc(slices.Collect(maps.Keys(all)), func(name string) bool { return !importer.IsOfRows(name) })
	}
	hadDates := hasObjects(a.kept) || len(a.kept) == 0 && k.stored[fields.DumpDates] != ""
	for name, kept := range k.kept.Ages {
		if isSlip(name, kept) && !importer.IsOfRows(name) {
			maps.DeleteFunc(a.kept, func(name string, _ importer.Age) bool { return !importer.IsOfRows(name) })
		}
	}
	maps.DeleteFunc(a.kept, isSlip)
	a.isUnknown = !hasObjects(a.kept) && hasObjects(a.dump) && (hadDates || mayHaveFollowedDates(s))
	a.unmatched = a.kept.Unmatched(a.dump)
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
// That of a file goes with the file, or their number would have no bound.
func (a *age) next() importer.Ages {
	next := importer.Ages{}
	maps.Copy(next, a.dump)
	for class, kept := range a.kept {
		if followed, has := next[class]; kept.Reached.After(followed.Reached) && (has || !importer.IsOfOneFile(class)) {
			followed.Reached = kept.Reached
			next[class] = followed
		}
	}
	return next
}

// CheckAge refuses files that may be older than what the registry has followed.
func (p *Plan) CheckAge() error {
	const advice = "Use the newest files; to follow these, give --accept-loss " + LossNewer
	a := p.age
	switch {
	case a.periodEnd != "" && a.undoneRow > a.periodEnd:
		return fmt.Errorf("nothing was sent, since the dump's period ends on %s, and it would undo a row of %s. %s", a.periodEnd, a.undoneRow, advice)
	case a.unmatched != "": // even with no steps, since a leftover file hides withdrawals
		return fmt.Errorf("nothing was sent, since the %s objects come in other files than the registry has followed, by number or by source. "+
			"One may be left over from an earlier download, and would keep ended objects alive. %s", a.unmatched, advice)
	case len(p.Steps) == 0 || p.onlyRecords:
		return nil
	case a.isUnknown:
		return fmt.Errorf("nothing was sent, since the registry has not kept the dates of the last dump, and an older one would bring ended routes back. "+
			"Check that these are the newest files, and run once with the registrar's --key and --accept-loss %s", LossNewer)
	}
	for _, class := range slices.Sorted(maps.Keys(a.dump)) {
		dump, kept := a.dump[class], a.kept[class]
		newest, file := dump.Newest.Format(time.RFC3339), "the file of "+class
		if objects, _, isOneOfSeveral := strings.Cut(class, "/"); isOneOfSeveral {
			file = "one of the files of " + objects
		}
		switch {
		case dump.Newest.After(kept.Reached) && a.kept.Skips(class, dump):
			return fmt.Errorf("nothing was sent, since %s objects is of %s, and the registry has followed another file of that source from later on. So this one may be stale. %s", file, newest, advice)
		case dump.Newest.After(kept.Reached), importer.IsOfRows(class) && dump.Newest.Equal(kept.Reached):
		case importer.IsOfRows(class) && !dump.Newest.Equal(kept.Newest):
			return fmt.Errorf("nothing was sent, since a delegated file's period ends on %s, and the registry has followed one that ends on %s. %s",
				dump.Newest.Format(time.DateOnly), kept.Reached.Format(time.DateOnly), advice)
		case !dump.Newest.Equal(kept.Newest):
			return fmt.Errorf("nothing was sent, since the newest object in %s objects is of %s, and the registry has followed a dump of %s, or a later one. "+
				"Unless its newest object has been deleted, this dump is an old one. %s", file, newest, kept.Reached.Format(time.RFC3339), advice)
		case dump.Older > kept.Older:
			return fmt.Errorf("nothing was sent, since %s objects has %d more object(s) from before %s than the last one had, and none from after. "+
				"So it may be from before they were deleted. %s", file, dump.Older-kept.Older, newest, advice)
		}
	}
	return nil
}
