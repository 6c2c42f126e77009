package importer

import (
	"cmp"
	"fmt"
	"maps"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/entry"
)

// An RPSL dump does not say when it was made, and routes, domains and sets are stored without their dates.

// An Age places a file among the other dumps of its database.
type Age struct {
	// Newest is the latest date in the file, and Older counts the objects of an earlier one. A deletion
	// leaves no date, but an object is never added with a past date, so of two files that are as new, the later has no more.
	Newest time.Time
	Older  int
	// Reached is the highest Newest of this file and all that the registry followed before it.
	Reached time.Time
}

// Ages are by RPSL class, since each may have a file of its own. One new file would hide a stale one of its class, so a delegated file,
// and an RPSL file that shares a class with another, also has an age under a name such as route/RIPE/1of2: the older of that source's two.
// Files are renamed from day to day, but if none gets older, neither does the oldest, or the second oldest.
type Ages map[string]Age

// delegatedClass stands for a delegated file, which is as new as the end of the period in its header.
const delegatedClass = "delegated"

// IsOfOneFile reports whether a name in Ages is that of a file, and not of a whole class.
func IsOfOneFile(name string) bool { return strings.Contains(name, "/") }

// Skips reports whether a file is dated between the last ones of its class and source. The newest of those shows how far the database
// had come, so a file has either not changed since, or has a date from then on.
func (all Ages) Skips(name string, file Age) bool {
	var isBehind, isKnown bool
	for other, last := range all {
		if group, _ := path.Split(name); group != "" && strings.HasPrefix(other, group) {
			isBehind, isKnown = isBehind || file.Newest.Before(last.Newest), isKnown || file.Newest.Equal(last.Newest)
		}
	}
	_, isCompared := all[name]
	return isCompared && isBehind && !isKnown
}

// Unmatched returns a class that has been dated before, and whose files in a later dump cannot be paired with the last ones, or "".
// No date tells a dump that is split in a new way from one that lies beside an earlier download.
func (all Ages) Unmatched(later Ages) string {
	for _, name := range slices.Sorted(maps.Keys(later)) {
		class, _, _ := strings.Cut(name, "/")
		if _, isPaired := all[name]; !isPaired && !all[class].Newest.IsZero() {
			return class
		}
	}
	return ""
}

// IsOfRows reports whether a name in Ages is that of a delegated file.
func IsOfRows(name string) bool { return strings.HasPrefix(name, delegatedClass+"/") }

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

// fileDates works out the age of a file. A date after tomorrow is a slip. A founding
// leaves tomorrow zero, since each trustee must get the same manifest on any day.
type fileDates struct {
	classes          map[string]bool
	newest, tomorrow time.Time
	// source is the least that an object names, or the registry in a header.
	source string
	// dated counts the objects that have a date, and atNewest those that have the newest.
	dated, atNewest int
}

func (l *loader) newFileDates() *fileDates {
	d := &fileDates{classes: map[string]bool{}}
	if l.options.Stored != nil {
		d.tomorrow = time.Now().Add(24 * time.Hour)
	}
	l.dated = append(l.dated, d)
	return d
}

// notePeriod takes the registry and the last day from the header of a delegated file.
func (d *fileDates) notePeriod(registry, end string) {
	day, _ := time.Parse("20060102", end) // any other text leaves the file undated
	d.classes[delegatedClass], d.source = true, strings.ToUpper(registry)
	d.count(day)
}

func (d *fileDates) note(p *parsed) {
	if p.deleted {
		return
	}
	if slices.Contains(routingClasses, p.class) || slices.Contains(importedClasses, p.class) {
		d.classes[p.class] = true
	}
	if p.source != (source{}) && (d.source == "" || p.source.Value() != "" && p.source.Value() < d.source) {
		d.source = p.source.Value()
	}
	d.count(p.date)
}

func (d *fileDates) count(date time.Time) {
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

func ageOf(files ...*fileDates) (a Age) {
	a.Newest = slices.MaxFunc(files, func(a, b *fileDates) int { return a.newest.Compare(b.newest) }).newest
	a.Reached = a.Newest
	for _, d := range files {
		if a.Older += d.dated; d.newest.Equal(a.Newest) {
			a.Older -= d.atNewest
		}
	}
	return a
}

func agesOf(files []*fileDates) Ages {
	byClass := map[string][]*fileDates{}
	for _, d := range files {
		for class := range d.classes {
			if d.dated > 0 {
				byClass[class] = append(byClass[class], d)
			}
		}
	}
	all, bySource := Ages{}, map[string][]Age{}
	for class, files := range byClass {
		if class != delegatedClass {
			if all[class] = ageOf(files...); len(files) == 1 {
				continue
			}
		}
		for _, d := range files {
			name := fmt.Sprintf("%s/%.40s", class, url.PathEscape(d.source))
			bySource[name] = append(bySource[name], ageOf(d))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(bySource)) {
		ages, with := bySource[name], maps.Clone(all)
		// Of two files that are as new, the one with more older objects comes first. So that place's count only falls when either gets newer.
		slices.SortFunc(ages, func(a, b Age) int { return cmp.Or(a.Newest.Compare(b.Newest), b.Older-a.Older) })
		for i, a := range ages {
			with[fmt.Sprintf("%s/%dof%d", name, i+1, len(ages))] = a
		}
		if len(with.String()) <= entry.MaxFieldValue-roomForClasses {
			all = with
		}
	}
	return all
}

// roomForClasses is for the lines of the classes that earlier dumps had.
const roomForClasses = 1 << 10
