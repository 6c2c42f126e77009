package inforce

import (
	"fmt"
	"maps"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
)

// After returns what would count in d's place once a record change or a transfer is applied.
func After(d routes.Data, op entry.Op) routes.Data {
	next := routes.Data{Numbers: d.Numbers}
	switch op := op.(type) {
	case *entry.Transfer:
		if op.Range.Overlaps(d.Numbers) {
			return next
		}
	case *entry.RecordOp:
		if op.Name != Name(d.Numbers) || op.Holder == entry.Pool {
			return d
		}
		was, is := d.Fields(), map[string]string{}
		if !op.Replaces() {
			maps.Copy(is, was)
		}
		maps.Insert(is, op.Fields.All())
		for _, name := range slices.Sorted(maps.Keys(is)) {
			if op.Addresses == d.Numbers || is[name] == was[name] {
				_ = next.Read(name, is[name]) // a bad value says nothing
			}
		}
		return next.WithoutEnded()
	}
	return d
}

// Harms says what op would end of a holder's data, which must include all that covers the numbers of op.
func Harms(before []routes.Data, op entry.Op) (harms []string) {
	var standing []routes.Route
	var changed [][2]routes.Data
	for _, was := range before {
		is := After(was, op)
		standing = append(standing, is.Routes...)
		changed = append(changed, [2]routes.Data{was, is})
	}
	for _, pair := range changed {
		was, is := pair[0], pair[1]
		for _, route := range was.Routes {
			if harm := harmTo(route, standing); harm != "" {
				harms = append(harms, harm)
			}
		}
		if len(was.NameServers) > 0 && len(is.NameServers) == 0 {
			harms = append(harms, fmt.Sprintf("it ends the reverse DNS of %s", was.Numbers))
		} else if len(was.DS) > 0 && len(is.DS) == 0 {
			harms = append(harms, fmt.Sprintf("it ends DNSSEC for the reverse DNS of %s", was.Numbers))
		}
		if gone := slices.DeleteFunc(slices.Clone(was.Providers), func(p routes.ASN) bool { return slices.Contains(is.Providers, p) }); len(gone) > 0 {
			harms = append(harms, fmt.Sprintf("%s would no longer name these providers: %s", was.Numbers, routes.JoinASNs(gone)))
		}
		for _, set := range was.Sets {
			if _, stays := is.Set(set.Name); !stays {
				harms = append(harms, "it ends the set "+set.Name)
			}
		}
	}
	return append(harms, hiddenZones(before, op)...)
}

// Delegates reports whether op gives a prefix name servers.
func Delegates(op *entry.RecordOp) bool {
	return len(After(routes.Data{Numbers: op.Name.Range}, op).NameServers) > 0
}

// hiddenZones says which delegations op would leave below another, where no resolver finds them (RFC 1034, 4.2.1).
func hiddenZones(before []routes.Data, op entry.Op) (harms []string) {
	record, ok := op.(*entry.RecordOp)
	if !ok || !Delegates(record) {
		return nil
	}
	for _, other := range before {
		above, below := other.Numbers, record.Name.Range
		if below.Contains(above) {
			above, below = below, above
		}
		if len(other.NameServers) > 0 && above.Contains(below) && routes.Zones(above)[0].CommonBits() < routes.Zones(below)[0].CommonBits() {
			harms = append(harms, fmt.Sprintf("the registry's zones will LEAVE OUT the reverse DNS of %s, so the name servers of %s must delegate it", below, above))
		}
	}
	return harms
}

// harmTo judges as a router does (RFC 6811, 2): what no route allows is invalid if any route covers it.
func harmTo(route routes.Route, standing []routes.Route) string {
	if route.IsAllowed(func(part routes.Route) bool { return routes.AnyImplies(standing, part) }) {
		return ""
	}
	cover := slices.IndexFunc(standing, func(r routes.Route) bool { return r.Covers(route) })
	if cover < 0 || route.Origin == 0 {
		return "it ends " + route.String()
	}
	return fmt.Sprintf("it ends %s, and announcements that relied on it become INVALID, since %s still covers them", route, standing[cover])
}

// EndedWithParts returns the routes of d that op would end or shorten, and that allow parts of their prefix too.
func EndedWithParts(d routes.Data, op entry.Op) []routes.Route {
	left := After(d, op).Routes
	return slices.DeleteFunc(slices.Clone(d.Routes), func(route routes.Route) bool {
		return route.Origin == 0 || int(route.MaxLength) == route.Prefix.Bits() || harmTo(route, left) == ""
	})
}

// InvalidParts says which announcements that the ended routes allow become invalid, because
// a more specific route stands. Before must include all the data that overlaps those routes.
func InvalidParts(ended []routes.Route, before []routes.Data, op entry.Op) (harms []string) {
	var standing []routes.Route
	for _, was := range before {
		standing = append(standing, After(was, op).Routes...)
	}
	for _, route := range ended {
		for _, inner := range standing {
			part := routes.Route{Prefix: inner.Prefix, Origin: route.Origin, MaxLength: route.MaxLength}
			if inner.Prefix != route.Prefix && route.Covers(inner) && inner.Prefix.Bits() <= int(route.MaxLength) && harmTo(part, standing) != "" {
				harms = append(harms, fmt.Sprintf("announcements within %s that relied on %s become INVALID, since %s still covers them", inner.Prefix, route, inner))
			}
		}
	}
	return harms
}
