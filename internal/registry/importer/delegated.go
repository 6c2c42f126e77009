package importer

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// The columns of a row.
const (
	colRegistry = iota
	colCountry
	colType
	colStart
	colValue
	colDate
	colStatus
	colID
)

func columns(line []byte) []string {
	cols := strings.Split(string(line), "|")
	for i, c := range cols {
		cols[i] = strings.TrimSpace(c)
	}
	return cols
}

// A claim is a count of rows that the header or a summary line promises.
type claim struct {
	at    Place
	typ   string // empty for all rows
	count int
}

func (l *loader) readDelegated(in *lines) error {
	in.next()
	if err := l.decodeLine(in); err != nil {
		return err
	}
	header := columns(in.text)
	if major, _, _ := strings.Cut(header[0], "."); major != "2" || len(header) < 4 {
		return fmt.Errorf("%s: %.60q is not the header of a delegated file of version 2", in.at, in.text)
	}
	total, err := strconv.Atoi(header[3])
	if err != nil {
		return fmt.Errorf("%s: the header's count of rows, %.20q, is not a number", in.at, header[3])
	}
	if len(header) > 5 && header[5] != rpsl.NoDate && rpsl.IsRowDate(header[5]) {
		l.report.PeriodEnd = max(l.report.PeriodEnd, header[5])
		l.newFileDates().notePeriod(header[1], header[5])
	}
	claims := []claim{{in.at, "", total}}
	counts := map[string]int{}
	for in.next() {
		if len(in.text) == 0 || in.comment() {
			continue
		}
		if err := l.decodeLine(in); err != nil {
			return err
		}
		cols := columns(in.text)
		if len(cols) >= 6 && strings.EqualFold(cols[5], "summary") {
			if n, err := strconv.Atoi(cols[colValue]); err == nil {
				claims = append(claims, claim{in.at, strings.ToLower(cols[colType]), n})
				continue
			}
		}
		counts[""]++
		if len(cols) > colType && cols[colType] != "" {
			counts[strings.ToLower(cols[colType])]++
		}
		if err := l.addRow(cols, header[1], in); errors.Is(err, errNotExtended) {
			return fmt.Errorf("%s: %w", in.at, err)
		} else if err != nil {
			l.report.add(in.at, Conflict, "%v", err)
		}
	}
	if err := in.err(); err != nil {
		return err
	}
	for _, c := range claims {
		what := strings.TrimSpace(c.typ + " rows")
		if have := counts[c.typ]; have < c.count {
			return fmt.Errorf("%s: the file promises %d %s but has %d, so it is truncated; download it again", c.at, c.count, what, have)
		} else if have > c.count {
			l.report.add(c.at, Note, "the file promises %d %s but has %d", c.count, what, have)
		}
	}
	l.report.Files = append(l.report.Files, File{in.at.File, "delegated", counts[""]})
	return nil
}

var (
	errNotExtended = errors.New("the row has no column for its holder's id, so the file does not say who holds what; use a delegated-extended file that has ids, " +
		"or end each allocated and assigned row with |ID, the same for all of one holder's rows")
	errCut = errors.New("the file ends in the middle of this row, so it is truncated; download it again, or end the line if it is whole")
)

func (l *loader) addRow(cols []string, issuer string, in *lines) error {
	if len(cols) <= colStatus {
		if in.unended {
			return errCut
		}
		return fmt.Errorf("%.60q has %d columns, and a row is registry|cc|type|start|value|date|status|id", in.text, len(cols))
	}
	r, err := rowRange(strings.ToLower(cols[colType]), cols[colStart], cols[colValue])
	if err != nil {
		return err
	}
	if err := checkColumns(cols); err != nil {
		return err
	}
	h := holding{Range: r, at: in.at, issuer: issuer}
	status := strings.ToLower(cols[colStatus])
	tail := ""
	switch status {
	case "allocated", "assigned":
		if h.holder, err = l.rowHolder(cols, in); err != nil {
			return err
		}
		if len(cols) > colID+1 {
			tail = "|" + strings.Join(cols[colID:], "|")
		}
	case "available", "reserved":
		if len(cols) == colID {
			tail = rpsl.NoTail
		} else if rest := strings.Join(cols[colID:], "|"); rest != "" {
			tail = "|" + rest
		}
	default:
		return fmt.Errorf("the status %.30q is not allocated, assigned, available or reserved", cols[colStatus])
	}
	for _, f := range [][2]string{ // in order of name
		{rpsl.FieldCountry, cols[colCountry]}, {rpsl.FieldDate, cols[colDate]}, {rpsl.FieldRegistry, cols[colRegistry]}, {rpsl.FieldStatus, status}, {rpsl.FieldTail, tail},
	} {
		if f[1] != "" && (f[0] != rpsl.FieldTail || !l.omitsValue(f[0], in.at)) {
			h.row = h.row.With(f[0], f[1])
		}
	}
	l.rows = append(l.rows, h)
	return h.row.Check()
}

