package reading

import (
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
	// Holding is the range of the holding that has the numbers which were asked for, if one does.
	Holding number.Range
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
		Record: state.Record{Name: entry.Name{Kind: entry.KindHolding, Range: h.Range}, Range: h.Range, Origin: h.Origin},
		Holder: &Party{h.Holder, h.Handle},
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
// and the holder of those numbers if there is just one. An object that reaches
// into another's numbers is then cut to this holder's. One whose holdings
// are too many to prove stays whole, and has no holder.
func (r *Reading) Covering(numbers number.Range) ([]Object, *state.Holder) {
	objects, a := r.covering(numbers)
	holdings := holdingsIn(a)
	if len(objects) == 0 || len(holdings) == 0 {
		return objects, a.Holder
	}
	held := holdings[0].Range
	held.Last = holdings[len(holdings)-1].Range.Last
	party := holderOf(holdings, held)
	if party == nil || a.Holder == nil && a.Next == nil {
		return objects, nil
	}
	run, ended := r.runAround(held, party.ID, objects)
	if !run.Contains(numbers) {
		return objects, nil
	}
	for i, o := range objects {
		objects[i].Holder = nil
		if ended || run.Contains(o.Range) {
			objects[i].Holder = party
			objects[i].Range, _ = o.Range.Intersect(run)
		}
	}
	if a.Holder == nil { // numbers has more holdings than a page
		return objects, r.Ask(state.Query{Kind: state.QueryHolder, Holder: party.ID, Limit: 1}).Holder
	}
	return objects, a.Holder
}

// covering gives every object the holder of numbers, however far it reaches.
func (r *Reading) covering(numbers number.Range) ([]Object, *state.Answer) {
	a := r.Ask(state.Query{Kind: state.QueryNumbers, Range: numbers})
	var party *Party
	if a.Holder != nil {
		party = &Party{a.Holder.ID, a.Holder.Handle}
	}
	objects := make([]Object, 0, len(a.Records)+1)
	var holding number.Range
	if a.Holding != nil {
		holding = a.Holding.Range
	}
	for _, record := range a.Records {
		if record.Range.Contains(numbers) {
			objects = append(objects, Object{Record: record, Holder: party, Holding: holding})
		}
	}
	if r.isBare(a) {
		objects = append(objects, Bare(*a.Holding))
	}
	if a.Holding != nil {
		holding := *a.Holding
		holding.Stamp = r.datingStamp(a.Holding)
		for i := range objects {
			dateTransferred(&objects[i], &holding, a.Holder)
		}
	}
	return objects, a
}

// describesAll is the test of a piece that stands for a holding, which is then no object by itself.
func describesAll(holding number.Range) func(state.Record) bool {
	return func(p state.Record) bool { return p.Name.Kind == entry.KindHolding && p.Range.Contains(holding) }
}

// isBare reports whether the holding in an answer about numbers is an object by itself.
func (r *Reading) isBare(a *state.Answer) bool {
	return a.Holding != nil && !slices.ContainsFunc(a.Records, describesAll(a.Holding.Range))
}

// Overlaps reports whether anyone, the pool included, holds any of numbers.
func (r *Reading) Overlaps(numbers number.Range) bool {
	a := r.Ask(state.Query{Kind: state.QueryNumbers, Range: numbers, Limit: 1})
	return a.Holding != nil || len(a.Holdings) > 0
}

// Held returns a page of a holder's holdings, each with its own record's
// fields. The answer's Next continues after them.
func (r *Reading) Held(q state.Query) ([]Object, *state.Answer) {
	a := r.AskHolder(q)
	var objects []Object
	for i, h := range a.Holdings {
		if o, listed := r.objectOf(h); listed {
			objects = append(objects, o)
		}
		if r.full() && i < len(a.Holdings)-1 {
			a.Next = &state.Query{Kind: q.Kind, Holder: a.Holder.ID, Limit: q.Limit, After: string(Bare(h).Name.Append(nil))}
			break
		}
	}
	return objects, a
}

// objectOf returns the object that stands for a holding. A record that stands for several is listed only with the first.
func (r *Reading) objectOf(h state.Holding) (o Object, listed bool) {
	o = Bare(h)
	covering, _ := r.covering(h.Range)
	own := slices.IndexFunc(covering, func(c Object) bool { return c.Name.Kind == entry.KindHolding })
	if own < 0 {
		return o, true
	}
	name := o.Name
	o.Record = covering[own].Record
	o.Name, o.Range = name, h.Range
	wider := covering[own].Range
	if wider == h.Range {
		return o, true
	}
	o.Range = wider
	if before, some := wider.Below(h.Range); some {
		previous := r.Ask(state.Query{Kind: state.QueryNumbers, Range: number.Single(before.Family, before.Last), Limit: 1}).Holding
		if previous != nil && previous.Holder == h.Holder && wider.Contains(previous.Range) {
			return o, false
		}
	}
	if !covering[own].hasOneHolder() {
		if cut, _ := r.Covering(h.Range); own < len(cut) {
			o.Range = cut[own].Range
		}
	}
	return o, true
}
