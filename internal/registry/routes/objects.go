package routes

import (
	"slices"
	"strconv"
	"strings"

	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/number"
)

// Attributes that RPSL lacks, which a dump has so that an import of it loses nothing.
const (
	// AttributeMaxLength is the name that IRRd gives it.
	AttributeMaxLength = "max-length"
	// AttributeOwner is the AS number that has a set whose name does not begin with it.
	AttributeOwner = "owner-as"
)

// An Object is a route, route6, domain or as-set of RPSL.
type Object struct {
	Class, Key string
	Attributes []rpsl.Attribute[string]
	// Numbers are those that it is about.
	Numbers number.Range
}

func (o *Object) add(name string, values ...string) {
	for _, value := range values {
		o.Attributes = append(o.Attributes, rpsl.Attribute[string]{Name: name, Value: value})
	}
}

// Objects returns d as RPSL, which has no class for providers.
func (d Data) Objects() (objects []Object) {
	for _, r := range d.Routes {
		o := Object{Class: "route", Key: r.Prefix.String(), Numbers: d.Numbers}
		if r.Prefix.Addr().Is6() {
			o.Class = "route6"
		}
		if o.add("origin", r.Origin.String()); int(r.MaxLength) > r.Prefix.Bits() {
			o.add(AttributeMaxLength, strconv.Itoa(int(r.MaxLength)))
		}
		objects = append(objects, o)
	}
	if len(d.NameServers) > 0 {
		for _, zone := range Zones(d.Numbers) {
			o := Object{Class: "domain", Key: strings.TrimSuffix(ZoneName(zone), "."), Numbers: zone}
			o.add("nserver", d.NameServers...)
			o.add("ds-rdata", d.DS...)
			objects = append(objects, o)
		}
	}
	for i, stored := range d.Sets {
		set := stored.shown()
		o := Object{Class: "as-set", Key: set.Name, Numbers: d.Numbers}
		if _, _, err := ParseSetName(set.Name); err != nil {
			o.add(AttributeOwner, d.Numbers.String())
		}
		for some := range slices.Chunk(set.Members, 5) { // five of the longest names fit a line of WHOIS
			o.add("members", strings.Join(some, ", "))
		}
		if len(set.Pages) > 0 {
			o.add("remarks", "It has more members. To list them, run: cadastre route as-set show "+set.Name)
		}
		if o.add("remarks", stored.caveats()...); d.MoreSets && i == len(d.Sets)-1 {
			o.add("remarks", d.moreSets())
		}
		objects = append(objects, o)
	}
	return objects
}
