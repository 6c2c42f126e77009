package reading

import (
	"cmp"

	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// Set returns the set of an AS number that has this parsed name, and nothing else.
func (r *Reading) Set(asn number.Range, name string) routes.Data {
	named := routes.Data{Numbers: asn}
	_, holder := r.Covering(asn)
	if r.hasSets && inforce.MayHaveSets(asn, holder) {
		named.Sets = inforce.Named(name, r.askStored)
	}
	for _, d := range r.routingOfRecords(asn, holder) {
		if set, found := d.Set(name); found {
			named.Sets = append(named.Sets, set)
		}
	}
	return named
}

// setsInside is RoutingInside for AS numbers, whose only such objects are sets. A page has whole AS numbers.
func (r *Reading) setsInside(l RoutingList) (objects []routes.Object, _ *state.Query) {
	rest, more := l.Range, l.Range.First != l.Range.Last
	if l.After != "" {
		rest, more = l.Range.Above(cursor(l.After).Range)
	}
	for more {
		heads := r.askStored(state.Query{Kind: state.QuerySets, Range: rest, Limit: 1}).Sets
		if len(heads) == 0 {
			break
		}
		asn := heads[0].Numbers
		if len(objects) >= cmp.Or(l.Limit, state.DefaultLimit) {
			done, _ := l.Range.Below(asn)
			return objects, continued(l.Query, inforce.Name(number.Single(number.ASN, done.Last)))
		}
		for _, d := range r.routingAt(asn) {
			objects = append(objects, d.Objects()...)
		}
		if rest, more = rest.Above(asn); more && r.full() {
			return objects, continued(l.Query, inforce.Name(asn))
		}
	}
	return objects, nil
}
