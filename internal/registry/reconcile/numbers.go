package reconcile

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// A mover gives numbers to the holders that the dump names.
type mover struct {
	*trial
	holders         *holders
	disputed, moved []number.Range
}

// moveNumbers returns, in order, the numbers whose records must stay as they are: those
// that an independent holder has, in the registry or in the dump, and the rest of their rows. It also returns those that change hands.
func moveNumbers(t *trial, h *holders, rows []holding, past Past) (disputed, moved []holding) {
	m := &mover{trial: t, holders: h}
	undated := map[number.Range]string{} // the holdings that only their transfer dates
	imported := unionOf(past.ImportedRows())
	// New numbers pass through the pool, where a killed run may have left them.
	mayBePassing := func(held rules.Holding) bool {
		return held.Holder == entry.Pool && len(spans.Overlapping(rows, held.Range)) > 0 && len(spans.Overlapping(imported, held.Range)) == 0
	}
	for _, family := range number.Families {
		for _, held := range t.Holdings(family.All(), nil) {
			if day := past.DayMoved(held); day != "" && !h.abroad[held.Holder] && !mayBePassing(held) && !t.hasRow(held.Range) {
				undated[held.Range] = day
			}
			m.release(holding{Range: held.Range, holder: held.Holder}, spans.Overlapping(rows, held.Range))
		}
	}
	for _, row := range rows {
		if to, exists := h.matched[row.holder]; exists {
			m.gather(row.Range, to)
		} else {
			m.disputed = append(m.disputed, row.Range)
		}
	}
	moved = unionOf(m.moved)
	for numbers, day := range undated {
		if len(spans.Overlapping(moved, numbers)) > 0 {
			t.plan.age.noteUndoneRow(day)
		}
	}
	return unionOf(m.disputed), moved
}

// hasRow reports whether a record from a delegated file is live at the first of some numbers.
func (t *trial) hasRow(numbers number.Range) bool {
	first := number.Single(numbers.Family, numbers.First)
	for name, rec := range t.Records(first) {
		for p := range rec.Pieces(name) {
			if name.Kind == entry.KindHolding && p.Cell.Live() && p.Range.Overlaps(first) && p.Cell.Open().Fields.Get(rpsl.FieldStatus) != "" {
				return true
			}
		}
	}
	return false
}

func unionOf(ranges []number.Range) (union []holding) {
	for _, r := range number.Union(ranges...) {
		union = append(union, holding{Range: r})
	}
	return union
}

// release sends the parts of a holding that no row has out of the registry, and counts what its holder loses.
func (m *mover) release(held holding, rows []holding) {
	independent := m.holders.independent[held.holder]
	if independent {
		m.disputed = append(m.disputed, held.Range)
	}
	if m.holders.abroad[held.holder] {
		return
	}
	gone := held.Without(rangesOf(rows))
	switch {
	case held.holder == entry.Pool:
		m.plan.Losses.Free.count(len(gone) > 0)
	case !independent:
		m.plan.Losses.Holdings.count(len(gone) > 0 || slices.ContainsFunc(rows, func(row holding) bool { return m.holders.matched[row.holder] != held.holder }))
	}
	for _, r := range gone {
		if independent {
			m.alarm("%s is held by %s, which signs for itself, and the dump lacks it", r, m.holders.name(held.holder))
		} else if to, ok := m.holders.elsewhere(); ok {
			m.transfer(r, held.holder, to, r)
		} else {
			m.disputed = append(m.disputed, r)
		}
	}
}

// gather gives all of a row to its holder.
func (m *mover) gather(row number.Range, to entry.HolderID) {
	parts := m.heldIn(row)
	fresh := row.Without(rangesOf(parts))
	parts = slices.DeleteFunc(parts, func(part holding) bool { return part.holder == to })
	if m.holders.independent[to] || slices.ContainsFunc(parts, func(part holding) bool { return m.holders.independent[part.holder] }) {
		m.disputed = append(m.disputed, row)
		for _, part := range parts {
			m.alarm("the dump gives %s to %s, but %s holds it, and one of them signs for itself", part.Range, m.holders.name(to), m.holders.name(part.holder))
		}
		for _, r := range fresh {
			m.alarm("the dump gives %s, which the registry lacks, to %s, which signs for itself", r, m.holders.name(to))
		}
		return
	}
	for _, r := range fresh {
		m.do(&entry.AddNumbers{Range: r}, row)
	}
	if len(fresh) > 0 {
		parts = m.heldIn(row)
	}
	for _, part := range parts {
		if part.holder != to {
			m.transfer(part.Range, part.holder, to, row)
		}
	}
}

// transfer first deletes the assignments that lie across an edge of r. Those that the dump has are created again later.
// It goes with the other transfers into the same row, whose record needs them all.
func (m *mover) transfer(r number.Range, from, to entry.HolderID, row number.Range) {
	var straddling []entry.Name
	for name := range m.Records(r) {
		if name.Kind == entry.KindAssignment && !r.Contains(name.Range) {
			straddling = append(straddling, name)
		}
	}
	// What is left of an outer one would not nest with an inner one that is still whole.
	slices.SortStableFunc(straddling, func(a, b entry.Name) int { return a.Range.Span().Compare(b.Range.Span()) })
	m.moved = append(m.moved, r)
	for _, name := range straddling {
		within, _ := name.Range.Intersect(r)
		m.erase(name, within)
	}
	if _, ok := m.do(&entry.Transfer{From: from, To: to, Range: r, KeepAssignments: true}, row); !ok {
		m.disputed = append(m.disputed, r)
	}
}

// heldIn returns the runs of r that have one holder each, in order.
func (t *trial) heldIn(r number.Range) (runs []holding) {
	for held := range t.EachHolding(r) {
		part, _ := held.Range.Intersect(r)
		if n := len(runs) - 1; n >= 0 && runs[n].holder == held.Holder && runs[n].Abuts(part) {
			runs[n].Last = part.Last
		} else {
			runs = append(runs, holding{Range: part, holder: held.Holder})
		}
	}
	return runs
}

func rangesOf(holdings []holding) (ranges []number.Range) {
	for _, h := range holdings {
		ranges = append(ranges, h.Range)
	}
	return ranges
}

// listRows has each of the dump's own records list its rows, if an export would not find them. An export
// takes an imported record for the rows that were imported there, and any other for one row.
func (t *trial) listRows(d *dump, importedRows []number.Range) {
	imported := make([]holding, len(importedRows))
	for i, row := range importedRows {
		imported[i].Range = row
	}
	for i, item := range d.records {
		name := item.Name
		if name.Kind != entry.KindHolding {
			continue
		}
		rows, implied := rangesOf(spans.Overlapping(d.holdings, name.Range)), []number.Range{name.Range}
		if founded := spans.Overlapping(imported, name.Range); len(founded) > 1 {
			if stored, _ := t.wholeRecord(name); stored.Imported {
				implied = rangesOf(founded)
			}
		}
		if len(rows) == 0 || !name.Range.Contains(rows[0]) || slices.Equal(rows, implied) {
			continue
		}
		described := item.Fields.Map()
		switch tail := rpsl.TailWithRows(described[rpsl.FieldTail], rows); {
		case described[rpsl.FieldStatus] == "": // it has only routes, or comes from no row
		case len(tail) > entry.MaxFieldValue:
			t.refuse("%s spans %d rows, which are too many to list, so an export has other rows there: merge them in the old database", name, len(rows))
		default:
			described[rpsl.FieldTail] = tail
			d.records[i].Fields = entry.NewFields(described)
		}
	}
}
