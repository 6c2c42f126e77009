package reading

import (
	"cmp"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// A RoutingList asks for a page of the routes, domains and sets that are more specific than a range.
// They have pages of their own, since a list of the outermost networks skips the records that hold them.
type RoutingList struct {
	state.Query
	Classes []string
	// Outermost leaves out the objects that lie within another of their class.
	Outermost bool
	// AfterNetworks says that the answer already has the last page of a List, and so room for little more.
	AfterNetworks bool
}

// RoutingInside returns the page that l asks for, and the query for the next.
func (r *Reading) RoutingInside(l RoutingList) (objects []routes.Object, next *state.Query) {
	if r.hasSets && l.Range.Family == number.ASN && slices.Contains(l.Classes, "as-set") {
		return r.setsInside(l)
	}
	if r.listedAll && len(r.routed) == 0 {
		return nil, nil
	}
	if l.After == "" {
		for _, d := range r.routingBeyond(l.Range) {
			objects = append(objects, r.listedOf(l, d, nil)...)
		}
	}
	for step := l.Query; ; {
		step.Limit = max(l.Limit, state.DefaultLimit)
		page := r.askStored(step)
		names := routingNames(page.Records)
		for i, name := range names {
			all := r.routingAt(name.Range)
			if own := slices.IndexFunc(all, func(d routes.Data) bool { return d.Numbers == name.Range }); own >= 0 {
				objects = append(objects, r.listedOf(l, all[own], all)...)
			}
			if isLast := i == len(names)-1 && page.Next == nil; !isLast && (len(objects) >= cmp.Or(l.Limit, state.DefaultLimit) || r.full()) {
				return objects, continued(l.Query, name)
			}
		}
		if page.Next == nil {
			return objects, nil
		}
		if step = *page.Next; l.AfterNetworks || r.full() {
			return objects, continued(l.Query, cursor(step.After))
		}
	}
}

// routingBeyond returns the records that reach out of a range, since those can have zones inside it.
func (r *Reading) routingBeyond(within number.Range) (beyond []routes.Data) {
	if within.IsPrefix() { // only a prefix around it reaches out of a prefix
		return r.routingAt(within)
	}
	for _, end := range []number.Number{within.First, within.Last} {
		for _, d := range r.routingAt(number.Single(within.Family, end)) {
			if !isInside(d.Numbers, within) && !slices.ContainsFunc(beyond, func(e routes.Data) bool { return e.Numbers == d.Numbers }) {
				beyond = append(beyond, d)
			}
		}
	}
	return beyond
}

func routingNames(pieces []state.Record) (names []entry.Name) {
	for _, p := range pieces {
		if p.Name.Kind == entry.KindHolding && inforce.HasFields(p.Fields) {
			names = append(names, p.Name)
		}
	}
	slices.SortFunc(names, entry.Name.Compare)
	return slices.Compact(names)
}

// routingAt asks as a lookup of the numbers does, so that a list cannot disagree with one.
func (r *Reading) routingAt(numbers number.Range) []routes.Data {
	_, holder := r.Covering(numbers)
	return r.Routing(numbers, holder)
}

// listedOf returns the objects of one record that belong on the list. atRecord is routingAt its numbers, if those are inside the range.
func (r *Reading) listedOf(l RoutingList, d routes.Data, atRecord []routes.Data) []routes.Object {
	type place struct {
		class   string
		numbers number.Range
	}
	hidden := map[place]bool{} // a prefix can have many routes
	return slices.DeleteFunc(d.Objects(), func(o routes.Object) bool {
		if !slices.Contains(l.Classes, o.Class) || !isInside(o.Numbers, l.Range) {
			return true
		}
		at := place{o.Class, o.Numbers}
		if _, known := hidden[at]; !known {
			around := atRecord
			if o.Numbers != d.Numbers { // it is one of the prefix's zones
				around = r.routingAt(o.Numbers)
			}
			hidden[at] = slices.ContainsFunc(around, func(other routes.Data) bool { return l.hides(other, d, o) })
		}
		return hidden[at]
	})
}

// hides reports whether another record keeps an object of d off the list. The most specific prefix has a zone.
func (l RoutingList) hides(other, d routes.Data, o routes.Object) bool {
	return slices.ContainsFunc(other.Objects(), func(p routes.Object) bool {
		replaces := p.Numbers == o.Numbers && isInside(other.Numbers, d.Numbers)
		surrounds := l.Outermost && isInside(p.Numbers, l.Range) && isInside(o.Numbers, p.Numbers)
		return p.Class == o.Class && (replaces || surrounds)
	})
}
