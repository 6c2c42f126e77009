package rdap

import (
	"fmt"
	"net/http"
	"strings"

	"meridian.example/cadastre/internal/node/server/reading"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/number"
)

// maxName is the longest domain name, with its last dot.
const maxName = 254

// zoneAround returns the reverse zone with a name, or else the smallest around it.
func zoneAround(name string) (number.Range, bool) {
	for more := len(name) <= maxName; more; _, name, more = strings.Cut(name, ".") {
		if zone, err := routes.ParseZone(name); err == nil {
			return zone, true
		}
	}
	return number.Range{}, false
}

func zonePath(zone number.Range) string {
	return "/domain/" + strings.TrimSuffix(routes.ZoneName(zone), ".")
}

// domain writes the delegation of a reverse zone (RFC 9083, 5.3), or else that of its closest encloser (NRO profile, 6.2).
func (w *writer) domain(r *reading.Reading, key string) (status int, say string) {
	zone, ok := zoneAround(key)
	if !ok {
		return http.StatusNotImplemented, "This service has only reverse domains, such as 2.0.192.in-addr.arpa."
	}
	d, holder := r.Delegation(zone)
	if registry, base := reading.Departed(holder); registry != "" {
		return w.refer(zone, zonePath(zone), registry, base)
	}
	if len(d.NameServers) == 0 {
		return http.StatusNotFound, strings.TrimSuffix(routes.ZoneName(zone), ".") + " is not delegated here."
	}
	name, self := routes.ZoneName(d.Numbers), zonePath(d.Numbers) // every ldhName ends in a dot (NRO profile, 3.1)
	w.raw(`,"objectClassName":"domain","handle":"`, strings.TrimSuffix(name, "."), `","ldhName":"`, name, `","nameservers":[`)
	for _, host := range d.NameServers {
		w.next()
		w.raw(`{"objectClassName":"nameserver"`)
		w.member("ldhName", host+".")
		w.raw("}")
	}
	w.raw(`],"secureDNS":{"delegationSigned":`, fmt.Sprint(len(d.DS) > 0), `,"dsData":[`)
	for _, ds := range d.DS {
		parts := strings.Fields(ds) // three numbers, and hex
		w.next()
		w.raw(`{"keyTag":`, parts[0], `,"algorithm":`, parts[1], `,"digestType":`, parts[2], `,"digest":"`, parts[3], `"}`)
	}
	w.raw(`]},"links":[`)
	w.link("self", self, self)
	w.link("related", self, pathOf(d.Numbers))
	w.raw(`],"entities":[{`)
	w.entity(holder, true, nil)
	w.raw(`}],"network":{`) // NRO profile, 5.2
	if objects, _ := r.Covering(d.Numbers); len(objects) > 0 {
		w.object(objects, 0, placeOf(objects, 0))
		w.entities(objects, 0, holder)
	} else {
		w.span(d.Numbers)
	}
	w.raw("}")
	return http.StatusOK, ""
}
