package importer

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
)

// An RPSL dump does not say when it was made, and routes, domains and sets are stored without their dates. So a registry
// in custody has one holder that stands for the old database. An import can write its fields, and so can the custodian alone.

// An Age places an RPSL file among the other dumps of its database.
type Age struct {
	// Newest is the latest date in the file, and Older counts the objects of an earlier one. A deletion
	// leaves no date, but an object is never added with a past date, so of two files that are as new, the later has no more.
	Newest time.Time
	Older  int
	// Reached is the highest Newest of this file and all that the registry followed before it.
	Reached time.Time
	// atNewest counts the other dated objects while the files are read, since a further file of the class may make them older.
	atNewest int
}

// Ages are by RPSL class, since each may have a file of its own.
type Ages map[string]Age

// String is the value of fields.DumpDates.
func (all Ages) String() string {
	var lines []string
	for _, class := range slices.Sorted(maps.Keys(all)) {
		a := all[class]
		lines = append(lines, fmt.Sprint(class, " ", a.Newest.UTC().Format(time.RFC3339), " ", a.Older, " ", a.Reached.UTC().Format(time.RFC3339)))
	}
	return strings.Join(lines, "\n")
}

// ParseAges reads a value of fields.DumpDates, and reports whether String could have written it.
func ParseAges(value string) (Ages, bool) {
	all := Ages{}
	for line := range strings.Lines(value) {
		var a Age
		var class, newest, reached string
		_, _ = fmt.Sscan(line, &class, &newest, &a.Older, &reached) // the comparison below finds any error
		a.Newest, _ = time.Parse(time.RFC3339, newest)
		a.Reached, _ = time.Parse(time.RFC3339, reached)
		all[class] = a
	}
	if all.String() != value {
		return Ages{}, false
	}
	return all, true
}

// Holder returns the fields of the holder that stands for the old database, but for its mark of custody.
func (all Ages) Holder() map[string]string {
	return map[string]string{entry.FieldHandle: fields.OldDatabaseHandle, fields.OtherRegistry: fields.OldDatabase, fields.DumpDates: all.String()}
}

// oldDatabase returns that holder, if the files have dates and a registry follows them.
func (l *loader) oldDatabase() (entry.Imported, bool) {
	if h := l.holders[fields.OldDatabaseHandle]; h != nil {
		l.checkUnreserved(h.id, h.at)
	}
	described := l.ages.Holder()
	l.mark(described)
	item := entry.Imported{What: entry.ImportHolder, Holder: entry.ImportedHolder(fields.OldDatabaseHandle), Fields: entry.NewFields(described)}
	return item, len(l.ages) > 0
}

// checkUnreserved refuses an id or an organisation's key that would lead to that holder.
func (l *loader) checkUnreserved(name string, at Place) {
	if strings.EqualFold(name, fields.OldDatabaseHandle) {
		l.report.add(at, Conflict, "the name %s has a meaning of its own here; give that holder another", name)
	}
}

// IsOldDatabase reports whether an item is that holder, which is none of the dump's.
func IsOldDatabase(item entry.Imported) bool {
	return item.What == entry.ImportHolder && item.Holder == entry.ImportedHolder(fields.OldDatabaseHandle)
}

// fileDates works out the age of an RPSL file. A date after tomorrow is a slip. A founding
// leaves tomorrow zero, since each trustee must get the same manifest on any day.
type fileDates struct {
	classes          map[string]bool
	newest, tomorrow time.Time
	// dated counts the objects that have a date, and atNewest those that have the newest.
	dated, atNewest int
}

func (d *fileDates) note(p *parsed) {
	if p.deleted {
		return
	}
	if slices.Contains(routingClasses, p.class) || slices.Contains(importedClasses, p.class) {
		d.classes[p.class] = true
	}
	date := p.date
	if date.IsZero() || !d.tomorrow.IsZero() && date.After(d.tomorrow) {
		return
	}
	if date.After(d.newest) {
		d.newest, d.atNewest = date, 0
	}
	if d.dated++; date.Equal(d.newest) {
		d.atNewest++
	}
}

func (d *fileDates) addTo(all Ages) {
	if d.dated == 0 {
		return
	}
	for class := range d.classes {
		a := all[class]
		dated := a.Older + a.atNewest + d.dated
		if d.newest.After(a.Newest) {
			a.Newest, a.Reached, a.atNewest = d.newest, d.newest, 0
		}
		if d.newest.Equal(a.Newest) {
			a.atNewest += d.atNewest
		}
		a.Older = dated - a.atNewest
		all[class] = a
	}
}
