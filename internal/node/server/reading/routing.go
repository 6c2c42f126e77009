package reading

import (
	"slices"

	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// describing keeps the routing fields from all but [Reading.Routing], so that their records are no objects.
func (r *Reading) describing(a *state.Answer) *state.Answer {
	if !slices.ContainsFunc(a.Records, func(p state.Record) bool { return inforce.HasFields(p.Fields) }) {
		return a
	}
	r.routed = append(r.routed, a)
	described := *a
	described.Records = inforce.Describing(a.Records)
	return &described
}

// Routing returns what counts for all of some numbers, given the holder that [Reading.Covering] has returned for them.
func (r *Reading) Routing(numbers number.Range, holder *state.Holder) []routes.Data {
	all := r.routingOfRecords(numbers, holder)
	if r.hasSets && inforce.MayHaveSets(numbers, holder) {
		return inforce.WithSets(all, inforce.Shown(numbers, r.askStored))
	}
	return all
}

func (r *Reading) routingOfRecords(numbers number.Range, holder *state.Holder) []routes.Data {
	for _, a := range r.routed {
		if holder == nil || a.Query.Kind != state.QueryNumbers || a.Query.Range != numbers {
			continue
		}
		return inforce.Among(a.Records, holder.ID, func(all number.Range) bool {
			for q := (&state.Query{Kind: state.QueryNumbers, Range: all, Limit: state.MaxLimit}); q != nil; {
				page := r.Ask(*q)
				if slices.ContainsFunc(holdingsIn(page), func(h state.Holding) bool { return h.Holder != holder.ID }) {
					return false
				}
				q = page.Next
			}
			return true
		})
	}
	return nil
}

// Delegation returns the delegation of a reverse zone, or else of the closest zone around it, and the holder of the zone's numbers.
func (r *Reading) Delegation(zone number.Range) (routes.Data, *state.Holder) {
	_, holder := r.Covering(zone)
	for _, d := range r.Routing(zone, holder) { // the most specific first
		if len(d.NameServers) == 0 {
			continue
		}
		for _, delegated := range routes.Zones(d.Numbers) {
			if delegated.Contains(zone) {
				return routes.Data{Numbers: delegated, NameServers: d.NameServers, DS: d.DS}, holder
			}
		}
	}
	return routes.Data{}, holder
}
