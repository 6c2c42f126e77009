package rdap

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/reading"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

const (
	abuseField = reading.AbuseField
	// abusePrefix and a range name the entity for a record's own abuse mailbox.
	// No holder's handle has a colon.
	abusePrefix = "abuse:"
)

// afterAutnums is the cursor at which a holder's networks begin.
var afterAutnums = string(entry.Name{Range: number.Single(number.ASN, number.ASN.All().Last)}.Append(nil))

// entityPath goes by id, since a handle can move or be shared.
func entityPath(id entry.HolderID) string { return "/entity/" + id.String() }

// holder answers for a holder, with a page of its holdings.
func (w *writer) holder(r *reading.Reading, key, query string) (int, string) {
	key = state.HolderName(key)
	q, err := state.ParseQuery("holdings:" + key)
	if err != nil {
		return http.StatusBadRequest, err.Error()
	}
	arguments, _ := url.ParseQuery(query) // RFC 7480, 4.3: unknown parameters are ignored
	after, err := hex.DecodeString(arguments.Get("cursor"))
	q.After = string(after)
	if err != nil || q.Check() != nil {
		return http.StatusBadRequest, "The cursor must come from the previous page's next link."
	}
	objects, a := r.Held(q)
	if len(a.Ambiguous) > 0 {
		return http.StatusNotFound, fmt.Sprintf("Several holders have that handle. Ask for one by its id: %v", a.Ambiguous)
	}
	if a.Holder == nil && q.Handle != "" {
		return http.StatusNotFound, fmt.Sprintf("No holder has the handle %q. %s", key, state.OnlyHandleDenied)
	}
	if a.Holder == nil {
		return http.StatusNotFound, fmt.Sprintf("No holder is named %q.", key)
	}
	w.entity(a.Holder, true, a.Next)
	autnums, networks := lists(r, objects, a)
	w.holdings("networks", networks)
	w.holdings("autnums", autnums)
	w.truncated = a.Next != nil || q.After != ""
	return http.StatusOK, ""
}

// lists divides a page of holdings. Autnums come first, but an entity that has
// networks must show one (NRO profile, 5.1.2). So if autnums fill the first page,
// the first network moves there.
func lists(r *reading.Reading, objects []reading.Object, a *state.Answer) (autnums, networks []reading.Object) {
	split := slices.IndexFunc(objects, func(o reading.Object) bool { return o.Range.Family != number.ASN })
	if split < 0 {
		split = len(objects)
	}
	autnums, networks = objects[:split], objects[split:]
	switch after := a.Query.After; {
	case after == "" && a.Next != nil && len(networks) == 0:
		networks, _ = r.Held(state.Query{Kind: state.QueryHoldings, Holder: a.Holder.ID, After: afterAutnums, Limit: 1})
	case after != "" && len(networks) > 0:
		if last, _ := number.Decode([]byte(after[1:])); last.Family == number.ASN {
			networks = networks[1:]
		}
	}
	return autnums, networks
}

// holdings leaves out an empty list, as the NRO profile demands (5.1.2).
func (w *writer) holdings(name string, list []reading.Object) {
	if len(list) == 0 {
		return
	}
	w.key(name)
	w.raw("[")
	for _, o := range list {
		w.next()
		w.raw("{")
		o.Fields, o.StaleDates = nil, state.StaleDates{}
		p := place{o.Range.String(), queryFor(o)} // an assignment may fill the holding
		w.object([]reading.Object{o}, 0, p)
		w.raw("}")
	}
	w.raw("]")
}

// entities writes an object's registrant and abuse contact, as far as it has them.
func (w *writer) entities(objects []reading.Object, i int, holder *state.Holder) {
	contact := reading.AbuseContact(objects, i)
	own := contact >= 0
	if objects[i].Holder == nil { // it has the numbers that were asked for, but is not shown to have all of the object
		holder = nil
	}
	if holder == nil && !own {
		return
	}
	w.raw(`,"entities":[`)
	if holder != nil {
		w.raw("{")
		w.entity(holder, !own, nil)
		w.raw("}")
	}
	if own {
		w.next()
		w.raw("{")
		w.abuse(objects, contact)
		w.raw("}")
	}
	w.raw("]")
}

// abuseOf answers the self link of an abuse contact.
func (w *writer) abuseOf(r *reading.Reading, key string) (int, string) {
	numbers, err := number.ParseQuery(key)
	if err != nil {
		return http.StatusBadRequest, err.Error()
	}
	objects, _ := r.Covering(numbers)
	i := w.chosen(objects)
	if i < 0 || objects[i].Range != numbers || reading.Mailbox(objects[i].Fields) == "" {
		return http.StatusNotFound, fmt.Sprintf("No record for exactly %s has an abuse mailbox of its own.", numbers)
	}
	w.abuse(objects, i)
	return http.StatusOK, ""
}

func (w *writer) abuse(objects []reading.Object, i int) {
	o, p := objects[i], placeOf(objects, i)
	handle := abusePrefix + p.handle
	self := "/entity/" + url.PathEscape(abusePrefix+o.Range.String()) + p.query
	w.member("objectClassName", "entity")
	w.member("handle", handle)
	w.raw(`,"roles":["abuse"],"links":[`)
	w.link("self", self, self)
	w.raw("]")
	w.card("Abuse contact", "group", map[string]string{abuseField: reading.Mailbox(o.Fields)})
}

// entity writes the members of a holder (RFC 9083, 5.1). With abuse, it takes
// that role too if it has a mailbox for it.
func (w *writer) entity(h *state.Holder, abuse bool, next *state.Query) {
	name := reading.Party{ID: h.ID, Handle: h.Handle}.Name()
	self, usable := entityPath(h.ID), reading.Usable(h.Fields)
	w.member("objectClassName", "entity")
	w.member("handle", name)
	w.raw(`,"roles":["registrant"`)
	if abuse && usable[abuseField] != "" {
		w.raw(`,"abuse"`)
	}
	w.raw(`],"links":[`)
	w.link("self", self, self)
	if next != nil {
		w.link("next", self, self+"?cursor="+hex.EncodeToString([]byte(next.After)))
	}
	w.raw("]")
	w.card(rpsl.Name(cmp.Or(h.Fields["org-name"], h.Fields["name"], name)), "org", usable)
	w.events(usable, h.StaleDates)
	w.remarks(h.Origin, reading.Custody(h), h.Fields)
}

// card writes a jCard (RFC 7095). The NRO profile has no type for an abuse
// mailbox (5.1.1), so that is the first and the preferred address.
func (w *writer) card(name, kind string, fields map[string]string) {
	w.raw(`,"vcardArray":["vcard",[["version",{},"text","4.0"],["kind",{},"text","`, kind, `"],["fn",{},"text",`)
	w.text(name)
	w.raw("]")
	if address := fields["address"]; address != "" {
		w.raw(`,["adr",{`)
		w.member("label", address)
		w.raw(`},"text",["","","","","","",""]]`)
	}
	for _, p := range [...]struct{ field, property string }{
		{abuseField, `"email",{"pref":"1"}`}, {"e-mail", `"email",{}`}, {"phone", `"tel",{"type":"voice"}`}, {"fax-no", `"tel",{"type":"fax"}`},
	} {
		for line := range strings.Lines(fields[p.field]) {
			if text := rpsl.Name(line); text != "" {
				w.raw(",[", p.property, `,"text",`)
				w.text(text)
				w.raw("]")
			}
		}
	}
	w.raw("]]")
}
