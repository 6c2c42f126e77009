package rdap

import (
	"fmt"
	"net/http"
	"strings"

	"meridian.example/cadastre/internal/node/server/reading"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/number"
)

// domain writes the delegation of a reverse zone (RFC 9083, 5.3).
func (w *writer) domain(r *reading.Reading, zone number.Range) (status int, say string) {
	name := strings.TrimSuffix(routes.ZoneName(zone), ".")
	d, holder := r.Delegation(zone)
	if registry, base := reading.Departed(holder); registry != "" {
		return w.refer(zone, "/domain/"+name, registry, base)
	}
	if len(d.NameServers) == 0 {
		return http.StatusNotFound, name + " is not delegated here."
	}
	w.raw(`,"objectClassName":"domain","handle":"`, name, `","ldhName":"`, name, `","nameservers":[`)
	for _, host := range d.NameServers {
		w.next()
		w.raw(`{"objectClassName":"nameserver"`)
		w.member("ldhName", host)
		w.raw("}")
	}
	w.raw(`],"secureDNS":{"delegationSigned":`, fmt.Sprint(len(d.DS) > 0), `,"dsData":[`)
	for _, ds := range d.DS {
		parts := strings.Fields(ds) // three numbers, and hex
		w.next()
		w.raw(`{"keyTag":`, parts[0], `,"algorithm":`, parts[1], `,"digestType":`, parts[2], `,"digest":"`, parts[3], `"}`)
	}
	w.raw(`]},"links":[`)
	w.link("self", "/domain/"+name, "/domain/"+name)
	w.link("related", "/domain/"+name, pathOf(zone))
	w.raw(`],"entities":[{`)
	w.entity(holder, true, nil)
	w.raw("}]")
	return http.StatusOK, ""
}
