package importer

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unique"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/number"
)

// routingClasses become routing fields, unless the operator accepts the loss of the class.
var routingClasses = []string{"route", "route6", "as-set", "domain"}

// A routingObject is a route, a domain, or the providers of an AS number.
type routingObject struct {
	routes.Data
	at     Place
	source source
}

// A routingRecord is what the import has for one prefix or AS number.
type routingRecord struct {
	routingObject
	// more has a page, or the names of imported sets.
	more map[string]string
}

// routingRecords are by their numbers.
type routingRecords map[number.Range]*routingRecord

func (all routingRecords) open(numbers number.Range, at Place) *routingRecord {
	if all[numbers] == nil {
		all[numbers] = &routingRecord{routingObject: routingObject{Data: routes.Data{Numbers: numbers}, at: at}}
	}
	return all[numbers]
}

// take removes the record for some numbers, and returns its fields together with others.
func (all routingRecords) take(numbers number.Range, others entry.Fields) entry.Fields {
	record := all[numbers]
	if record == nil {
		return others
	}
	delete(all, numbers)
	fields := record.Fields()
	maps.Copy(fields, record.more)
	maps.Insert(fields, others.All())
	return entry.NewFields(fields)
}

// values returns each value of an attribute, without its comment.
func (p *paragraph) values(name string) (values []string) {
	for line := range strings.SplitSeq(p.lines(name), "\n") {
		if value := rpsl.Uncomment(line); value != "" {
			values = append(values, value)
		}
	}
	return values
}

// addRouting keeps only what routers and name servers use of an object.
func (l *loader) addRouting(class, key string, p *paragraph) {
	// The old database hides such a route from queries. So it counts as absent, and a later dump that marks one withdraws it.
	if slices.ContainsFunc(p.values("rpki-ov-state"), func(state string) bool { return strings.EqualFold(state, "invalid") }) {
		l.report.Objects.LeftOut++
		l.lose(LossInvalidRoutes, p.at, Orphan, "the dump marks the route %.50q as RPKI-invalid, so it is left out: the feeds would make it valid", key)
		return
	}
	l.countUnkept(class, p)
	var d routes.Data
	var err error
	l.report.Objects.Routing++
	switch class {
	case "as-set":
		err = l.addSet(key, p)
	case "domain":
		d, err = readDomain(key, p)
	default:
		d, err = readRoute(key, p)
	}
	if err != nil {
		l.loseRouting(routingKey(class, key, p), fmt.Errorf("%s: %w", class, err))
	} else if class != "as-set" {
		l.routing = append(l.routing, routingObject{d, p.at, sourceOf(p)})
	}
}

// addProviders reads what follows rpsl.ProvidersOf, which counts as an object.
func (l *loader) addProviders(text string, at Place) {
	l.report.Objects.Read++
	l.report.Objects.Routing++
	customer, providers, _ := strings.Cut(text, ":")
	asn, err := routes.ParseASN(customer)
	o := routingObject{Data: routes.Data{Numbers: asn.Range()}, at: at, source: unique.Make("")}
	if err = cmp.Or(err, o.Read(routes.FieldProviders, providers)); err == nil && len(o.Providers) == 0 {
		err = errors.New("there are none")
	}
	if err != nil {
		l.loseRouting(LeftOut{Place: at}, fmt.Errorf("providers: %w", err))
	} else {
		l.routing = append(l.routing, o)
	}
}

// keptAttributes are those that an export gives back, by class. The source is that of the registry.
var keptAttributes = map[string][]string{
	"route":  {"source", "origin", routes.AttributeMaxLength},
	"route6": {"source", "origin", routes.AttributeMaxLength},
	"domain": {"source", "nserver", "ds-rdata"},
	"as-set": {"source", "members", routes.AttributeOwner},
}

// countUnkept counts the other attributes of a routing object.
func (l *loader) countUnkept(class string, p *paragraph) {
	for _, a := range p.attrs[1:] {
		name, value := string(p.name(a)), p.value(a)
		switch isKept := slices.Contains(keptAttributes[class], name); {
		case len(value) == 0:
		case !isKept && !l.omitsValue(name, p.at):
			l.count(LossRoutingAttributes, class+" "+name, p.at)
		case isKept && name == "nserver" && strings.Contains(rpsl.Uncomment(string(value)), " "):
			l.count(LossRoutingAttributes, "domain glue address", p.at)
		}
	}
}

// A source is the database that an object says it is from, in upper case. Millions of objects share a few.
type source = unique.Handle[string]

func sourceOf(p *paragraph) source { return unique.Make(strings.ToUpper(rpsl.Word(p.lines("source")))) }

