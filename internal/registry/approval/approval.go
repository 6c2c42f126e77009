// Package approval foresees, from verified answers, which record changes need the registrar's signature.
package approval

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// Records are one holder's records, as a [fields.Registry].
type Records struct {
	pieces  map[entry.Name][]fields.Piece
	own     []entry.Name
	country string
}

// NewRecords indexes the pieces of a holder's records.
func NewRecords(holder *state.Holder, pieces []state.Record) *Records {
	r := &Records{pieces: map[entry.Name][]fields.Piece{}, country: holder.Fields["country"]}
	for _, p := range inforce.Describing(pieces) {
		if p.Name.Kind == entry.KindHolding && r.pieces[p.Name] == nil {
			r.own = append(r.own, p.Name)
		}
		r.pieces[p.Name] = append(r.pieces[p.Name], fields.Piece{Range: p.Range, Get: func(name string) string { return p.Fields[name] }})
	}
	for _, record := range r.pieces {
		slices.SortFunc(record, func(a, b fields.Piece) int { return a.Compare(b.Range) })
	}
	return r
}

// Pieces implements fields.Registry.
func (r *Records) Pieces(name entry.Name) []fields.Piece { return r.pieces[name] }

// Own implements fields.Registry.
func (r *Records) Own(numbers number.Range) []fields.Piece {
	for _, name := range r.own {
		if name.Range.Overlaps(numbers) && fields.HasFactsAtFirst(r.pieces[name], numbers) {
			return r.pieces[name]
		}
	}
	return nil
}

// Country implements fields.Registry.
func (r *Records) Country(entry.HolderID) string { return r.country }
