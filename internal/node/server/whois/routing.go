package whois

import (
	"slices"
	"strings"

	"meridian.example/cadastre/internal/node/server/reading"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

var (
	networkClasses = []string{"inetnum", "inet6num", "aut-num", "as-block"}
	routingClasses = []string{"route", "route6", "domain", "as-set"}
)

func (q *query) wantsRouting(class string) bool {
	return q.classes == nil || slices.Contains(q.typed, class)
}

// readRoutingKey reads the name of a reverse zone or of an AS set as a query for its numbers, and reports whether it is one.
func (q *query) readRoutingKey() bool {
	if q.inverse || q.fault.code != "" || !strings.ContainsAny(q.key, "pPsS") { // no address has those letters
		return false
	}
	if zone, err := routes.ParseZone(q.key); err == nil {
		q.Query, q.named = state.Query{Kind: state.QueryNumbers, Range: zone}, q.key
	} else if name, owner, err := routes.ParseSetName(q.key); err == nil {
		q.Query, q.named = state.Query{Kind: state.QueryNumbers, Range: owner.Range()}, name
	} else if name, err := routes.ParseMember(q.key); err == nil && routes.IsSetName(name) && q.scope != 'm' && q.scope != 'M' {
		q.importedSet = name
		return strings.Contains(name, ":") // as no handle does
	}
	if q.named != "" && q.scope != 0 && q.scope != 'x' {
		q.fail("115: invalid search key", "With -%c, give the numbers: %s.", q.scope, q.Range)
	}
	return q.named != ""
}

// searchNamed prints the domain or the as-set that was asked for.
func (p *printer) searchNamed(r *reading.Reading) {
	if p.Range.Family != number.ASN {
		d, holder := r.Delegation(p.Range)
		if registry, _ := reading.Departed(holder); registry != "" {
			p.standing(holder)
		}
		if d.Numbers == p.Range {
			p.routing([]routes.Data{d})
		}
		return
	}
	p.routing([]routes.Data{r.Set(p.Range, p.named)})
}

// searchImportedSet prints a set under the name that it was imported with, as an export does.
func (p *printer) searchImportedSet(r *reading.Reading) {
	for _, o := range r.ImportedSet(p.importedSet).Objects() {
		o.Key, o.Attributes = p.importedSet, slices.Insert(o.Attributes, 0, attribute{Name: routes.AttributeOwner, Value: o.Numbers.String()})
		p.routingObject(o)
	}
}

func (q *query) wantsImportedSet() bool {
	return q.importedSet != "" && q.wantsRouting("as-set") && !q.brief
}

// routing prints the routes, domains and sets that cover the numbers which were asked for. They come
// the most specific first. Without -L, only the most specific routes are printed, and likewise one domain.
func (p *printer) routing(all []routes.Data) {
	var zones []string
	closest := map[string]number.Range{} // by class
	for _, d := range all {
		if p.brief {
			continue
		}
		if len(d.Providers) > 0 && p.wants("aut-num") && p.isInScope(d.Numbers) {
			for some := range slices.Chunk(d.Providers, 10) {
				p.raw("% Providers of ", d.Numbers.String(), ": ", routes.JoinASNs(some), "\n")
			}
			p.raw("\n")
		}
		for _, o := range d.Objects() {
			if !o.Numbers.Contains(p.Range) || !p.wantsRouting(o.Class) || slices.Contains(zones, o.Key) {
				continue
			}
			if !p.isInScope(o.Numbers) { // a zone can be smaller than its prefix
				continue
			}
			if first, isFound := closest[o.Class]; isFound && first != o.Numbers && p.scope != 'L' {
				continue
			}
			closest[o.Class] = o.Numbers
			if o.Class == "domain" { // the most specific prefix has the zone
				zones = append(zones, o.Key)
			}
			p.routingObject(o)
		}
	}
}

// isInScope applies -x or -l to numbers that cover the query.
func (q *query) isInScope(numbers number.Range) bool {
	if numbers == q.Range {
		return q.scope != 'l'
	}
	return q.scope != 'x'
}

func (p *printer) routingObject(o routes.Object) {
	p.objects++
	p.b = rpsl.AppendObject(p.b, o.Class, o.Key, append(o.Attributes, attribute{Name: "source", Value: p.source}))
}
