package reading

import (
	"cmp"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// isInner reports whether another object inside q.Range contains o, on whatever page it is.
// Of two with the same numbers, a holding's is the outer, and then the one with the lower name.
func (r *Reading) isInner(o Object, listed []Object, q state.Query) bool {
	if slices.ContainsFunc(listed, func(other Object) bool { return other.Range.Contains(o.Range) }) {
		return true
	}
	isInside := func(numbers number.Range) bool { return q.Range.Contains(numbers) && numbers != q.Range }
	a := r.Ask(state.Query{Kind: state.QueryNumbers, Range: o.Range, Limit: 1})
	if h := a.Holding; h != nil && isInside(h.Range) && (h.Range != o.Range || o.Name.Kind != entry.KindHolding) {
		return true
	}
	return slices.ContainsFunc(a.Records, func(other state.Record) bool {
		if !isInside(other.Extent()) || !other.Range.Contains(o.Range) {
			return false
		}
		return other.Range != o.Range || cmp.Or(cmp.Compare(other.Name.Kind, o.Name.Kind), other.Name.Compare(o.Name)) < 0
	})
}

// skip moves a cursor past the names that have no numbers outside the listed object that it is in.
func (r *Reading) skip(from entry.Name, listed []Object, within number.Range) entry.Name {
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

	// Whatever has numbers beyond the object either covers the first of them, or has an extent above it.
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
	reaching := slices.Concat(across.Records, above.Records)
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
