package reconcile

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/rules"
)

// An old dump would bring ended routes and former customers back, and one that is only a few days old loses too little
// to be stopped for that. A delegated file has the end of its period, and an RPSL dump is as new as its newest object.

// An age compares the dates in the files with those that the registry has seen.
type age struct {
	// periodEnd is a row's date, or "" if it is not known. undoneRow is the latest date that a row loses.
	periodEnd, undoneRow string
	// These are by RPSL class, since each may have a file of its own. Kept has the pool's dates, and seen also those in records.
	dump, kept, seen map[string]time.Time
	// tomorrow is the last date that counts. A later one is a slip, which any dump may correct.
	tomorrow time.Time
}

func newAge(s rules.Reader, files *importer.Result, now time.Time) age {
	a := age{periodEnd: files.Report.PeriodEnd, dump: files.Modified, seen: map[string]time.Time{}, tomorrow: now.Add(24 * time.Hour)}
	pool, _ := s.Holder(entry.Pool)
	for line := range strings.Lines(pool.Fields.Get(fields.DumpDates)) {
		class, date, _ := strings.Cut(strings.TrimSpace(line), " ")
		a.noteDates(class, date)
	}
	a.kept = maps.Clone(a.seen)
	return a
}

func (a *age) noteUndoneRow(day string) {
	if day <= a.tomorrow.Format("20060102") {
		a.undoneRow = max(a.undoneRow, day)
	}
}

// noteStored notes the dates in a record or a holder that follows the old database.
func (a *age) noteStored(class string, stored rules.Table) {
	for _, field := range importer.ModifiedAttributes {
		a.noteDates(class, stored.Get(field))
	}
}

func (a *age) noteDates(class, value string) {
	if _, latest := rpsl.Dates(value); latest.After(a.seen[class]) && latest.Before(a.tomorrow) {
		a.seen[class] = latest
	}
}

// recordAge has the pool remember the dump's dates, since routes, domains and sets are stored without theirs.
// It goes before all other steps. A run with no others needs none, and one without the registrar's key cannot have it.
func (t *trial) recordAge() {
	var lines []string
	newest := maps.Clone(t.plan.age.kept) // a class that this dump leaves out, or does not date, keeps its date
	maps.Copy(newest, t.plan.age.dump)
	for _, class := range slices.Sorted(maps.Keys(newest)) {
		lines = append(lines, class+" "+newest[class].UTC().Format(time.RFC3339))
	}
	pool, _ := t.Holder(entry.Pool)
	dates, last := strings.Join(lines, "\n"), len(t.steps)
	if last == 0 || dates == "" || dates == pool.Fields.Get(fields.DumpDates) {
		return
	}
	if _, err := t.try(&entry.SetFields{Holder: entry.Pool, Fields: entry.Fields{}.With(fields.DumpDates, dates)}); err == nil {
		t.steps = slices.Concat(t.steps[last:], t.steps[:last])
	}
}

// CheckAge refuses files that are older than what the registry has followed.
func (p *Plan) CheckAge() error {
	const advice = "Use the newest files; to go back to these, give --accept-loss " + LossNewer
	if a := p.age; a.periodEnd != "" && a.undoneRow > a.periodEnd {
		return fmt.Errorf("nothing was sent, since the dump's period ends on %s, and it would undo a row of %s. %s", a.periodEnd, a.undoneRow, advice)
	}
	for _, class := range slices.Sorted(maps.Keys(p.age.dump)) {
		if dump, seen := p.age.dump[class], p.age.seen[class]; dump.Before(seen) && len(p.Steps) > 0 {
			return fmt.Errorf("nothing was sent, since the newest object in the file of %s objects is of %s, and the registry has followed a dump of %s. "+
				"Unless its newest object has been deleted, this dump is an old one. %s", class, dump.UTC().Format(time.RFC3339), seen.UTC().Format(time.RFC3339), advice)
		}
	}
	return nil
}