// dropOtherSources leaves out the routing objects of databases that have none of the registry's numbers. Anyone
// can register a route in some, such as RIPE-NONAUTH, and here it would count as its holder's word.
func (l *loader) dropOtherSources(holdings []holding) {
	own := map[source]bool{unique.Make(""): true}
	for _, name := range l.options.OwnSources {
		own[unique.Make(strings.ToUpper(name))] = true
	}
	for _, h := range l.rows {
		own[unique.Make(strings.ToUpper(get(h.row, rpsl.FieldRegistry)))] = true
	}
	ofNetworks := l.sourcesOfNetworks(holdings)
	if len(ofNetworks) == 1 {
		maps.Copy(own, ofNetworks)
	}
	isAnswered := slices.ContainsFunc(l.options.OwnSources, func(name string) bool { return ofNetworks[unique.Make(strings.ToUpper(name))] })
	isOther := func(s source, at Place, key func() LeftOut) bool {
		// Only the operator knows which of several is the registry's. No consent covers that, or one stray network would end every route.
		if !own[s] && ofNetworks[s] && !isAnswered {
			l.report.add(at, Conflict, "the dump's networks are of several sources, so %.40q may not be the registry's own; name each that is with --own-source", s.Value())
			delete(ofNetworks, s)
		}
		if !own[s] {
			l.report.Objects.Routing--
			l.report.Objects.LeftOut++
			l.count(LossOtherSource, fmt.Sprintf("%.40q", s.Value()), at)
			if l.options.Stored != nil {
				l.foreign = append(l.foreign, Foreign{key(), s.Value()})
			}
		} else if s.Value() != "" {
			l.ownSources[s.Value()] = true
		}
		return !own[s]
	}
	l.routing = slices.DeleteFunc(l.routing, func(o routingObject) bool { return isOther(o.source, o.at, o.key) })
	l.sets = slices.DeleteFunc(l.sets, func(o setObject) bool { return isOther(o.source, o.at, o.key) })
}

// sourcesOfNetworks returns the sources that the objects inside holders' numbers name.
func (l *loader) sourcesOfNetworks(holdings []holding) map[source]bool {
	sources, none := map[source]bool{}, unique.Make("")
	for i := range l.objects {
		if o := &l.objects[i]; !sources[o.source] && o.source != none {
			if over := spans.Overlapping(holdings, o.Range); homeless(o, over) == "" && over[0].holder != nil {
				sources[o.source] = true
			}
		}
	}
	return sources
}

func (l *loader) loseRouting(o LeftOut, why error) {
	l.leaveOut(o, why.Error())
	l.report.Objects.Routing--
	l.report.Objects.LeftOut++
	l.lose(LossRouting, o.Place, Orphan, "the object cannot be imported: %v", why)
}

func readRoute(key string, p *paragraph) (d routes.Data, err error) {
	if d.Numbers, err = number.Parse(key); err != nil {
		return d, err
	}
	origin, err := routes.ParseASN(strings.Join(p.values("origin"), ", "))
	if err != nil {
		return d, fmt.Errorf("its origin %w", err)
	}
	maxLength, err := strconv.Atoi(cmp.Or(strings.Join(p.values(routes.AttributeMaxLength), ", "), "0"))
	if err != nil {
		return d, errors.New("its max-length is not one number")
	}
	route, err := routes.NewRoute(d.Numbers, origin, maxLength)
	d.Routes = []routes.Route{route}
	return d, err
}

func readDomain(key string, p *paragraph) (d routes.Data, err error) {
	if d.Numbers, err = routes.ParseZone(key); err != nil {
		return d, err
	}
	hosts := p.values("nserver")
	for i, value := range hosts {
		hosts[i], _, _ = strings.Cut(value, " ") // glue follows, which a name outside the zone does not need
	}
	if len(hosts) == 0 {
		return d, errors.New("it has no nserver")
	}
	err = cmp.Or(d.Read(routes.FieldNameServers, strings.Join(hosts, "\n")), d.Read(routes.FieldDS, strings.Join(p.values("ds-rdata"), "\n")))
	return d, err
}

// placeRouting gathers the objects by their numbers, which one holder must have.
func (l *loader) placeRouting(holdings []holding, paired map[string]*holder) routingRecords {
	l.dropOtherSources(holdings)
	records := routingRecords{}
	// Which of too many origins are lost must not depend on the order of the files.
	slices.SortStableFunc(l.routing, func(a, b routingObject) int {
		return cmp.Or(a.Numbers.Compare(b.Numbers), slices.CompareFunc(a.Routes, b.Routes, routes.Route.Compare))
	})
	for _, o := range l.routing {
		if _, err := soleHolder(holdings, o.Numbers); err != nil {
			l.loseRouting(o.key(), err)
			continue
		}
		switch record := records.open(o.Numbers, o.at); {
		case len(o.Routes) > 0 && len(record.Routes) == mostOrigins:
			l.loseRouting(o.key(), fmt.Errorf("%s has over %d origins", o.Numbers, mostOrigins))
		case len(o.Routes) > 0:
			record.Routes = slices.Compact(append(record.Routes, o.Routes...))
		case len(o.Providers) > 0 && record.Providers == nil:
			record.Providers = o.Providers
		case !slices.Equal(record.Providers, o.Providers):
			l.report.add(o.at, Conflict, "%s has two lists of providers; remove one", o.Numbers)
		case record.NameServers == nil:
			record.NameServers, record.DS = o.NameServers, o.DS
		case !slices.Equal(record.NameServers, o.NameServers) || !slices.Equal(record.DS, o.DS):
			l.report.add(o.at, Conflict, "%s is delegated twice, and differently; remove one", routes.ZoneName(o.Numbers))
		}
	}
	l.placeSets(records, holdings, paired)
	return records
}

// mostOrigins fit an entry beside the largest inetnum.
const mostOrigins = 256

func soleHolder(holdings []holding, numbers number.Range) (*holder, error) {
	over := spans.Overlapping(holdings, numbers)
	if why := homeless(&object{Range: numbers}, over); why != "" {
		return nil, fmt.Errorf("%s %s", numbers, why)
	}
	if over[0].holder == nil {
		return nil, fmt.Errorf("%s is in the free pool", numbers)
	}
	return over[0].holder, nil
}
