package reading

import (
	"cmp"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// outermost reads short pages, and after each skips what a listed object contains.
func (r *Reading) outermost(l List, edges []state.Record) (objects []Object, next *List) {
	const step = 16
	limit := l.Limit
	l.Limit = step
	for {
		page, more := r.inside(l.Query, edges)
		page, next = slices.DeleteFunc(page, l.isDone), l.at(more)
		slices.SortStableFunc(page, byPiece)
		endsInName := false
		for i, o := range page {
			// Each object may take a proof, so a full answer ends with the piece that it has reached.
			if i > 0 && r.full() {
				next, endsInName = l.from(page, i), o.Name == page[i-1].Name
				break
			}
			if !r.isInner(o, objects, l.Query) {
				objects = append(objects, o)
			}
		}
		if next == nil {
			break
		}
		if !endsInName {
			next = next.at(continued(next.Query, r.skip(cursor(next.After), objects, l.Range, edges)))
		}
		if len(objects) >= cmp.Or(limit, state.DefaultLimit) || r.full() {
			next.Limit = limit
			break
		}
		l = *next
	}
	slices.SortStableFunc(objects, byRange)
	return objects, next
}

// isInner reports whether another object inside q.Range contains o, on whatever page it is.
// Of two with the same numbers, a holding's is the outer, and then the one with the lower name.
func (r *Reading) isInner(o Object, listed []Object, q state.Query) bool {
	if slices.ContainsFunc(listed, func(other Object) bool { return other.Range.Contains(o.Range) }) {
		return true
	}
	a := r.Ask(state.Query{Kind: state.QueryNumbers, Range: o.Range, Limit: 1})
	if h := a.Holding; h != nil && r.isBare(a) && isInside(h.Range, q.Range) && (h.Range != o.Range || o.Name.Kind != entry.KindHolding) {
		return true
	}
	return slices.ContainsFunc(a.Records, func(other state.Record) bool {
		if !isInside(other.Range, q.Range) || !other.Range.Contains(o.Range) {
			return false
		}
		return other.Range != o.Range || cmp.Or(cmp.Compare(other.Name.Kind, o.Name.Kind), other.Name.Compare(o.Name)) < 0
	})
}

// skip moves a cursor past the names that have no numbers outside the listed object that it is in.
func (r *Reading) skip(from entry.Name, listed []Object, within number.Range, edges []state.Record) entry.Name {
	to := from
	for _, o := range listed {
		// Other objects lie between the cursor and a piece that starts above it.
		if end := lastName(o.Range); !from.Range.First.Less(o.Range.First) && to.Compare(end) < 0 {
			to = end
		}
	}
	beyond, more := within.Above(to.Range)
	if to == from || !more {
		return to
	}

	// Whatever has numbers beyond the object covers the first of them, has an extent above it, or is among the edges.
	across := r.Ask(state.Query{Kind: state.QueryNumbers, Range: number.Single(beyond.Family, beyond.First)})
	// A query leaves out an extent that is all of its range, so this one starts a number early.
	// Its cursor must overlap it, and so is the first of the names that start where from does.
	beyond.First = to.Range.Last
	first := entry.Name{Kind: entry.KindHolding, Range: number.Prefix(beyond.Family, number.Number{}, 0)}
	first.Range.First = from.Range.First
	above := r.Ask(*continued(state.Query{Kind: state.QueryInside, Range: beyond, Limit: 1}, first))
	if above.Next != nil {
		unread := cursor(above.Next.After)
		if unread.Compare(from) <= 0 {
			return from
		}
		to = slices.MinFunc([]entry.Name{to, unread}, entry.Name.Compare)
	}
	reaching := slices.Concat(across.Records, above.Records, edges)
	if across.Holding != nil {
		reaching = append(reaching, Bare(*across.Holding).Record)
	}
	for _, o := range reaching {
		if o.Name.Compare(from) <= 0 || o.Name.Compare(to) > 0 {
			continue
		}
		if o.Name.Range.First == from.Range.First {
			return from
		}
		to = lastName(number.Single(beyond.Family, o.Name.Range.First.Prev()))
	}
	return to
}
