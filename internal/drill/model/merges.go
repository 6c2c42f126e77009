package model

import (
	"maps"
	"slices"
)

// MergeFlag is the first field of a merge.
const MergeFlag = "-merge"

func (s *State) isMerge(c *Change) bool {
	return s.Version >= 5 && c.Op == CreateRecord && c.names(MergeFlag) && c.Fields[MergeFlag] == "" && slices.Min(slices.Collect(maps.Keys(c.Fields))) == MergeFlag
}

// mergesInto reports whether c is a merge that acts on the cell as an edit.
func (s *State) mergesInto(c *Change, cell Cell) bool {
	for name, f := range cell.Fields {
		if f.Value != "" && !c.names(name) {
			return s.isMerge(c)
		}
	}
	return false
}

// editsHolding reports whether c is an edit that needs no live cell, and may leave none.
func (s *State) editsHolding(c *Change) bool {
	return s.Version >= 5 && c.Op == EditRecord && !c.Name.Assignment
}

// written returns what the record change a makes of a cell.
func (s *State) written(a Act, old Cell) Cell {
	if a.Op == DeleteRecord {
		return s.tombstone(a, a.rank.judged)
	}
	cell := Cell{Object: newObject(a.rank.judged, a.Fields), Live: true, Write: s.write(a)}
	if old.Live && a.Op == EditRecord || s.mergesInto(a.Change, old) {
		cell.Object, cell.Imported = old.with(a.rank.judged, a.Fields), old.Imported
	} else if s.isMerge(a.Change) && !a.Name.Assignment {
		cell.Object = cell.with(a.rank.judged, map[string]string{MergeFlag: ""})
	}
	hasValue := func(f Field) bool { return f.Value != "" }
	if s.editsHolding(a.Change) && Count(slices.Collect(maps.Values(cell.Fields)), hasValue) == 0 {
		cell = s.tombstone(a, cell.highest())
	}
	s.meetMerges(a, old, cell)
	return cell
}

func (s *State) tombstone(a Act, floor Stamp) Cell {
	cell := Cell{Object: Object{Floor: floor}}
	if s.Version >= 4 {
		cell.Write = s.write(a)
		cell.Write.Order = false // a tombstone has the flags 0
	}
	return cell
}

// meetMerges counts the cases under Merges.
func (s *State) meetMerges(a Act, old, cell Cell) {
	merge, edit := s.isMerge(a.Change), s.editsHolding(a.Change)
	into, flagged := s.mergesInto(a.Change, old), a.names(MergeFlag)
	overtaken := !a.rank.judged.exceeds(old.highest())
	s.count(map[string]bool{
		"a merge into a live cell":                into,
		"a merge that replaces a cell":            merge && old.Live && !into,
		"a merge into an imported cell":           into && old.Imported,
		"a merge into a newer cell":               into && overtaken,
		"a merge that creates a cell":             merge && !old.Live,
		"a merge by order":                        into && a.rank.prevails,
		"a merge's flag before version 5":         flagged && a.Op == CreateRecord && old.Live && s.Version < 5,
		"a merge's flag that is not one":          flagged && a.Op == CreateRecord && old.Live && s.Version >= 5 && !merge,
		"an edit that creates a cell":             edit && !old.Live && cell.Live,
		"an edit that empties a cell":             edit && old.Live && !cell.Live,
		"an edit that empties a newer cell":       edit && overtaken && !cell.Live,
		"an edit that empties what was not there": edit && !old.Live && !cell.Live,
	})
}
