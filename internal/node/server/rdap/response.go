package rdap

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/reading"
	"meridian.example/cadastre/number"
)

const (
	mediaType   = "application/rdap+json"
	conformance = `"rdap_level_0","cidr0","nro_rdap_profile_0","nro_rdap_profile_asn_hierarchical_0","cadastre0"`
	hostBytes   = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789.-_:[]"

	help = `/domain/ZONE gives the delegation of a reverse zone.
/ip/ADDRESS, /ip/PREFIX/LENGTH and /ip/FIRST-LAST give the most specific network that covers them.
/autnum/NUMBER gives an AS number, written with or without AS.
/entity/HANDLE gives a holder, by handle or id, and a page of what it holds.
To check a response, save it and run: cadastre verify --trust TRUSTFILE FILE`
)

var poolPath = entityPath(entry.Pool)

// appendResponse appends the response to r's request, a URL, and returns its status and Location.
func appendResponse(b []byte, r *reading.Reading) (_ []byte, status int, location string) {
	w := writer{b: b}
	w.raw(`{"rdapConformance":[`, conformance, `]`)
	status, why := w.answer(r)
	if status != http.StatusOK {
		w.failure(status, why)
	}
	w.service(r.Service)
	w.raw(`,{"title":"Checkpoint","description":["Proven at checkpoint `, r.Checkpoint, `, cosigned `, r.Cosigned, `."]}`)
	if r.Alarm != "" {
		w.raw(`,{"title":"Alarm"`)
		w.lines("description", r.Alarm)
		w.raw("}")
	}
	if r.Warning != "" {
		w.raw(`,{"title":"Registry Fenced"`)
		w.lines("description", r.Warning)
		w.raw("}")
	}
	if w.truncated { // NRO profile, 8
		w.raw(`,{"title":"More Holdings","type":"object truncated due to excessive load",`,
			`"description":["This is one page of what the holder holds. Every page but the last has a next link."]}`)
	}
	if status == http.StatusOK && why != "" {
		w.raw(`,{"title":"Help"`)
		w.lines("description", why)
		w.raw("}")
	}
	w.raw(`],"cadastre0_checkpoint":"`, r.Checkpoint, `","cadastre0_proof":{"head":"`, r.Packed, `","answer":"`)
	w.b = base64.StdEncoding.AppendEncode(w.b, r.Proof())
	w.raw("\"}}\n")
	return w.b, status, w.location
}

// appendRefusal appends a response that declines to read the registry, and so has no proof.
func appendRefusal(b []byte, request string, service reading.Service, status int, why string) []byte {
	w := writer{b: b}
	w.locate(request)
	w.raw(`{"rdapConformance":[`, conformance, `]`)
	w.failure(status, why)
	w.service(service)
	w.raw("]}\n")
	return w.b
}

// service writes port43 and opens the notices, with the two that every response
// must have (NRO profile, 4.3).
func (w *writer) service(s reading.Service) {
	w.member("port43", s.Port43)
	w.raw(`,"notices":[`)
	w.notice("Terms of Service", "The data is public. Holders write their own fields, and answer for them.", "terms-of-service", s.Terms, "/help")
	w.notice("Inaccuracy Reporting", "Report wrong data to its holder, or else to the registry.", "inaccuracy-report", s.Inaccuracy, poolPath)
}

// locate takes the base of links from a request's URL, and returns what follows it.
func (w *writer) locate(request string) (rest string, ok bool) {
	scheme, rest, isURL := strings.Cut(request, "://")
	host, rest, _ := strings.Cut(rest, "/")
	if !isURL || scheme != "http" && scheme != "https" || len(host) > 260 || strings.Trim(host, hostBytes) != "" {
		return "", false
	}
	w.base = request[:len(scheme)+len("://")+len(host)]
	if root, below, ok := strings.Cut(rest, rootEnd); ok {
		if CheckRoot("/"+root) != nil {
			return "", false
		}
		w.base += "/" + root
		rest = strings.TrimPrefix(below, "/")
	}
	return rest, true
}

func (w *writer) failure(status int, why string) {
	w.number("errorCode", uint64(status))
	w.member("title", http.StatusText(status))
	w.lines("description", why)
}

// answer writes the object that was asked for, or else returns what to say instead.
func (w *writer) answer(r *reading.Reading) (status int, say string) {
	rest, ok := w.locate(r.Request)
	if !ok {
		return http.StatusBadRequest, "The Host header is not a host name."
	}
	path, query, _ := strings.Cut(rest, "?")
	path = strings.TrimLeft(path, "/") // a client's base URL may end in a slash of its own
	if query != "" {
		arguments, _ := url.ParseQuery(query) // RFC 7480, 4.3: unknown parameters are ignored
		w.record = arguments.Get(recordParameter)
	}
	kind, escaped, _ := strings.Cut(strings.TrimSuffix(path, "/"), "/")
	key, err := url.PathUnescape(escaped)
	if err != nil {
		return http.StatusBadRequest, "The path has a malformed %-escape."
	}
	switch kind {
	case "", "help":
		if key == "" {
			return http.StatusOK, help
		}
	case "domain":
		return w.domain(r, key)
	case "ip", "autnum":
		return w.numbers(r, kind, key)
	case "entity":
		if numbers, ok := strings.CutPrefix(key, abusePrefix); ok {
			return w.abuseOf(r, numbers)
		}
		return w.holder(r, key, query)
	case "domains", "nameserver", "nameservers", "entities", "ips", "autnums":
		return http.StatusNotImplemented, "This service has only ip, autnum, domain and entity lookups. See /help." // RFC 9082, 1
	}
	return http.StatusBadRequest, "That is not an RDAP query. See /help."
}

func (w *writer) numbers(r *reading.Reading, kind, key string) (int, string) {
	if address, zone, ok := strings.Cut(key, "%"); ok && strings.Contains(address, ":") { // RFC 9082, 3.1.1: a zone is ignored
		key = address
		if strings.Contains(zone, "/") {
			key += zone[strings.Index(zone, "/"):]
		}
	}
	numbers, err := number.ParseQuery(key)
	if err != nil {
		return http.StatusBadRequest, err.Error()
	}
	if (numbers.Family == number.ASN) != (kind == "autnum") {
		return http.StatusBadRequest, fmt.Sprintf("Ask for %s at %s.", numbers, pathOf(numbers))
	}
	objects, holder := r.Covering(numbers)
	if registry, base := reading.Departed(holder); registry != "" {
		return w.refer(numbers, pathOf(numbers), registry, base)
	}
	if len(objects) == 0 {
		if numbers.First == numbers.Last || !r.Overlaps(numbers) {
			return http.StatusNotFound, fmt.Sprintf("Nothing of %s is registered here.", numbers)
		}
		w.span(numbers)
		return http.StatusOK, ""
	}
	i := w.chosen(objects)
	if i < 0 {
		return http.StatusNotFound, fmt.Sprintf("No record %.100q covers %s.", w.record, numbers)
	}
	p := placeOf(objects, i)
	if w.record != "" {
		p.query = queryFor(objects[i])
	}
	for _, d := range r.Routing(numbers, holder) {
		w.routing = append(w.routing, d.Lines()...)
	}
	w.object(objects, i, p)
	w.routing = nil
	w.entities(objects, i, holder)
	return http.StatusOK, ""
}
