package rpsl

import (
	"slices"
	"strings"

	"meridian.example/cadastre/number"
)

// One record can stand for several rows. Unless those are the rows that it was imported with, the
// further lines of its FieldTail give the first number of each. Earlier releases read only the first line.

// TailWithRows returns a value of FieldTail that lists the rows.
func TailWithRows(tail string, rows []number.Range) string {
	lines := []string{tail}
	for _, row := range rows {
		lines = append(lines, row.Family.Format(row.First))
	}
	return strings.Join(lines, "\n")
}

// CutIntoRows cuts r where a value of FieldTail says that rows start. It returns nil if that lists none.
func CutIntoRows(r number.Range, tail string) (rows []number.Range) {
	_, starts, listed := strings.Cut(tail, "\n")
	if !listed {
		return nil
	}
	for line := range strings.SplitSeq(starts, "\n") {
		if start, err := number.Parse(line); err == nil && r.Contains(start) && start.First != r.First {
			below, _ := r.Below(start)
			rows, r.First = append(rows, below), start.First
		}
	}
	return append(rows, r)
}

// CutTail returns the id in a value of FieldTail, and the columns after it.
func CutTail(tail string) (id, extensions string) {
	columns, _, _ := strings.Cut(tail, "\n")
	id, extensions, _ = strings.Cut(strings.TrimPrefix(columns, "|"), "|")
	return id, extensions
}

// SaysOnlyAvailable reports whether a record is that of an available row with no country, date or id, however its file spells those.
func SaysOnlyAvailable(record map[string]string) bool {
	for name, value := range record {
		if !slices.Contains(blankColumns[name], value) && name != FieldRegistry {
			return false
		}
	}
	return record[FieldStatus] != ""
}

var blankColumns = map[string][]string{FieldStatus: {"available"}, FieldCountry: {"ZZ"}, FieldDate: {NoDate}, FieldTail: {NoTail}}
