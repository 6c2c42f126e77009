package exporter

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// An imported org says what was so at the import. Since then its numbers may have been
// sold, and the holder that it names may have changed its handle or lost it to another.
// This file decides what an object's org is today.

// named returns the holder that a line of org stands for in this export.
func (t *table) named(line string) (entry.HolderID, bool) {
	for _, name := range []string{line, rpsl.Uncomment(line)} {
		if holder, ok := t.labelled[rules.FoldHandle(name)]; ok {
			return holder, true
		}
	}
	return entry.HolderID{}, false
}

// A founding is what the import said, and the state no longer shows.
type founding struct {
	// names are the holders' ids and organisations, folded.
	names map[string]entry.HolderID
	// rows are the ranges of the holdings, in order.
	rows []span
	// fields are the names of those that holders and holdings had.
	fields map[string]bool
}

type span struct {
	number.Range
	holder            entry.HolderID
	registry, country string
}

// ImportedRows returns the holdings of the founding import, in order.
func (v View) ImportedRows() (rows []number.Range) {
	for _, row := range v.founding.rows {
		rows = append(rows, row.Range)
	}
	return rows
}

// ImportedFields returns the names of the fields that holders and holdings had in the founding import.
func (v View) ImportedFields() []string { return slices.Sorted(maps.Keys(v.founding.fields)) }

// readFounding reads the manifest's holders, holdings and their own records, which come before its assignments.
// It leaves out what the replay went without.
func (l *Log) readFounding(replayed *replay.Result) (founding, error) {
	f := founding{names: map[string]entry.HolderID{}, fields: map[string]bool{}}
	reader, verdicts := l.proven.Tree.NewReader(), replayed.Ledger.Finder()
	for index := range l.keptEntries(replayed.Size) {
		if verdicts.Find(index) != nil {
			continue
		}
		b := reader.Entry(index)
		if b == nil {
			return f, fmt.Errorf("no copy gives entry %d, which may name imported holders; add another with --source", index)
		}
		if entry.TypeOf(b) == entry.TypeSeal {
			break
		}
		if entry.TypeOf(b) != entry.TypeImport {
			continue
		}
		_, items, err := entry.ParseImport(b)
		if err != nil {
			return f, fmt.Errorf("entry %d: %w", index, err)
		}
		for _, item := range slices.DeleteFunc(items, importer.IsOldDatabase) {
			for name := range item.Fields.All() {
				f.fields[name] = true
			}
			if item.What == entry.ImportRecord {
				if item.Name.Kind != entry.KindHolding {
					return f, nil
				}
				f.noteColumns(item)
				continue
			}
			if item.What == entry.ImportHolding {
				f.rows = append(f.rows, span{Range: item.Name.Range, holder: item.Holder})
			}
			for name, value := range item.Fields.All() {
				if name == entry.FieldHandle || name == rpsl.FieldOrganisation {
					f.names[rules.FoldHandle(value)] = item.Holder
				}
			}
		}
	}
	return f, nil
}

// noteColumns gives the rows that an imported record describes its registry and its country.
func (f founding) noteColumns(record entry.Imported) {
	rows := spans.Overlapping(f.rows, record.Name.Range)
	for name, value := range record.Fields.All() {
		for i := range rows {
			switch name {
			case rpsl.FieldRegistry:
				rows[i].registry = value
			case rpsl.FieldCountry:
				rows[i].country = value
			}
		}
	}
}

// today returns an imported line of org in today's names. It fails if the line
// stood for no holder, and one has taken that name.
func (t *table) today(line string) (string, bool) {
	named, isName := t.named(line)
	meant, wasName := t.founding.names[rules.FoldHandle(rpsl.Uncomment(line))]
	if wasName && (!isName || named != meant) {
		return t.orgs[meant], true
	}
	return line, wasName || !isName
}

// org is the holder's name, except that an imported object keeps its own
// organisation, unless that name stands for another holder: the delegated file says who holds those numbers.
func (t *table) org(r row) string {
	if !r.asImported || !fromRow(r.fields) {
		return t.orgs[r.holder]
	}
	lines := strings.Split(r.fields.Get("org"), "\n")
	for i := range lines {
		line, ok := t.today(lines[i])
		if holder, taken := t.named(line); !ok || taken && holder != r.holder {
			return t.orgs[r.holder]
		}
		lines[i] = line
	}
	return strings.Join(lines, "\n")
}

// misnamesFree reports whether a line of org is a holder's name, although the pool holds numbers of r.
func (t *table) misnamesFree(r number.Range, org string) bool {
	for line := range strings.SplitSeq(org, "\n") {
		if holder, taken := t.named(line); taken && holder != entry.Pool {
			return slices.ContainsFunc(spans.Overlapping(t.rows, r), func(r row) bool { return r.holder == entry.Pool })
		}
	}
	return false
}

// assignedOrg returns what an assignment's object says in place of its imported org. A line that
// is no longer true becomes a remark. An aut-num stands for its row, so it then names the holder.
func (t *table) assignedOrg(r number.Range, imported, status string, asItCame bool) (attrs []attribute) {
	if imported == "" && !rpsl.AutNums(r) {
		return nil
	}
	over := spans.Overlapping(t.rows, r)
	// Only an order can leave one assignment with two holders.
	sole := len(over) > 0 && !slices.ContainsFunc(over, func(other row) bool { return other.holder != over[0].holder })
	moved := len(spans.Overlapping(t.moved, r)) > 0 && (!sole || !over[0].mirrored)
	namesHolder := rpsl.NamesHolder(r, rpsl.Word(status))
	kept := false
	for line := range strings.Lines(string(withoutLineBreaks([]byte(imported)))) {
		line = strings.TrimSuffix(line, "\n")
		current, ok := t.today(line)
		holder, taken := t.named(current)
		own := taken && sole && holder == over[0].holder
		switch {
		case t.misnamesFree(r, current):
		case ok && (own || !moved && (!namesHolder || !taken || !t.holds[holder])):
			attrs, kept = append(attrs, attr("org", current)), true
		default:
			attrs = append(attrs, attr("remarks", rpsl.Remark("org", line)))
		}
	}
	cameWithout := asItCame && !moved && imported == ""
	if rpsl.AutNums(r) && !kept && !cameWithout && sole && over[0].holder != entry.Pool {
		attrs = append(attrs, attr("org", t.orgs[over[0].holder]))
	}
	return attrs
}
