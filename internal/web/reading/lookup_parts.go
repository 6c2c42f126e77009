package reading

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/answers"
	"meridian.example/cadastre/internal/registry/headline"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/state"
)

type Holder struct {
	Party     Party     `json:"party"`
	Fields    []Field   `json:"fields"`
	Origin    string    `json:"origin"`
	Custodial bool      `json:"custodial,omitempty"`
	Signing   string    `json:"signing,omitempty"`
	Contacts  []Contact `json:"contacts,omitempty"`
}

type Contact struct {
	Key       string   `json:"key"`
	Roles     string   `json:"roles"`
	RoleNames []string `json:"roleNames"`
	Range     string   `json:"range,omitempty"`
	Origin    string   `json:"origin"`
}

func holderOf(h *state.Holder, withContacts bool) *Holder {
	fields := maps.Clone(h.Fields)
	delete(fields, entry.FieldHandle)
	shown := &Holder{Party: partyOf(h), Fields: fieldsOf(fields), Origin: answers.Origin(h.Origin), Custodial: h.Custodial}
	if !withContacts {
		return shown
	}
	shown.Signing = fmt.Sprintf("Signatures needed: %d for a transfer, and %d for a change of contacts. No order of the trustees can act for this holder.", h.TransferThreshold, h.ManageThreshold)
	if h.LastResort {
		shown.Signing = fmt.Sprintf("Signatures needed: %d for a transfer, and %d for a change of contacts. The trustees are its last resort.", h.TransferThreshold, h.ManageThreshold)
	}
	for _, c := range h.Contacts {
		contact := Contact{Key: c.Key.String(), Roles: headline.Roles(c.Roles.Within(c.Range)), RoleNames: []string{}, Origin: answers.Origin(c.Origin)}
		if c.Roles != 0 {
			contact.RoleNames = strings.Split(c.Roles.String(), ",")
		}
		if c.Range.Valid() {
			contact.Range = c.Range.String()
		}
		shown.Contacts = append(shown.Contacts, contact)
	}
	return shown
}

type Field struct {
	Name  string `json:"name"`
	Value string `json:"value"`
}

func fieldsOf(fields map[string]string) []Field {
	list := []Field{}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		list = append(list, Field{name, fields[name]})
	}
	return list
}

type Holding struct {
	Numbers string `json:"numbers"`
	Holder  Party  `json:"holder"`
	Origin  string `json:"origin"`
}

func holdingsOf(a *client.Answer) (list []Holding) {
	all := a.Holdings
	if a.Holding != nil {
		all = []state.Holding{*a.Holding}
	}
	for _, h := range all {
		party := partyWith(h.Holder, h.Handle)
		if a.Holder != nil && a.Holder.ID == h.Holder {
			party = partyOf(a.Holder)
		}
		list = append(list, Holding{h.Range.String(), party, answers.Origin(h.Origin)})
	}
	return list
}

type RegisteredRecord struct {
	Title   string  `json:"title"`
	Numbers string  `json:"numbers"`
	Holding bool    `json:"holding,omitempty"`
	Range   string  `json:"range"`
	At      string  `json:"at,omitempty"`
	Fields  []Field `json:"fields"`
	Origin  string  `json:"origin"`
}

// recordsOf leaves out the routing fields, which may not be in force.
func recordsOf(pieces []state.Record) (list []RegisteredRecord) {
	for _, p := range inforce.Describing(pieces) {
		record := RegisteredRecord{
			Title: answers.Title(p), Numbers: p.Range.String(), Holding: p.Name.Kind == entry.KindHolding, Range: p.Name.Range.String(),
			Fields: fieldsOf(p.Fields), Origin: answers.Origin(p.Origin),
		}
		if p.Range != p.Name.Range {
			record.At = record.Numbers
		}
		list = append(list, record)
	}
	return list
}

type Routing struct {
	Numbers string   `json:"numbers"`
	Routes  []Route  `json:"routes,omitempty"`
	Other   []string `json:"other,omitempty"`
}

type Route struct {
	Prefix    string `json:"prefix"`
	Origin    string `json:"origin"`
	MaxLength uint8  `json:"maxLength"`
}

func routingOf(all []routes.Data) (list []Routing) {
	for _, d := range all {
		routing := Routing{Numbers: d.Numbers.String()}
		for _, route := range d.Routes {
			routing.Routes = append(routing.Routes, Route{route.Prefix.String(), route.Origin.String(), route.MaxLength})
		}
		d.Routes = nil
		routing.Other = d.Lines()
		list = append(list, routing)
	}
	return list
}

type AsSet struct {
	Name    string   `json:"name"`
	Query   string   `json:"query"`
	Origin  string   `json:"origin"`
	Members []string `json:"members,omitempty"`
}

func setsOf(a *state.Answer) (list []AsSet) {
	show := func(head state.SetHead) AsSet {
		return AsSet{Name: head.Name, Query: state.Query{Kind: state.QuerySet, Set: head.Name}.String(), Origin: answers.Origin(head.Origin)}
	}
	for _, head := range a.Sets {
		list = append(list, show(head))
	}
	if a.Set != nil {
		set := show(a.Set.SetHead)
		if a.Query.After == "" { // any other list may remove a member
			set.Members, _ = a.Set.Members() // the summary tells of a failure
		}
		list = append(list, set)
	}
	return list
}