// checkColumns refuses what an export could not write back.
func checkColumns(cols []string) error {
	var problems []string
	if registry := cols[colRegistry]; !rpsl.IsRegistryName(registry) {
		problems = append(problems, fmt.Sprintf("the registry %.30q is not a word of letters, digits, dots and dashes", registry))
	}
	if country := cols[colCountry]; country != "" && !strings.EqualFold(rpsl.Country(country), country) {
		problems = append(problems, fmt.Sprintf("the country %.30q is not a two-letter code such as KE", country))
	}
	if date := cols[colDate]; date != "" && !rpsl.IsRowDate(date) {
		problems = append(problems, fmt.Sprintf("the date %.30q is not a day written as YYYYMMDD", date))
	}
	if len(problems) > 0 {
		return errors.New(strings.Join(problems, ", and "))
	}
	return nil
}

func (l *loader) rowHolder(cols []string, in *lines) (*holder, error) {
	if len(cols) == colID || cols[colID] == "" {
		switch {
		case in.unended:
			return nil, errCut
		case len(cols) == colID:
			return nil, errNotExtended
		}
		return nil, fmt.Errorf("the row is %s but names no holder", cols[colStatus])
	}
	id := cols[colID]
	if in.unended && len(cols) == colID+1 && l.looksCut(id) {
		return nil, errCut
	}
	if err := CheckID(id); err != nil {
		return nil, err
	}
	h := l.holder(id, in.at)
	registry := strings.ToLower(cols[colRegistry])
	if h.registry != "" && h.registry != registry {
		return nil, fmt.Errorf("%s uses the id %s, and so does %s at %s; ids mean nothing between registries, so give one of them another",
			registry, id, h.registry, h.at)
	}
	if h.id != id {
		return nil, fmt.Errorf("the id %s differs only in case from %s at %s; spell them alike if they are one holder", id, h.id, h.at)
	}
	h.registry = registry
	return h, nil
}

// looksCut reports whether the id at the very end of a file may have lost its
// end, which no count of rows would show.
func (l *loader) looksCut(id string) bool {
	sameLength, longer := false, false
	for _, h := range l.holders {
		if len(h.id) > len(id) && strings.HasPrefix(h.id, id) {
			return true
		}
		sameLength = sameLength || len(h.id) == len(id)
		longer = longer || len(h.id) > len(id)
	}
	return longer && !sameLength
}

// CheckID reports why id cannot name a holder in both formats.
func CheckID(id string) error {
	// Commas, quotes and the like are what a spreadsheet leaves, and would make one holder two.
	stray := func(r rune) bool {
		return strings.ContainsRune(`|#,;"`, r) || unicode.IsSpace(r) || !unicode.IsGraphic(r)
	}
	if len(id) > 63 || id == "" || strings.ContainsFunc(id, stray) {
		return fmt.Errorf(`the id %.40q must be 1 to 63 bytes, without blanks or any of | # , ; "`, id)
	}
	if rules.FoldHandle(id) == rules.PoolHandle {
		return fmt.Errorf("the id %s is the handle of the registry's free pool; give the holder another", id)
	}
	return entry.Fields{}.With(entry.FieldHandle, id).Check()
}

// rowRange reads a row's start and value, which is a prefix length for IPv6
// and otherwise a count.
func rowRange(typ, start, value string) (number.Range, error) {
	if typ != "asn" && typ != "ipv4" && typ != "ipv6" {
		return number.Range{}, fmt.Errorf("the type %.20q is not asn, ipv4 or ipv6", typ)
	}
	if typ == "asn" && strings.Contains(start, ".") {
		start = "AS" + start
	}
	r, err := number.Parse(start)
	if err != nil {
		return r, err
	}
	if r.Family.String() != typ || r.First != r.Last {
		return r, fmt.Errorf("%.60q is not one number of type %s", start, typ)
	}
	if r.Family == number.IPv6 {
		return number.Parse(start + "/" + value)
	}
	count, err := strconv.ParseUint(value, 10, 33)
	r.Last = r.First.Add(number.From64(count - 1))
	if err != nil || count == 0 || !r.Valid() {
		return r, fmt.Errorf("%.30q is not a possible count of numbers from %s", value, start)
	}
	return r, nil
}
