package reading

import (
	"cmp"
	"slices"
	"strconv"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// An Object is a network or AS number as RDAP and WHOIS know them: a record, or
// a holding that has no record of its own.
type Object struct {
	state.Record
	// Holder is nil unless one holder has all the numbers.
	Holder *Party
}

// A Party names a holder.
type Party struct {
	ID     entry.HolderID
	Handle string
}

// Name is the handle, or the id of a holder that has none.
func (p Party) Name() string {
	if p.Handle != "" {
		return p.Handle
	}
	return p.ID.String()
}

// Bare is the object for a holding, without the fields of any record.
func Bare(h state.Holding) Object {
	return Object{
		state.Record{Name: entry.Name{Kind: entry.KindHolding, Range: h.Range}, Range: h.Range, Origin: h.Origin},
		&Party{h.Holder, h.Handle},
	}
}

// AppendOrigin says in words how something came to be as it is.
func AppendOrigin(b []byte, o state.Origin) []byte {
	b = strconv.AppendUint(append(b, "Last written by log entry "...), o.Index, 10)
	if o.Order {
		b = append(b, ", an order of the trustees"...)
	}
	if o.Edited {
		b = append(b, ". A signed edit of what was imported"...)
	} else if o.Imported {
		b = append(b, ". Imported, not signed by its holder"...)
	}
	return append(b, '.')
}

// Covering returns the objects that contain numbers, the most specific first,
// and the holder of those numbers if there is just one.
func (r *Reading) Covering(numbers number.Range) ([]Object, *state.Holder) {
	a := r.Ask(state.Query{Kind: state.QueryNumbers, Range: numbers})
	var party *Party
	if a.Holder != nil {
		party = &Party{a.Holder.ID, a.Holder.Handle}
	}
	objects := make([]Object, 0, len(a.Records)+1)
	described := false
	for _, record := range a.Records {
		if record.Range.Contains(numbers) {
			objects = append(objects, Object{record, party})
			described = described || record.Name.Kind == entry.KindHolding
		}
	}
	if a.Holding != nil && !described {
		objects = append(objects, Bare(*a.Holding))
	}
	return objects, a.Holder
}

// Overlaps reports whether anyone, the pool included, holds any of numbers.
func (r *Reading) Overlaps(numbers number.Range) bool {
	a := r.Ask(state.Query{Kind: state.QueryNumbers, Range: numbers, Limit: 1})
	return a.Holding != nil || len(a.Holdings) > 0
}

// Held returns a page of a holder's holdings, each with its own record's
// fields. The answer's Next continues after them.
func (r *Reading) Held(q state.Query) ([]Object, *state.Answer) {
	a := r.Ask(q)
	var objects []Object
	for i, h := range a.Holdings {
		o := Bare(h)
		covering, _ := r.Covering(h.Range)
		if own := slices.IndexFunc(covering, func(c Object) bool { return c.Name.Kind == entry.KindHolding }); own >= 0 {
			o.Fields, o.Origin = covering[own].Fields, covering[own].Origin
		}
		objects = append(objects, o)
		if r.full() && i < len(a.Holdings)-1 {
			a.Next = &state.Query{Kind: q.Kind, Holder: a.Holder.ID, Limit: q.Limit, After: string(o.Name.Append(nil))}
			break
		}
	}
	return objects, a
}

// Inside returns a page of the objects that are more specific than q.Range, in
// order, and the query for the next page. With outermost, it leaves out those
// that lie within another.
func (r *Reading) Inside(q state.Query, outermost bool) (objects []Object, next *state.Query) {
	if !outermost {
		return r.inside(q)
	}
	// Short steps, each of which jumps over what the last object contains.
	const step = 16
	limit := q.Limit
	for next = &q; next != nil && len(objects) < cmp.Or(limit, state.DefaultLimit) && !r.full(); {
		next.Limit = step
		var page []Object
		page, next = r.inside(*next)
		for _, o := range page {
			if len(objects) == 0 || !objects[len(objects)-1].Range.Contains(o.Range) {
				objects = append(objects, o)
			}
		}
		if next != nil && len(objects) > 0 {
			if end := lastName(objects[len(objects)-1].Range); cursor(next.After).Compare(end) < 0 {
				next.After = string(end.Append(nil))
			}
		}
	}
	if next != nil {
		next.Limit = limit
	}
	return objects, next
}

// inside merges a page of records with a page of the holdings that they lie in,
// and ends where the shorter one does.
func (r *Reading) inside(q state.Query) (objects []Object, next *state.Query) {
	rest, after := q.Range, cursor(q.After)
	if q.After != "" && rest.First.Less(after.Range.First) {
		rest.First = after.Range.First
	}
	if q.After != "" && after == lastName(after.Range) {
		// Nothing else starts there, and its holding must not fill the page again.
		var more bool
		rest, more = rest.Above(after.Range)
		if !more {
			return nil, nil
		}
	}
	records := r.Ask(q)
	var end entry.Name
	next = records.Next
	if next != nil {
		end = cursor(next.After)
	}
	held := r.Ask(state.Query{Kind: state.QueryNumbers, Range: rest, Limit: q.Limit})
	holdings := held.Holdings
	if held.Holding != nil {
		holdings = []state.Holding{*held.Holding}
	}
	if held.Next != nil {
		if last := lastName(cursor(held.Next.After).Range); next == nil || last.Compare(end) < 0 {
			next, end = &q, last
			next.After = string(end.Append(nil))
		}
	}
	for _, record := range records.Records {
		if next == nil || record.Name.Compare(end) <= 0 {
			objects = append(objects, Object{record, holderOf(holdings, record.Range)})
		}
	}
	listed := objects
	for _, h := range holdings {
		o := Bare(h)
		described := func(p Object) bool { return p.Name.Kind == entry.KindHolding && p.Range.Contains(h.Range) }
		onPage := (after == entry.Name{} || after.Compare(o.Name) < 0) && (next == nil || o.Name.Compare(end) <= 0)
		if onPage && q.Range.Contains(h.Range) && h.Range != q.Range && !slices.ContainsFunc(listed, described) {
			objects = append(objects, o)
		}
	}
	slices.SortStableFunc(objects, func(a, b Object) int { return cmp.Or(a.Range.Compare(b.Range), cmp.Compare(a.Name.Kind, b.Name.Kind)) })
	return objects, next
}

// holderOf returns who has every one of numbers, as far as holdings show.
func holderOf(holdings []state.Holding, numbers number.Range) (party *Party) {
	for _, h := range holdings {
		if !h.Range.Overlaps(numbers) {
			continue
		}
		if numbers.First.Less(h.Range.First) || party != nil && party.ID != h.Holder {
			return nil
		}
		party = &Party{h.Holder, h.Handle}
		var more bool
		numbers, more = numbers.Above(h.Range)
		if !more {
			return party
		}
	}
	return nil
}

// cursor is the name in a checked query's After, or the zero name.
func cursor(after string) entry.Name {
	if after == "" {
		return entry.Name{}
	}
	r, _ := number.Decode([]byte(after[1:]))
	return entry.Name{Kind: entry.Kind(after[0]), Range: r}
}

// lastName is the last name that starts within r.
func lastName(r number.Range) entry.Name {
	return entry.Name{Kind: entry.KindAssignment, Range: number.Single(r.Family, r.Last)}
}
