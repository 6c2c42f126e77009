package rdap

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/reading"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

func pathOf(r number.Range) string {
	if r.Family == number.ASN {
		return "/autnum/" + strings.ReplaceAll(r.String(), "AS", "")
	}
	return "/ip/" + r.String()
}

// extent writes what every ip network and autnum has (RFC 9083, 5.4 and 5.5).
func (w *writer) extent(r number.Range, handle string) {
	if r.Family == number.ASN {
		w.member("objectClassName", "autnum")
		w.number("startAutnum", r.First.Lo)
		w.number("endAutnum", r.Last.Lo)
	} else {
		w.member("objectClassName", "ip network")
		w.addresses(r)
	}
	w.member("handle", handle)
}

// span stands for numbers that the registry has some of, in no one registration
// (NRO profile, 6.1.1).
func (w *writer) span(r number.Range) {
	w.extent(r, r.String())
	w.raw(`,"status":["administrative"],"links":[`)
	w.link("self", pathOf(r), pathOf(r))
	w.raw(`],"remarks":[{"title":"No Single Registration","description":["Some or all of these numbers are registered here. Ask for fewer."]}]`)
}

// object writes the members of objects[i], which is at place p.
func (w *writer) object(objects []reading.Object, i int, p place) {
	o := objects[i]
	r, fields := o.Range, reading.Usable(o.Fields)
	w.extent(r, p.handle)
	w.member("name", rpsl.Name(cmp.Or(fields["netname"], fields["as-name"], fields["name"])))
	w.member("type", rpsl.Word(cmp.Or(fields["status"], fields[rpsl.FieldStatus], o.Name.Kind.String())))
	w.member("country", cmp.Or(rpsl.Country(fields["country"]), rpsl.Country(fields[rpsl.FieldCountry])))
	if o.Holder != nil && o.Holder.ID == entry.Pool {
		w.raw(`,"status":["administrative"]`) // NRO profile, 4.5
	} else {
		w.raw(`,"status":["active"]`)
	}
	self := pathOf(r) + p.query
	w.raw(`,"links":[`)
	w.link("self", self, self)
	var up place
	if parent := parentOf(objects, i); parent >= 0 {
		up = placeOf(objects, parent)
		w.link("up", self, pathOf(objects[parent].Range)+up.query)
	}
	if feed := geofeed(fields); feed != "" && r.Family != number.ASN { // RFC 9877, 2.2
		w.raw(`,{"value":"`, w.base, self, `","rel":"geofeed","type":"application/geofeed+csv"`)
		w.member("href", feed)
		w.raw("}")
	}
	w.raw("]")
	if r.Family != number.ASN {
		w.member("parentHandle", up.handle)
	}
	w.events(fields, o.StaleDates)
	w.remarks(o.Origin, "", o.Fields)
}

func (w *writer) addresses(r number.Range) {
	version := "v4"
	if r.Family == number.IPv6 {
		version = "v6"
	}
	address := func(before string, n number.Number) {
		w.raw(before, `:"`)
		w.b = append(r.Family.Addr(n).AppendTo(w.b), '"')
	}
	address(`,"startAddress"`, r.First)
	address(`,"endAddress"`, r.Last)
	w.member("ipVersion", version)
	w.raw(`,"cidr0_cidrs":[`)
	for _, block := range r.Prefixes() {
		w.next()
		w.raw(`{"`, version)
		address(`prefix"`, block.First)
		w.number("length", uint64(block.CommonBits()))
		w.raw("}")
	}
	w.raw("]")
}

// events come from fields, because the log holds no clock.
func (w *writer) events(fields map[string]string, stale state.StaleDates) {
	opened := false
	event := func(action string, date time.Time) {
		if date.IsZero() {
			return
		}
		if !opened {
			w.raw(`,"events":[`)
			opened = true
		}
		w.next()
		w.raw(`{"eventAction":"`, action, `","eventDate":"`)
		w.b = append(date.AppendFormat(w.b, time.RFC3339), `"}`...)
	}
	registered, changed := dates(fields, stale)
	event("registration", registered)
	event("last changed", changed)
	if opened {
		w.raw("]")
	}
}

// remarks shows every field under its name. No name has a capital letter, so
// none can pass for the registry's own remark.
func (w *writer) remarks(origin state.Origin, custody string, fields map[string]string) {
	w.raw(`,"remarks":[{"title":"Origin","description":["`)
	w.b = append(reading.AppendOrigin(w.b, origin), `"]}`...)
	if custody != "" {
		w.raw(`,{"title":"Custodial"`)
		w.lines("description", custody)
		w.raw("}")
	}
	if len(w.routing) > 0 {
		w.raw(`,{"title":"Routing"`)
		w.lines("description", strings.Join(w.routing, "\n"))
		w.raw("}")
	}
	names := make([]string, 0, 32)
	for name := range fields {
		if !rpsl.RowField(name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	for _, name := range names {
		w.raw(",{")
		w.member("title", name)
		w.lines("description", fields[name])
		w.raw("}")
	}
	w.raw("]")
}
