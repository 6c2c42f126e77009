package exporter

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// writeDelegated writes a delegated-extended file, and returns its count of rows.
func writeDelegated(w io.Writer, v View) (int, error) {
	t := newTable(v)
	var lines []string
	counts := map[number.Family]int{}
	start := ""
	end := v.Time.UTC().Format("20060102")
	for _, r := range t.joinParts(t.datedRows()) {
		registry := cmp.Or(r.registry, t.registry)
		day := t.date(r)
		if day > "1" && (start == "" || day < start) {
			start = day
		}
		for _, block := range t.lines(r) {
			first, value := startAndValue(block)
			lines = append(lines, strings.Join([]string{registry, t.country(r), r.Family.String(), first, value, day, status(r)}, "|")+t.tail(r))
			counts[r.Family]++
		}
	}
	out := bufio.NewWriter(w)
	fmt.Fprintf(out, "2|%s|%d|%d|%s|%s|+0000\n", t.registry, serial(v.Checkpoint), len(lines), cmp.Or(start, rpsl.NoDate), end)
	for _, f := range number.Families {
		fmt.Fprintf(out, "%s|*|%s|*|%d|summary\n", t.registry, f, counts[f])
	}
	fmt.Fprintf(out, "# checkpoint %s\n", v.Checkpoint)
	for _, line := range lines {
		fmt.Fprintln(out, line)
	}
	return len(lines), out.Flush()
}

// joinParts makes one row of the parts of an allocation that have the same columns. A
// holder needs no approval to describe a part apart, which must not count as another allocation.
func (t *table) joinParts(rows []row) (joined []row) {
	columns := func(r row) [5]string { return [...]string{r.registry, t.country(r), t.date(r), status(r), t.tail(r)} }
	for _, r := range rows {
		if n := len(joined) - 1; n >= 0 && r.holder != entry.Pool && !r.mirrored && joined[n].holder == r.holder && joined[n].Abuts(r.Range) &&
			t.wereGivenTogether(joined[n], r) && columns(joined[n]) == columns(r) {
			joined[n].Last = r.Last
		} else {
			joined = append(joined, r)
		}
	}
	return joined
}

// serial rises from each checkpoint to the next, even where a recovery gave up entries.
func serial(n checkpoint.Number) uint64 {
	const perEpoch = 100_000_000_000 // more entries than a log can hold
	return (max(n.Epoch, 1)-1)*perEpoch + n.Size
}

// fromRow reports whether an own record was imported from a delegated file.
func fromRow(fields rules.Table) bool { return fields.Get(rpsl.FieldStatus) != "" }

// country is empty only for a row that was imported without one. One that was imported goes out as it came.
func (t *table) country(r row) string {
	code := r.fields.Get(rpsl.FieldCountry)
	switch {
	case code == "" && fromRow(r.fields) && r.registryValue(rpsl.FieldStatus) != "":
		return ""
	case code != "" && (fields.Valid(rpsl.FieldCountry, code) || code == r.importedValue(rpsl.FieldCountry)):
		return code
	case code != "":
		return unknownCountry
	}
	return cmp.Or(countryIn(r.fields), t.receiversCountry(r), unknownCountry)
}

// lines returns the ranges that r is written as. One record may describe several rows.
func (t *table) lines(r row) (lines []number.Range) {
	for _, part := range t.rowsWithin(r) {
		lines = append(lines, blocks(part)...)
	}
	return lines
}

func (t *table) rowsWithin(r row) (parts []number.Range) {
	if listed := rpsl.CutIntoRows(r.Range, r.registryValue(rpsl.FieldTail)); listed != nil {
		return listed
	}
	imported := spans.Overlapping(t.founding.rows, r.Range)
	if len(imported) < 2 || !r.imported {
		return []number.Range{r.Range}
	}
	for _, part := range imported {
		within, _ := part.Intersect(r.Range)
		parts = append(parts, within)
	}
	return parts
}

// date is empty only for free numbers, and for a row that was imported without one.
func (t *table) date(r row) string {
	day := r.fields.Get(rpsl.FieldDate)
	switch {
	case rpsl.IsRowDate(day):
		return day
	case r.holder == entry.Pool || day == "" && r.importedValue(rpsl.FieldStatus) != "":
		return ""
	}
	return cmp.Or(t.dayMoved(r), rpsl.NoDate)
}

// blocks cuts IPv6 ranges into prefixes, the only form in which both formats have them.
func blocks(r number.Range) []number.Range {
	if r.Family == number.IPv6 {
		return r.Prefixes()
	}
	return []number.Range{r}
}

func startAndValue(r number.Range) (start, value string) {
	start = strings.TrimPrefix(r.Family.Format(r.First), "AS")
	if r.Family == number.IPv6 {
		return start, strconv.Itoa(r.CommonBits())
	}
	return start, strconv.FormatUint(r.Span().Lo+1, 10)
}

// status lets a record choose only between the two statuses that fit its holder.
func status(r row) string {
	usual, other := "allocated", "assigned"
	if r.holder == entry.Pool {
		usual, other = "available", "reserved"
	}
	if strings.EqualFold(cmp.Or(r.fields.Get(rpsl.FieldStatus), rpsl.Word(r.fields.Get("status"))), other) {
		return other
	}
	return usual
}

// tail is the columns after the status.
func (t *table) tail(r row) string {
	tail, _, _ := strings.Cut(r.registryValue(rpsl.FieldTail), "\n")
	switch {
	case r.holder != entry.Pool:
		if _, extensions, ok := strings.Cut(strings.TrimPrefix(tail, "|"), "|"); ok {
			return "|" + t.ids[r.holder] + "|" + extensions
		}
		return "|" + t.ids[r.holder]
	case tail == rpsl.NoTail:
		return ""
	}
	return "|" + strings.TrimPrefix(tail, "|")
}
