// Package routes is the form of what holders sign about routing: route origins, providers,
// AS sets and reverse delegations. docs/spec/routes.md is the specification.
//
// Each is a field of the record of kind holding that is named for its prefix or AS number. Every
// transfer drops such records, so the rules of validity already end a route when its prefix changes hands.
// A log may hold any text under these names, so a field that does not parse whole says nothing.
package routes

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
)

// The fields of a record. Each route and each AS set has one of its own.
const (
	FieldProviders   = "as-providers"
	FieldNameServers = "reverse-ns"
	FieldDS          = "reverse-ds"
)

// FieldThreshold is the holder's field that says how many of its keys must sign a routing change.
const FieldThreshold = "routing-threshold"

// ParseThreshold reads that field. With an error it returns 1, as for no value.
func ParseThreshold(value string) (int, error) {
	if value == "" {
		return 1, nil
	}
	need, err := strconv.Atoi(value)
	if err != nil || need < 1 || need > entry.MaxSignatures {
		return 1, fmt.Errorf("%s is %.40q; write how many keys must sign, such as 2", FieldThreshold, value)
	}
	return need, nil
}

// IsField reports whether a record's field is one of this package's.
func IsField(name string) bool {
	return IsStatementField(name) || name == FieldAliases || isSetField(name) || isEditField(name) || IsPageField(name)
}

// IsStatementField reports whether a field is of routes, providers or reverse DNS, and not of AS sets.
func IsStatementField(name string) bool {
	return name == FieldProviders || name == FieldNameServers || name == FieldDS || isRouteField(name)
}

// ClassOfField returns the class of the RPSL objects that give a field, or "" if it is no object of its own, and whether IsField.
func ClassOfField(family number.Family, name string) (class string, isField bool) {
	switch {
	case isRouteField(name) && family == number.IPv6:
		return "route6", true
	case isRouteField(name):
		return "route", true
	case name == FieldNameServers || name == FieldDS:
		return "domain", true
	case isSetField(name):
		return "as-set", true
	}
	return "", IsField(name)
}

// IsRoutingRecord reports whether a record with these fields has nothing else. It then
// describes no network, may lie across any other record, and is no object in answers or exports.
func IsRoutingRecord(kind entry.Kind, fields iter.Seq[string]) (is bool) {
	if kind != entry.KindHolding {
		return false
	}
	for name := range fields {
		if is = IsField(name); !is {
			break
		}
	}
	return is
}

// Data is what one record says about routing.
type Data struct {
	Numbers     number.Range `json:"numbers"`
	Routes      []Route      `json:"routes,omitempty"`
	Providers   []ASN        `json:"providers,omitempty"`
	Sets        []Set        `json:"sets,omitempty"`
	NameServers []string     `json:"name_servers,omitempty"`
	DS          []string     `json:"ds,omitempty"`
	// MoreSets says that the AS number has too many sets for one answer.
	MoreSets bool `json:"more_sets,omitempty"`
}

func (d Data) moreSets() string {
	return fmt.Sprintf("%s has more sets. To list them, run: cadastre lookup --all sets:%[1]s", d.Numbers)
}

// Read adds what one field says about d.Numbers. After an error d is as it was.
func (d *Data) Read(name, value string) (err error) {
	switch {
	case value == "":
	case isRouteField(name):
		var route Route
		if route, err = parseRoute(d.Numbers, name, value); err == nil {
			d.Routes = append(d.Routes, route)
		}
	case name == FieldProviders:
		d.Providers, err = parseProviders(d.Numbers, value)
	case name == FieldNameServers:
		d.NameServers, err = parseDelegation(d.Numbers, value, parseHost)
	case name == FieldDS:
		d.DS, err = parseSigners(d.Numbers, value)
	case isEditField(name) || isEditAside(name, value):
		var edit Edit
		if edit, err = parseEdit(d.Numbers, name, value); err == nil {
			d.openSet(edit.List.Name).addEdit(edit)
		}
	case isSetField(name):
		var set Set
		if set, err = parseSet(d.Numbers, name, value); err == nil {
			known := d.openSet(set.Name)
			set.Edits = known.Edits
			*known = set
		}
	case name == FieldPageOf:
		_, _, err = ParseSetName(value)
	case IsPageField(name):
		_, err = ParseMembers(value)
	case name == FieldAliases:
		err = errors.New("only an import gives a set a name without an AS number")
	}
	return err
}

func (d *Data) openSet(name string) *Set {
	i := slices.IndexFunc(d.Sets, func(s Set) bool { return s.Name == name })
	if i < 0 {
		i, d.Sets = len(d.Sets), append(d.Sets, Set{Name: name})
	}
	return &d.Sets[i]
}

// Fields returns the fields from which Read would make d.
func (d Data) Fields() map[string]string {
	fields := map[string]string{
		FieldProviders:   JoinASNs(d.Providers),
		FieldNameServers: strings.Join(d.NameServers, "\n"), FieldDS: strings.Join(d.DS, "\n"),
	}
	for _, route := range d.Routes {
		fields[route.Field()] = route.Value()
	}
	for _, set := range d.Sets {
		maps.Copy(fields, set.Fields())
	}
	maps.DeleteFunc(fields, func(_, value string) bool { return value == "" })
	return fields
}

// Set returns the set with this parsed name.
func (d Data) Set(name string) (Set, bool) {
	if i := slices.IndexFunc(d.Sets, func(s Set) bool { return s.Name == name }); i >= 0 {
		return d.Sets[i], true
	}
	return Set{}, false
}

// Check reports why a record cannot have this value in a field, if the field is one of this package's.
func Check(record entry.Name, name, value string) error {
	if value == "" || !IsField(name) {
		return nil
	}
	if record.Kind != entry.KindHolding {
		return fmt.Errorf("%s means nothing on an assignment; see \"cadastre route --help\"", name)
	}
	if isEditAside(name, value) {
		return fmt.Errorf("%s: an edit belongs in a field such as %s", name, slotFields[0])
	}
	if err := (&Data{Numbers: record.Range}).Read(name, value); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// Lines says each thing in d in one line. Two lines are equal only if the things are.
func (d Data) Lines() (lines []string) {
	for _, r := range d.Routes {
		lines = append(lines, r.String())
	}
	if len(d.NameServers) > 0 {
		line := fmt.Sprintf("reverse DNS of %s at %s", d.Numbers, strings.Join(d.NameServers, " "))
		lines = append(lines, strings.Join(append([]string{line}, d.DS...), ", DS "))
	}
	if len(d.Providers) > 0 {
		lines = append(lines, fmt.Sprintf("providers of %s: %s", d.Numbers, JoinASNs(d.Providers)))
	}
	for _, set := range d.Sets {
		lines = append(lines, set.String())
	}
	if d.MoreSets {
		lines = append(lines, d.moreSets())
	}
	return lines
}

// parseEach parses all the texts, or none.
func parseEach[T any](texts []string, parse func(string) (T, error)) ([]T, error) {
	values := make([]T, len(texts))
	for i, text := range texts {
		var err error
		if values[i], err = parse(text); err != nil {
			return nil, err
		}
	}
	return values, nil
}

// words cuts a list at blanks and commas.
func words(list string) []string { return strings.Fields(strings.ReplaceAll(list, ",", " ")) }
