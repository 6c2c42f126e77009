package fields

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/rpsl"
)

// A Subject is what a field describes, and on whose word. Each may publish all that the one before may.
type Subject uint8

// The subjects.
const (
	// Numbers is a record, which may be about a customer who is a person.
	Numbers Subject = iota
	// Holder is a holder, on the word of an import.
	Holder
	// Self is a holder on its own word, so it may say how to reach it.
	Self
)

// public gives, for each field that is meant for publication, the first subject for which it is.
// No list of the names that personal data goes by could be complete, so every other name needs consent.
var public = func() map[string]Subject {
	names := map[string]Subject{}
	for subject, list := range map[Subject]string{
		Numbers: `netname as-name descr remarks status country city language geofeed geoloc origin assignment-size
			created changed last-modified source org sponsoring-org abuse-mailbox abuse-c admin-c tech-c
			mnt-by mnt-lower mnt-routes mnt-domains mnt-irt mnt-ref member-of parent
			import export default mp-import mp-export mp-default import-via export-via ` +
			strings.Join([]string{rpsl.FieldRegistry, rpsl.FieldCountry, rpsl.FieldDate, rpsl.FieldStatus, rpsl.FieldTail, rpsl.FieldDuplicates}, " "),
		Holder: entry.FieldHandle + " " + rpsl.FieldOrganisation + " name org-name org-type " + strings.Join(Standing, " "),
		Self:   "address phone fax-no e-mail terms-of-service inaccuracy-report port43 " + routes.FieldThreshold + " " + LastResortPolicy,
	} {
		for name := range strings.FieldsSeq(list) {
			names[name] = subject
		}
	}
	return names
}()

var emailAddress = regexp.MustCompile(`[\pL\pN._%+-]@[\pL\pN-]+\.[\pL\pN]`)

// Known reports whether a field of this name is meant for publication.
func (s Subject) Known(name string) bool {
	first, listed := public[name]
	return listed && first <= s || routes.IsField(name)
}

// Public reports whether a value may enter the log without further consent: its
// field is known, and it is not plainly a person's address, phone number or name in the wrong place.
func (s Subject) Public(name, value string) bool {
	switch {
	case value == "":
		return true
	case !s.Known(name):
		return false
	case name == "abuse-mailbox" || public[name] == Self:
		return true
	case strings.HasSuffix(name, "-c") && slices.ContainsFunc(manyWords.cut(value), hasBlank):
		return false // a contact's handle is one word
	case hasPhoneNumber(name, value):
		return false
	}
	return !strings.Contains(value, "@") || !emailAddress.MatchString(value)
}

func hasBlank(text string) bool { return strings.Contains(text, " ") }

// A PublicField says how much of one field is about to enter the public, permanent log.
type PublicField struct {
	Name   string `json:"name"`
	Values int    `json:"values"`
	// Personal counts the values that may be personal data, and so need consent.
	Personal int `json:"personal"`
}

// A Disclosure counts the fields that are about to be published. Its zero value is empty.
type Disclosure struct{ fields map[string]*PublicField }

// Add counts one value, and reports whether it needs consent.
func (d *Disclosure) Add(s Subject, name, value string) (personal bool) {
	if value == "" {
		return false
	}
	field := d.field(name)
	field.Values++
	personal = !s.Public(name, value)
	if personal {
		field.Personal++
	}
	return personal
}

func (d *Disclosure) field(name string) *PublicField {
	field := d.fields[name]
	if field == nil {
		if d.fields == nil {
			d.fields = map[string]*PublicField{}
		}
		field = &PublicField{Name: name}
		d.fields[name] = field
	}
	return field
}

// Merge adds what another has counted.
func (d *Disclosure) Merge(other Disclosure) {
	for name, counted := range other.fields {
		field := d.field(name)
		field.Values += counted.Values
		field.Personal += counted.Personal
	}
}

// Fields lists what was counted, by name.
func (d *Disclosure) Fields() []PublicField {
	list := []PublicField{}
	for _, name := range slices.Sorted(maps.Keys(d.fields)) {
		list = append(list, *d.fields[name])
	}
	return list
}

// Unaccepted names the fields that need consent and are not among accepted.
func (d *Disclosure) Unaccepted(accepted []string) (names []string) {
	for _, field := range d.Fields() {
		if field.Personal > 0 && !slices.Contains(accepted, field.Name) {
			names = append(names, field.Name)
		}
	}
	return names
}
