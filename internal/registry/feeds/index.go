package feeds

import (
	"cmp"
	"net/netip"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// An Index has all that counts about routing in one state. It never changes, and shares most of its memory with the next.
type Index struct {
	state    *state.State
	byOrigin ordered[routes.Route]
	// customers have only their providers, and delegations only their name servers and DS records.
	customers, delegations ordered[routes.Data]
	// aliases are the names of the sets that go by their short names too, in the order of those.
	aliases ordered[string]
	pool    []routes.Route
	revisions
}

// revisions count the changes to each part of an index, so that a file is not written again for nothing.
type revisions struct{ ofOrigins, ofPool, ofDelegations int }

// NewIndex reads all of a state.
func NewIndex(s *state.State) *Index {
	byNumbers := func(a, b routes.Data) bool { return a.Numbers.Compare(b.Numbers) < 0 }
	x := &Index{
		state: s, pool: poolRoutes(s),
		byOrigin:  newOrdered(func(a, b routes.Route) bool { return a.Origin < b.Origin || a.Origin == b.Origin && a.Compare(b) < 0 }),
		customers: newOrdered(byNumbers), delegations: newOrdered(byNumbers),
		aliases: newOrdered(func(a, b string) bool {
			return cmp.Or(cmp.Compare(routes.ShortName(a), routes.ShortName(b)), cmp.Compare(a, b)) < 0
		}),
	}
	for _, family := range number.Families {
		for d := range inforce.Overlapping(s, family.All()) {
			x.replace(routes.Data{Numbers: d.Numbers}, d)
		}
	}
	return x
}

// Next returns the index of any other state, at a cost in proportion to what differs.
func (x *Index) Next(s *state.State) *Index {
	next := &Index{s, x.byOrigin.fork(), x.customers.fork(), x.delegations.fork(), x.aliases.fork(), x.pool, x.revisions}
	// A transfer rewrites every record that it ends, so the records tell all that holders' data has lost.
	records, holdings := state.Changed(x.state, s)
	for _, name := range records {
		if name.Kind != entry.KindHolding {
			continue
		}
		for _, old := range inforce.Aliases(x.state, name.Range) {
			next.aliases.Delete(old)
		}
		next.replace(inforce.At(x.state, name.Range), inforce.At(s, name.Range))
	}
	if holdings {
		if next.pool = poolRoutes(s); !slices.Equal(next.pool, x.pool) {
			next.ofPool++
		}
	}
	return next
}

func (x *Index) replace(was, is routes.Data) {
	if !slices.Equal(was.Routes, is.Routes) {
		x.ofOrigins++
		for _, r := range was.Routes {
			x.byOrigin.Delete(r)
		}
		for _, r := range is.Routes {
			x.byOrigin.Set(r)
		}
	}
	// The ASPA profile allows no customer AS0, though a registry could give that number a holder.
	if !slices.Equal(was.Providers, is.Providers) && is.Numbers != routes.ASN(0).Range() {
		x.ofOrigins++
		setOrDelete(x.customers, routes.Data{Numbers: is.Numbers, Providers: is.Providers}, len(is.Providers) > 0)
	}
	if !slices.Equal(was.NameServers, is.NameServers) || !slices.Equal(was.DS, is.DS) {
		x.ofDelegations++
		setOrDelete(x.delegations, routes.Data{Numbers: is.Numbers, NameServers: is.NameServers, DS: is.DS}, len(is.NameServers) > 0)
	}
	for _, name := range inforce.Aliases(x.state, is.Numbers) {
		x.aliases.Set(name)
	}
}

func setOrDelete(tree ordered[routes.Data], d routes.Data, set bool) {
	if set {
		tree.Set(d)
	} else {
		tree.Delete(d)
	}
}

func poolRoutes(s *state.State) (pool []routes.Route) {
	for _, free := range number.Union(slices.Collect(s.EachHeld(entry.Pool))...) {
		for _, prefix := range free.Prefixes() {
			if route, err := routes.NewRoute(prefix, 0, prefix.Family.Bits()); err == nil { // AS numbers have none
				pool = append(pool, route)
			}
		}
	}
	return pool
}

// AppendPrefixes appends the prefixes that an AS may originate, in order. AS0 has none (RFC 7607).
func (x *Index) AppendPrefixes(prefixes []netip.Prefix, origin routes.ASN) []netip.Prefix {
	x.byOrigin.Ascend(routes.Route{Origin: origin}, func(r routes.Route) bool {
		if r.Origin != origin || origin == 0 {
			return false
		}
		prefixes = append(prefixes, r.Prefix)
		return true
	})
	return prefixes
}

// Members is [inforce.Members], and also knows a set by the name that it was imported with.
func (x *Index) Members(name string) ([]string, error) {
	// A short name sorts just before its full names. If the registrar gave it twice, the first has it.
	x.aliases.Ascend(name, func(full string) bool {
		if routes.ShortName(full) == name {
			name = full
		}
		return false
	})
	return inforce.Members(x.state, name)
}

// CouldHaveSet reports whether a set's name begins with one of this registry's AS numbers. If so, and
// the set is not here, it is nowhere. Any other name may be that of another registry's set.
func (x *Index) CouldHaveSet(name string) bool {
	_, owner, err := routes.ParseSetName(name)
	if err != nil {
		return false
	}
	_, found := firstHoldingHere(x.state, owner.Range())
	return found
}

// firstHoldingHere returns the first holding of some numbers that has not left for another registry.
func firstHoldingHere(s *state.State, numbers number.Range) (rules.Holding, bool) {
	for holding := range s.EachHolding(numbers) {
		if isHere(s, holding) {
			return holding, true
		}
	}
	return rules.Holding{}, false
}

func isHere(s *state.State, holding rules.Holding) bool {
	holder, _ := s.Holder(holding.Holder)
	return holding.Holder == entry.Pool || holder.OtherRegistry() == ""
}
