package exporter

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/rpsl"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

var (
	countryCode = regexp.MustCompile(`^([A-Za-z]{2})?$`)
	date        = regexp.MustCompile(`^([0-9]{8})?$`)
)

// writeDelegated writes a delegated-extended file, and returns its count of rows.
func writeDelegated(w io.Writer, v View) (int, error) {
	t := newTable(v)
	var lines []string
	counts, start, end := map[number.Family]int{}, "", v.Time.UTC().Format("20060102")
	for _, r := range t.rows {
		registry, day := column(r.fields, rpsl.FieldRegistry, plainWord, t.registry), column(r.fields, rpsl.FieldDate, date, "")
		country := column(r.fields, rpsl.FieldCountry, countryCode, "ZZ")
		if !fromRow(r.fields) {
			country = cmp.Or(column(r.fields, "country", countryCode, ""), "ZZ")
		}
		if day > "1" && (start == "" || day < start) {
			start = day
		}
		for _, block := range blocks(r.Range) {
			first, value := startAndValue(block)
			lines = append(lines, strings.Join([]string{registry, country, r.Family.String(), first, value, day, status(r)}, "|")+t.tail(r))
			counts[r.Family]++
		}
	}
	out := bufio.NewWriter(w)
	fmt.Fprintf(out, "2|%s|%d|%d|%s|%s|+0000\n", t.registry, v.Checkpoint.Size, len(lines), cmp.Or(start, "00000000"), end)
	for _, f := range number.Families {
		fmt.Fprintf(out, "%s|*|%s|*|%d|summary\n", t.registry, f, counts[f])
	}
	fmt.Fprintf(out, "# checkpoint %s\n", v.Checkpoint)
	for _, line := range lines {
		fmt.Fprintln(out, line)
	}
	return len(lines), out.Flush()
}

// fromRow reports whether an own record was imported from a delegated file.
func fromRow(fields rules.Table) bool { return fields.Get(rpsl.FieldStatus) != "" }

func column(fields rules.Table, name string, fit *regexp.Regexp, otherwise string) string {
	if value := fields.Get(name); fit.MatchString(value) {
		return value
	}
	return otherwise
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
	if strings.EqualFold(cmp.Or(r.fields.Get(rpsl.FieldStatus), r.fields.Get("status")), other) {
		return other
	}
	return usual
}

// tail is the columns after the status.
func (t *table) tail(r row) string {
	tail, _, _ := strings.Cut(r.fields.Get(rpsl.FieldTail), "\n")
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
