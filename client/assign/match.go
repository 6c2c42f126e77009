package assign

import (
	"cmp"
	"maps"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// A matching sorts the pieces of the holder's assignments by the rows that list them.
// A row lists a record by its name, or lists one piece of a record that was split.
type matching struct {
	// pieces are the listed ones, by the range of their row.
	pieces map[number.Range][]state.Record
	// left are the pieces that stay although no row has their record's name, and lines the rows that list some.
	left  []state.Record
	lines map[entry.Name]int

	pruned, unlisted []state.Record
}

func match(existing []state.Record, rows []Row, prune bool) matching {
	lines := map[number.Range]int{}
	for _, row := range rows {
		lines[row.Range] = row.Line
	}
	m := matching{pieces: map[number.Range][]state.Record{}, lines: map[entry.Name]int{}}
	var unlisted []state.Record
	for _, piece := range existing {
		_, byName := lines[piece.Name.Range]
		line, byRange := lines[piece.Range]
		switch {
		case byName:
			m.pieces[piece.Name.Range] = append(m.pieces[piece.Name.Range], piece)
		case byRange:
			m.pieces[piece.Range] = append(m.pieces[piece.Range], piece)
			m.left, m.lines[piece.Name] = append(m.left, piece), line
		default:
			unlisted = append(unlisted, piece)
		}
	}
	unlisted = m.takeListedRuns(unlisted, lines)
	if prune {
		m.pruned = unlisted
	} else {
		m.left, m.unlisted = append(m.left, unlisted...), unlisted
	}
	return m
}

// takeListedRuns takes out of pieces each run that has the range of a row with no other piece.
func (m *matching) takeListedRuns(pieces []state.Record, lines map[number.Range]int) []state.Record {
	listed := map[entry.Name][]number.Range{}
	for _, run := range runsOf(pieces) {
		if _, isRow := lines[run.Range]; isRow && len(m.pieces[run.Range]) == 0 {
			listed[run.Name] = append(listed[run.Name], run.Range)
		}
	}
	return slices.DeleteFunc(pieces, func(piece state.Record) bool {
		for _, run := range listed[piece.Name] {
			if run.Contains(piece.Range) {
				m.pieces[run] = append(m.pieces[run], piece)
				m.left, m.lines[piece.Name] = append(m.left, piece), lines[run]
				return true
			}
		}
		return false
	})
}

func (r Row) name() entry.Name { return assignment(r.Range) }

func assignment(r number.Range) entry.Name { return entry.Name{Kind: entry.KindAssignment, Range: r} }

// named returns the ranges of the pieces of the record with the row's name. The row may list other records' pieces too.
func (m matching) named(row Row) (ranges []number.Range) {
	for _, piece := range m.pieces[row.Range] {
		if piece.Name == row.name() {
			ranges = append(ranges, piece.Range)
		}
	}
	return ranges
}

// lostParts returns the gaps in the record with the row's name, if that exists. Another record's piece fills none.
func (m matching) lostParts(row Row) []number.Range {
	if named := m.named(row); len(named) > 0 {
		return row.Range.Without(number.Union(named...))
	}
	return nil
}

// leftovers returns the extents that will be left of the records that stay although no
// row has their name. An extent may run on into the numbers of another holder.
func (m matching) leftovers() (extents []placed) {
	pruned := map[entry.Name][]number.Range{}
	for _, run := range runsOf(m.pruned) {
		pruned[run.Name] = append(pruned[run.Name], run.Range)
	}
	type extentOf struct {
		name entry.Name
		at   number.Range
	}
	seen := map[extentOf]bool{}
	for _, piece := range m.left {
		if was := (extentOf{piece.Name, piece.Extent()}); !seen[was] {
			seen[was] = true
			for _, extent := range was.at.Without(pruned[piece.Name]) {
				extents = append(extents, placed{m.lines[piece.Name], extent, true})
			}
		}
	}
	return extents
}

// stayingRuns returns the runs that pruning leaves.
func (m matching) stayingRuns() []state.Record {
	return runsOf(slices.Concat(slices.Collect(maps.Values(m.pieces))...))
}

// after returns the ranges that must nest once the registry matches the rows.
func (m matching) after(rows []Row) []placed {
	ranges := m.leftovers()
	for _, row := range rows {
		if len(m.pieces[row.Range]) == 0 || len(m.named(row)) > 0 {
			ranges = append(ranges, placed{Line: row.Line, Range: row.Range})
		}
	}
	return ranges
}

// edits returns what the rows change: the fields of each new record, and those that differ in each piece.
func (m matching) edits(rows []Row, options Options) (edits []Row) {
	for _, row := range rows {
		want := options.selectFields(row)
		if len(m.pieces[row.Range]) == 0 || len(m.lostParts(row)) > 0 {
			edits = append(edits, Row{Line: row.Line, Fields: differences(nil, want)})
		}
		for _, piece := range m.pieces[row.Range] {
			edits = append(edits, Row{Line: row.Line, Fields: differences(piece.Fields, want)})
		}
	}
	return edits
}

// runsOf joins the pieces of each record that abut, and leaves out their fields.
// It is these runs that the leader requires to nest.
func runsOf(pieces []state.Record) (runs []state.Record) {
	byRecord := func(a, b state.Record) int { return cmp.Or(a.Name.Compare(b.Name), a.Range.Compare(b.Range)) }
	for _, piece := range slices.SortedFunc(slices.Values(pieces), byRecord) {
		if last := len(runs) - 1; last >= 0 && runs[last].Name == piece.Name && runs[last].Range.Abuts(piece.Range) {
			runs[last].Range.Last = piece.Range.Last
			continue
		}
		piece.Fields = nil
		runs = append(runs, piece)
	}
	return runs
}
