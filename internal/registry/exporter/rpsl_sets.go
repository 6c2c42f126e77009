package exporter

import (
	"cmp"
	"slices"

	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// sets writes each AS set with all its members. One that has a short name goes by that, also as a member of others.
func (p *rpslWriter) sets(s *state.State) {
	short := inforce.ShortNames(s)
	for owner, name := range inforce.Sets(s, number.ASN.All()) {
		members, err := inforce.Members(s, name)
		if err != nil {
			continue
		}
		for i, member := range members {
			members[i] = cmp.Or(short[member], member)
		}
		slices.Sort(members)
		set := routes.Set{Name: cmp.Or(short[name], name), Members: slices.Compact(members)}
		for _, o := range (routes.Data{Numbers: owner, Sets: []routes.Set{set}}).Objects() {
			p.routingObject(o)
		}
	}
}

func (p *rpslWriter) routingObject(o routes.Object) {
	p.attrs = p.attrs[:0]
	for _, a := range o.Attributes {
		p.attrs = append(p.attrs, attr(a.Name, a.Value))
	}
	p.object(o.Class, o.Key)
}
