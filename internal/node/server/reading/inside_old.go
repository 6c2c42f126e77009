package reading

import (
	"cmp"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// This is how wordings 1 to 3 listed the objects inside a range. It is wrong
// about some split records, and is kept so that their answers verify.

func (r *Reading) insideBefore4(q state.Query, outermost bool) (objects []Object, next *state.Query) {
	if !outermost {
		return r.inside(q, nil)
	}
	// Short steps, each of which jumps over what the last object contains.
	const step = 16
	limit := q.Limit
	for next = &q; next != nil && len(objects) < cmp.Or(limit, state.DefaultLimit) && !r.full(); {
		next.Limit = step
		asked := *next
		var page []Object
		page, next = r.inside(asked, nil)
		for _, o := range page {
			if !r.liesInAnother(o, objects, asked) {
				objects = append(objects, o)
			}
		}
		if next != nil {
			from := cursor(next.After)
			next.After = string(r.shorten(from, r.jump(from, objects), q.Range).Append(nil))
		}
	}
	if r.Version >= 3 {
		slices.SortStableFunc(objects, byRange)
	}
	if next != nil {
		next.Limit = limit
	}
	return objects, next
}

// liesInAnother reports whether o, from the page that q asks for, lies within
// one of the objects that are listed, in this answer or on another page.
func (r *Reading) liesInAnother(o Object, listed []Object, q state.Query) bool {
	contains := func(other Object) bool { return other.Range.Contains(o.Range) }
	if r.Version < 3 {
		return len(listed) > 0 && contains(listed[len(listed)-1])
	}
	if slices.ContainsFunc(listed, contains) || len(r.listedBefore(q, o.Range)) > 0 {
		return true
	}
	if o.Range.First == o.Name.Range.First {
		return false
	}
	// What contains a later piece of a record may be on a later page.
	covering, _ := r.covering(o.Range)
	return slices.ContainsFunc(covering, func(c Object) bool { return c.Range != o.Range && c.Range != q.Range && q.Range.Contains(c.Range) })
}

// jump moves a cursor past the object that it is in.
func (r *Reading) jump(after entry.Name, objects []Object) entry.Name {
	if r.Version < 3 {
		objects = objects[max(0, len(objects)-1):]
	}
	for _, o := range objects {
		// Other objects lie between the cursor and a piece that starts above it.
		reached := r.Version < 3 || !after.Range.First.Less(o.Range.First)
		if end := lastName(o.Range); reached && after.Compare(end) < 0 {
			after = end
		}
	}
	return after
}

// shorten ends a jump before the first object that it would pass, and that reaches beyond it.
func (r *Reading) shorten(from, to entry.Name, within number.Range) entry.Name {
	beyond, more := within.Above(to.Range)
	if r.Version < 3 || to == from || !more {
		return to
	}
	covering, _ := r.covering(number.Single(beyond.Family, beyond.First))
	for _, o := range covering {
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
