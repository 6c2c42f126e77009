package reading

import (
	"cmp"
	"errors"
	"slices"
	"strings"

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

// ImportedSet is Set for the name, without an AS number, that a set had in the old database. That there is none is not proven.
func (r *Reading) ImportedSet(name string) routes.Data {
	full := string(r.suggestSet(name))
	if full == "" {
		return routes.Data{}
	}
	// Anyone can make a set whose full name ends so. Only the trustees' import and the registrar list one among the aliases.
	_, owner, err := routes.ParseSetName(full)
	listsIt := func(p state.Record) bool {
		return p.Name == inforce.Name(owner.Range()) && (r.hasSets || p.IsAsImported(routes.FieldAliases)) &&
			slices.Contains(strings.Fields(p.Fields[routes.FieldAliases]), full)
	}
	if err != nil || !slices.ContainsFunc(r.askStored(state.Query{Kind: state.QueryNumbers, Range: owner.Range()}).Records, listsIt) {
		r.err = cmp.Or(r.err, errors.New("it shows a set that was not imported under the name which was asked for"))
		return routes.Data{}
	}
	return r.Set(owner.Range(), full)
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
