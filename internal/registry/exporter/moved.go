package exporter

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/notice"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// A transfer drops the holding's own record. Until another is written, the numbers have the
// date of that transfer and their holder's country, both of which the registrar has signed.

const unknownCountry = "ZZ"

// A move is a holding that was not imported.
type move struct {
	number.Range
	// day is that on which its transfer was drafted, as a row has it, or "".
	day string
	// stamp tells its transfer from others.
	stamp entry.Stamp
}

// drafted returns when a change was drafted, unless the drafter's clock was wrong.
func (v View) drafted(stamp entry.Stamp) (time.Time, bool) {
	at, ok := fields.Drafted(stamp)
	return at, ok && !at.After(v.Time.Add(24*time.Hour))
}

func (v View) moveOf(h rules.Holding) move {
	drafted, ok := v.drafted(cmp.Or(v.orders[h.Since.Index], h.Stamp))
	if !ok {
		return move{Range: h.Range, stamp: h.Stamp}
	}
	return move{h.Range, drafted.Format("20060102"), h.Stamp}
}

// DayMoved returns the date that a holding's row has while it has no record, or "".
func (v View) DayMoved(h rules.Holding) string {
	if h.Imported {
		return ""
	}
	return v.moveOf(h).day
}

// datingStamps reads the stamps that date transfers, where a holding has another: those of orders, and of the originals of notices' drafts.
func (l *Log) datingStamps(s *state.State) (map[uint64]entry.Stamp, error) {
	moves := map[uint64]rules.Holding{}
	for _, f := range number.Families {
		for h := range s.EachHolding(f.All()) {
			if h.Holder != entry.Pool && !h.Imported && (h.Since.Order || notice.IsDraft(l.chain, h.Stamp)) {
				moves[h.Since.Index] = h
			}
		}
	}
	stamps, reader, originalOf := map[uint64]entry.Stamp{}, l.proven.Tree.NewReader(), l.originals()
	for _, index := range slices.Sorted(maps.Keys(moves)) {
		h := moves[index]
		if h.Since.Order {
			order, err := entry.ParseChange(reader.Entry(index))
			if err != nil {
				return nil, fmt.Errorf("no copy gives entry %d, which dates a transfer; add another with --source", index)
			}
			h.Stamp = order.Stamp
		}
		stamps[index] = notice.OriginalStamp(h.Stamp, h.Holder, h.Range, originalOf)
	}
	return stamps, nil
}

// originals returns a reader of the entries that notices' drafts name. One that was set aside may be in no copy, and then dates nothing.
func (l *Log) originals() func(entry.Stamp) []byte {
	reader := l.proven.Tree.NewReader()
	return func(stamp entry.Stamp) []byte {
		if !notice.IsDraft(l.chain, stamp) {
			return nil
		}
		return reader.Entry(stamp.Seq)
	}
}

func (t *table) hasMoved(r row) bool { return len(spans.Overlapping(t.moved, r.Range)) > 0 }

// datedRows returns the rows, cut where their day changes. A holder needs
// no approval for one record over holdings that it received on different days.
func (t *table) datedRows() (rows []row) {
	for _, r := range t.rows {
		moves := spans.Overlapping(t.moved, r.Range)
		for i := 1; i < len(moves) && r.fields.Get(rpsl.FieldDate) == ""; i++ {
			if moves[i].day != moves[i-1].day {
				below := r
				below.Range, _ = r.Below(moves[i].Range)
				rows, r.First = append(rows, below), moves[i].First
			}
		}
		rows = append(rows, r)
	}
	return rows
}

// wereGivenTogether reports whether two abutting rows meet within one imported row, or within one transfer.
func (t *table) wereGivenTogether(a, b row) bool {
	seam := number.Range{Family: a.Family, First: a.Last, Last: b.First}
	switch moves := spans.Overlapping(t.moved, seam); len(moves) {
	case 0:
		return len(spans.Overlapping(t.founding.rows, seam)) == 1
	case 1:
		return moves[0].Contains(seam)
	default:
		return moves[0].stamp == moves[1].stamp
	}
}

func (t *table) dayMoved(r row) string {
	if moves := spans.Overlapping(t.moved, r.Range); len(moves) > 0 {
		return moves[0].day
	}
	return ""
}

// receiversCountry returns the country of r's holder, if r was transferred to it.
func (t *table) receiversCountry(r row) string {
	if code := t.countries[r.holder]; code != unknownCountry && r.holder != entry.Pool && t.hasMoved(r) && (!r.mirrored || len(r.fields) == 0) {
		return code
	}
	return ""
}

// findCountries gives each holder its own country, or else the one that all of its imported rows had
// at the founding. What has become of those since must not change the numbers that it has bought, or its past transfers.
func (t *table) findCountries(s *state.State) {
	t.countries = map[entry.HolderID]string{}
	for _, r := range t.founding.rows {
		code := rpsl.Country(r.country)
		if code == "" || !fields.Valid("country", code) {
			continue
		}
		if known, ok := t.countries[r.holder]; ok && known != code {
			code = unknownCountry
		}
		t.countries[r.holder] = code
	}
	t.rowCountries = maps.Clone(t.countries)
	for id, h := range s.Holders() {
		t.countries[id] = cmp.Or(countryIn(h.Fields), t.countries[id])
	}
}

// countryIn returns the first usable code in an object's country.
func countryIn(object rules.Table) string {
	usable, _ := fields.Usable("country", object.Get("country"))
	return rpsl.Country(usable)
}
